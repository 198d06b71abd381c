# The abuse report lacked the drops of an expired rule

**Found by:** an independent tester (a model), who stopped the only manager for 62 s.

**Symptom:** The report had 19,537 of 95,327 drops. A rule that expired while its enforcer was paused lost the drops of that pause.

**Cause:** A final count came from a listing, which omits an expired rule, so only a manager's copy had a count. Also, a new rule of
the lease erased the final count before the previous end was recorded.

**Fix:** The nftables and XDP back ends report an ended rule's counter before they delete it. With a socket router, the last listed count is
final. A manager reads the final count before it sends a grant.

**Cost:** None measured. Both daemons must be upgraded.

**Not fixed:** The victim's incident still lacks the drops since the last report before the expiry: 43,358 of 92,862 in that case.
No message has the count of a lease's previous rule (`KnownIssueVictimLacksTheLastDropsOfAnExpiredRule`). An enforcer that starts after a rule
has expired does not read its counter (`KnownIssueRuleThatExpiresWithoutItsEnforcerLosesItsCounter`). No fix was tried for either.

**Test:** `RevocationTest.LeaseThatExpiresWithoutManagersKeepsItsDrops` and `EndOfAnExpiredLeaseHasTheDropsSinceTheLastListing`, and
`CounterOfAnExpiredRuleIsReportedOnce` for both back ends.
