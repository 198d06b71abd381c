# An aggregate for a full member withdrew its hosts' rules on the requests

Found by an independent tester (a model). There were 16 to 19 removals in 35 s, and over half of the requests passed.

**Cause.** The aggregate serves its hosts' identifiers and adopted their leases. It traces no requests, so it desired none of
them.

**Fix.** Such an aggregate adopts no lease on requests. An operator's setting on it no longer makes the hosts give up those leases either.

**Cost.** None measured.

**Test.** `AggregateForAFullMemberLeavesTheRulesOfItsHosts`, `RateOfAnAggregateLeavesTheRulesOfItsHosts`.
