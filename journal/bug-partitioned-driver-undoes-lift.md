# A partitioned driver overruled confirmed settings

**Found by:** a tester (a model), on the daemons.

**Symptom:** A replica that reached the other members, but not its own member's nodes, placed a lifted rule again 16 times in 30
s. One that had missed a close withdrew the next incident's limit as often.

**Cause:** Two drivers with different settings each corrected the other's leases, and the ingress could not tell which was
current.

**Fix:** Orders carry the [version of their settings](settings-versions.md).

**Cost:** A replica that lacks both a quorum and a confirmed setting only renews that destination's leases.

**Tests:** `PartitionedDriverTest`, `SettingsVersionTableTest`.
