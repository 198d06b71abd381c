# The victim's last manager placed no new limit

**Found by:** a tester (a model), on the daemons. A regression of [the settings version](bug-partitioned-driver-undoes-lift.md).

**Symptom:** A manager missed a rate, or the close of the host's `icmp` incident. The other manager and the enforcer then failed,
and the ingress refused every new lease.

**Cause:** The version counted the settings of all vectors, and does not say which kind of setting a replica lacks.

**Fix:** A replica with a quorum counts only the settings that intersect its target. The refusal names the remedies.

**Open:** A missed setting of the same target still prevents new leases until the other replica returns, or the incident is closed and alerted again.
An expiry of the version, or counting the survivor's own changes, would let it overrule a confirmed lift. A separate version for
overrides and closes would permit new leases after a missed rate, and needs a new wire field.

**Tests:** `PartitionedDriverTest.LimitsNewEntryWhileItLacksOnlyTheCloseOfAnotherVector`, `KnownIssueMissedRatePreventsNewLimitUntilTheIncidentIsReopened`.
