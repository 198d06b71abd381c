# A later host within a member's aggregate is not limited

**How it shows.** Found by an independent tester (a model). A full member has an aggregate, and then free rules again. Another
host of the prefix is alerted, with a flood below the prefix's ceiling. It gets no rule.

**Cause.** The driver of every host within the aggregate excludes that member, and the aggregate judges by the prefix's ceiling.

**Not tried.** The host's driver would have to order at that member, without causing another aggregate if it is refused.

**Test.** `AggregatedHostsTest.KnownIssueLaterHostWithinCapacityAggregateIsNotLimited` is an expected failure.
