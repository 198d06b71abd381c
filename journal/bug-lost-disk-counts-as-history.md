# A wiped or restored disk counted toward the quorum

**How it showed.** Found by an independent tester (a model). A revoked limit returned after a wiped manager's second
start, when two of three replicas that had missed it met, and after a host was restored from a backup while the other
manager was down.

**Cause.** Any stored event proved a disk intact, and one catch-up with any replica made a history complete for good.

**Fix.** A disk votes only after it has caught up. The database and the enforcer's file store their own inode and its
creation time, so a new file or a copy is unverified. A history is complete only while it is current with every
replica, or once every manager has reported to the enforcer. A snapshot of the file system and a database that is
overwritten in place keep their identity, and stay undetected.

**Rejected.** No vote after any restart: a reboot of one host would stop all new limits while the other manager is
down.

**Cost.** After a restore, or an enforcer's disk loss, new leases await approval while a manager is down. One table
and one field, which 0.4.0 ignores.

**Test.** `ReplicatedLogTest.EmptyDiskStaysUnverifiedAcrossRestartsUntilItHasCaughtUp`,
`SqliteStorageTest.NewOrCopiedDatabaseIsUnverified`, `DecisionFileTest.RestoredCopyIsIncomplete`,
`RevocationTest.ReplicaThatOnceCaughtUpIsNoQuorumForAWipedEnforcer`.
