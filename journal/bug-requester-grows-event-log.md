# A requester could fill another member's event log

**How it showed.** A reviewer (a model) found it among the manual's caveats. By creating and withdrawing leases, a member
added 20 records a second for each link that carried its traffic.

**Cause.** Only refusals had a budget.

**Fix.** A manager records 20,000 grants for one requester at once, and then one a second. Beyond that it answers `busy`
to all but renewals of rules, so no lease lacks its record.

**What remains.** The log still grows at that rate. A bound on its size would either delete audit records, which are
promised to be permanent, or refuse an honest victim for good. `max_rules = 0` stops a requester.

**Test.** `LifetimeTest.RequesterThatCyclesLeasesExhaustsOnlyItsOwnQuota`.
