# The pinned rate of an aggregate was multiplied by its hosts

**How it showed.** An independent tester (a model) suspected it from reading. After a pin on an aggregate, the three hosts
that stayed flooded each got a rule with the whole pinned rate.

**Cause.** The packets that the pinned rule passed made these hosts outliers, and an override applies to every target.

**Fix.** Samples that passed a rule with an operator's rate make no outlier, and host rules no longer retire an aggregate.

**Left.** As documented, a host that becomes a target for another reason gets the whole rate.

**Test.** `AggregatedHostsTest.PinnedRateOfAggregateIsNotMultipliedByHostRules`.
