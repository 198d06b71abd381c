# The abuse report lost its drop count

**How it showed.** Found by an independent tester (a model). The count was unknown after a lease expired while its
enforcer was stopped, and lacked up to 5 s of drops after a revocation.

**Cause.** A lost lease's final status was built without its count, and counts came only from periodic listings.

**Fix.** The final record has the last count. The enforcer lists the rules just before a removal, and a count above
that of the decision's record gets a `lease_ended` record. A count is still lost if all managers and the enforcer stop
before the lease ends.

**Cost.** A removal waits for one listing. These take at most a tenth of the data plane's time, so the count of a rule
that is removed just after another, or that expires, can still lack its last 5 s.

**Test.** `RevocationTest.LostLeaseKeepsItsDropCount`, `RevocationTest.RecordHasTheDropsUpToTheRemoval`.

**A lease that outlives its rule.** A later tester (a model) lost all 79,660 drops by a reload to manual mode. Counts
were recorded, and summed over installations, only when a lease ended. Both now happen whenever it loses its rule
(`ReloadTest.AuditLogHasTheDropsOfARuleWhoseLeaseRemains`,
`AbuseReportTest.SumsDropsOfALeaseThatAwaitedApprovalBetweenTwoRules`).
