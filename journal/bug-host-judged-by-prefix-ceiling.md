# A host's alert was judged by its prefix's ceiling

**How it showed.** Found by an independent tester (a model). A flood of 150 times a host's peak got no limit if an
incident for its busy prefix was open. After the first fix, the same held for a second flood on a host of an aggregate.

**Cause.** The alert joined the prefix's incident, and no driver looked at the host.

**Fix.** The host becomes a target. So does an aggregate's host that is alerted again over 10 s after the aggregation,
unless 16 or more are: a sender that repeats a whole burst must not undo its aggregate.

That missed a second flood after a repeated burst, and one that only the detector reported. The aggregate's driver
now compares each host's sampled rate with its normal one, whatever the alerts, and an outlier becomes a target.

**Cost.** The second flood needs 16 samples, which is about 1% of what the prefix receives, and three times the hosts'
mean rise. A flood of 16 or more hosts is judged by the prefix.

**Test.** `MergeTest.HostAlertThatJoinsPrefixIsJudgedByHostCeiling`,
`MergeTest.AggregatedHostThatIsAlertedAgainIsJudgedByItsOwnCeiling`, `MergeTest.RepeatedBurstStaysAggregated`,
`MergeTest.SecondFloodOfAggregatedHostIsLimitedAfterRepeatedBurst`.
