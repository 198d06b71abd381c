# An older override or rate replaced a newer one

**How it showed.** Found by an independent tester (a model). After a partition, a pin replaced a lift that the other
replica had acknowledged 15 s later.

**Cause.** A Lamport clock ordered the changes, so the replica with more events won.

**Fix.** Events have an order time that follows the wall clock and never precedes a known event.

**Cost.** Changes at partitioned replicas that are closer than the clock skew may still swap.

**Test.** `AcknowledgedChangeTest.LaterRateWinsAgainstReplicaWithMoreEvents`.
