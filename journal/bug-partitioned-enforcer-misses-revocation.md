# A partitioned enforcer granted a lease despite a confirmed revocation

**Found by:** a tester (a model), on the daemons.

**Symptom:** Both managers confirmed a revocation without the enforcer. One then lost its disk and the other failed, and the
requester's next lease was active.

**Cause:** The enforcer decided once per process that it had all decisions.

**Fix:** It decides again whenever it has had no responsive manager, as after a restart.

**Cost:** If it then meets only a manager with an empty disk, new leases await approval until another returns, even if nothing was
revoked. The enforcer sees the same in both cases: it loses both managers, and one returns empty. L4 already has no deadline while a replica that is down may hold the only
copy of a revocation, but the checker granted that only after the enforcer's restart. It now does after its isolation too (schedule `varied` 201105163).

**Second fix:** The tester's script still failed, in 2 of 2 runs. When the partition ended, the kernel delivered what the failed manager had sent
before the revocation, and the enforcer took that for its complete history. A connection from before an isolation now counts only once
it is responsive with a round trip of at most 1 s. Responsiveness alone is not enough, because the delayed data includes heartbeats.

**Tests:** `DecisionsTest.EnforcerThatWasCutOffFromAllReplicasIsNoQuorum`, `DelayedRequestOfAnUnresponsiveReplicaIsNoQuorum`.
