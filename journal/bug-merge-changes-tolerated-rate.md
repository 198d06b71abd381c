# A merge changed an acknowledged tolerated rate

**How it showed.** Found by an independent tester (a model). An aggregate's updated rate was lost when it grew. Two
vectors of one host both got the later one's rate. A prefix's rate replaced those of an aggregate's hosts.
A prefix also restored a rate that an update of its host had replaced.

**Cause.** The sum of an aggregate skipped inner aggregates and ranked after an enclosing rate. Rates were keyed by
destination only.

**Fix.** An inner aggregate's rate is shared by its hosts, and the hosts' sum precedes a wider alert's rate. A rate
replaces only those of overlapping traffic. A target of all vectors tolerates their sum, and each vector's rules get its
part.

**Test.** `PrefixGetsTheLatestRateOfAHostWithTwoRecords`,
`GrowingAggregateKeepsItsUpdatedRate`, `EachVectorKeepsItsRateAfterAlertWithoutVector`,
`AggregateKeepsTheRatesOfItsHostsInWiderIncident`.
