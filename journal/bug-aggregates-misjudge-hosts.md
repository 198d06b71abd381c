# Aggregates misjudge their hosts (open)

Found by an independent tester (a model), without faults. No fix was tried. The tests are in `MergeTest`.

| Symptom | Cause, by reading | Test |
|---|---|---|
| With one busy host in the prefix, the aggregate's rule passes 95% of the floods | It replaces the hosts' rules whatever its rate, which is the prefix's ceiling | `KnownIssueAggregateWithABusyHostPassesItsFloods` |
| A later host inside a full member's aggregate is not limited, although rules are free | Its driver excludes that member, and the aggregate judges by the prefix's ceiling | `KnownIssueLaterHostOfACapacityAggregateIsNotLimited` |
| `offered_pps` doubles if a prefix's and a host's rule match one flood | The host's drops are added to counts that include them | `KnownIssueOfferedRateCountsAHostInsideAPrefixTwice` |
