# An aggregate limited all its hosts while one was flooded

**How it showed.** A known issue of release 0.4.0. After the floods of 15 of 16 hosts had ended, their clients stayed
under the prefix's rule for as long as the last flood lasted.

**Cause.** The aggregate's driver sees only the sum of its hosts.

**Fix.** A host that has three times the mean share of the packets which pass the aggregate's rules gets its own driver.
The aggregate is retired once host rules have matched all of its floods, within the links' ceilings, for 65 s. These rules
are already in force, so there is no gap. If the hosts are aggregated again, the next attempt waits 10 minutes.

**Cost.** The prefix's rule ends up to about 2 minutes after the other floods. It stays if over a third of the hosts, or
16 of them, are still flooded.

**Left.** A member with no free rule keeps its aggregate. It exchanges rules in one step only for a wider one, so
narrowing would leave the flood unlimited in between. That exchange has not been tried.

**Test.** `MergeTest.AggregateEndsWithoutGapWhenOnlyOneHostIsFlooded`,
`MergeTest.AggregateOutlastsPausesOfItsOtherHostsFloods`.
`CapacityAggregateTest.KnownIssueLimitsAllHostsWhileOneIsFlooded` is an expected failure.
