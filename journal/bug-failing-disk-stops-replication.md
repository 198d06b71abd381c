# A replica with a full disk ignored changes and looked healthy

**How it showed.** Found by an independent tester (a model). After 512 events, a driver with a full disk kept renewing a
limit that had been lifted at the other replica. `ready`, `/healthz` and `doctor` passed.

**Cause.** The sender repeated the first batch that the replica had not stored. The health checks did not consider
failed writes.

**Fix.** A replica also reports what it has received, and applies that while its disk fails or stalls. It is not ready
until it has stored everything.

**Cost.** Up to 4 MiB of received events wait in memory.

**Test.** `ReplicatedLogTest.ReplicaWithFullDiskReceivesEveryEvent`,
`ReplicatedLogTest.ReplicaWithStalledDiskReceivesEveryEvent`, `test_replica_that_cannot_store_is_not_ready`.
