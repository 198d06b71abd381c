# The pinned rate of an aggregate could be multiplied by its hosts

**How it showed.** It never did. An independent tester (a model) found it by reading the source, and it was never
reproduced. After a pin on an aggregate, each host that stayed flooded would get a rule with the whole pinned rate.

**Cause.** According to the source, the packets that the pinned rule passed could make these hosts outliers, and an
override applies to every target.

**Fix.** Samples that passed a rule with an operator's rate make no outlier, and host rules no longer retire an aggregate.

**Left.** As documented, a host that becomes a target for another reason gets the whole rate.

**Test.** `AggregatedHostsTest.PinnedRateOfAggregateIsNotMultipliedByHostRules`.
