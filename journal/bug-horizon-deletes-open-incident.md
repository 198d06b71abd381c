# The retention horizon deleted an open incident

**Found by:** a tester (a model), on the daemons. A regression of [the horizon](retention-horizon.md).

**Symptom:** A partitioned replica opened an incident while the other closed 12,288 identifiers. After the partition, both answered 404, and the rule expired.

**Cause:** The horizon followed the newest tombstone, although an unreachable replica could have an earlier, unconfirmed opening.

**Fix:** While a replica may be ahead, the horizon stays behind the newest 32,768 tombstones, which the store is not about to evict.
Writing the opening again was rejected: its new version would outlast a close, and end the incident's settings.

**Cost:** One scan of the registers every 5 s while a replica is unreachable and the horizon is behind. The loss remains beyond those tombstones.

**Tests:** `RetentionTest.OpeningOfUnreachableReplicaOutlastsLaterExpiries`, `HorizonCoversEvictedTombstonesWhileAReplicaIsUnreachable`.
