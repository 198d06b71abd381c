# Aggregates misjudge their hosts (open)

Found by an independent tester (a model), without faults. The tests are in `MergeTest`. The third and fourth rows have a partial fix, which
passes the tester's cases on real daemons but not these tests. No fix was tried for the others.

| Symptom | Cause, by reading | Test |
|---|---|---|
| With one busy host in the prefix, the aggregate's rule passes 95% of the floods | It replaces the hosts' rules whatever its rate, which is the prefix's ceiling | `KnownIssueAggregateWithABusyHostPassesItsFloods` |
| A later host inside a full member's aggregate is not limited, although rules are free | Its driver excludes that member, and the aggregate judges by the prefix's ceiling | `KnownIssueLaterHostOfACapacityAggregateIsNotLimited` |
| One host's crowd on a clean link is limited | The host gets its own driver, which lacks the aggregate's signature | `KnownIssueCrowdOfAnAggregatedHostIsLimited` |
| If one host has over 90% of the flood, the others are unlimited for up to 8 s | The aggregate is retired within an error of 10%, without a handover | `KnownIssueAggregateEndsWithAGapIfOneHostHasMostOfTheFlood` |
| `offered_pps` doubles if a prefix's and a host's rule match one flood | The host's drops are added to counts that include them | `KnownIssueOfferedRateCountsAHostInsideAPrefixTwice` |
