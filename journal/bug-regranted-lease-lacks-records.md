# A lease that expired without managers and returned had neither audit record

**How it showed.** Found by an independent tester (a model). The member's managers were down for longer than the lease.

**Cause.** A manager looks for lost leases every 5 s. An order that came sooner matched the record of the earlier grant,
and passed for a renewal.

**Fix.** The enforcer's result says whether the grant created the lease. If so, the earlier lease's end is recorded first.
That record has the time of its discovery.

**Test.** `RevocationTest.LeaseThatExpiresWithoutManagersAndReturnsHasBothRecords`.
