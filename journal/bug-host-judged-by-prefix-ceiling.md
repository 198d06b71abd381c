# A host's alert was judged by its prefix's ceiling

**How it showed.** Found by an independent tester (a model). A flood of 150 times a host's peak got no limit if an
incident for its busy prefix was open. After the first fix, the same held for a second flood on a host of an aggregate.

**Cause.** The alert joined the prefix's incident, and no driver looked at the host.

**Fix.** The host becomes a target. So does an aggregate's host that is alerted again over 10 s after the aggregation,
unless 16 or more are: a sender that repeats a whole burst must not undo its aggregate.

**Cost.** A second flood on an aggregate's host is still judged by the prefix if the burst has been repeated, or if only
the detector reports it.

**Test.** `MergeTest.HostAlertThatJoinsPrefixIsJudgedByHostCeiling`,
`MergeTest.AggregatedHostThatIsAlertedAgainIsJudgedByItsOwnCeiling`, `MergeTest.RepeatedBurstStaysAggregated`.
