# An ingress granted no lease after its only manager restarted

**Found by:** a tester (a model), on the daemons. A regression of [an earlier fix](bug-partitioned-enforcer-misses-revocation.md).

**Symptom:** A manager with a new disk got all decisions from the enforcer while the other manager was down. After its next restart,
new leases awaited approval.

**Cause:** Only its memory recorded that it had all decisions, so it reported an empty disk again.

**Fix:** It marks its disk as verified once each enforcer has sent a complete table. Any later revocation needs this disk or the enforcer's.

**Cost:** One write per new disk.

**Tests:** `ReplacedDiskTest.OnlyManagerGrantsLeaseAfterItsRestart`.
