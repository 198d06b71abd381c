# A lease's end was not recorded, or recorded wrongly

**How it showed.** Found by an independent tester (a model). A lease that ended while its managers were down, or just
after the auditing manager had failed, stayed `active` in its report. A reconnecting replica recorded a revoked lease
as expired.

**Cause.** Ends were found only by comparing the enforcer's table with one process's memory.

**Fix.** Every lease that ends gets one true record. Every 5 s the auditor compares the leases that are recorded as
live with the enforcers' tables. A missing lease takes the state of the decision that ended it, and never replaces a
final record.

**Cost.** Such a record has the time of its discovery.

**Test.** `RevocationTest.LeaseThatExpiresWithoutManagersIsRecordedAsEnded`,
`RevocationTest.OtherReplicaRecordsTheEndWhenTheAuditorHasFailed`,
`RevocationTest.ReconnectedReplicaDoesNotRecordARevokedLeaseAsExpired`.
