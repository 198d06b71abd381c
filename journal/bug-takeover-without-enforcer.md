# A standby without the enforcer took over, and a limit expired

**Found by:** a tester (a model), on the daemons.

**Symptom:** The driver lacked the probe of a link without a flood, and the standby lacked the enforcer. The standby took over and
could not renew, so the rule expired after 60 s and was absent for 6 s.

**Cause:** The [takeover for a missing node](bug-driver-lacks-own-node.md) checked only the node that the driver lacked. A report
shows a missing enforcer only as a refusal, not as a failed renewal, so the first driver stepped down.

**Fix:** That takeover also requires the enforcers of the driver's leases at its own member.

**Cost:** With both connections cut, an entry that only the missing probe sees stays unlimited. A driver that loses the enforcer of
an existing limit is still replaced only after the expiry.

**Tests:** `MissingEnforcerTest`.
