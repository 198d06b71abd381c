# The abuse report lacks the drops of a rule that is revoked during an enforcer's pause

**Found by** an independent tester (a model), who paused an enforcer for 17 s and revoked its lease after 7 s.

**Symptom:** The report had about 3,300 of 13,900 drops.

**Cause:** The enforcer sends a removed rule's final count once, without an acknowledgment. After the pause it presumably
reads the revocation from a connection that the manager has closed. If it first learns of the revocation on a new
connection, the count is complete.

**Fix:** The enforcer keeps the final counts of its latest 4,096 leases, and repeats them on each connection. The auditor
records those that its log lacks, and the answer to a revoked lease's order has the count too.

**Cost:** About 130 kB more per connection, at most. Both daemons must be upgraded.

**What remains:** A counter is part of its rule. If the router restarts, the drops since the last listing can no longer be read.
[Expired rules](bug-expired-rule-loses-drops.md) were fixed later.

**Test:** `RevocationTest.FinalDropCountThatReachesNoManagerIsRecordedAfterReconnection` and
`FinalDropCountDoesNotApplyToALaterRuleOfTheLease`. `KnownIssueDropsBeforeARouterRestartAreLost` shows what remains.
