# A restored rule stays for 30 s

**Found by:** an independent tester (a model).

**Symptom:** A firewall reload restored a revoked nftables rule, which dropped packets for 29 s while no lease was
listed.

**Cause:** An enforcer without rules listed its data plane only every 30 s.

**Fix:** Every back end is listed every 5 s, as the manual says.

**Cost:** An idle enforcer lists six times as often.

**Test:** `LifetimeTest.IdleEnforcerRemovesRestoredRuleAtNextListing`.
