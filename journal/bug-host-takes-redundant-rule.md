# A host that left an aggregate took a redundant rule

**How it showed.** Found by an independent tester (a model). A host left its aggregate because of a UDP flood. It also
ordered a rule for the SYN flood that the prefix rule limited, and so took a nearly full member's free rule.

**Cause.** Only an aggregate with a sole member stood in for its hosts' rules.

**Fix.** If a prefix rule drops 98% of its match, its driver reports the rate below which a host is not one of a few
that have the whole flood. A host that has left the aggregate orders no rule below that rate, if the prefix rule is
equivalent. Omitting every covered rule was rejected: a prefix rule ends only after the remaining hosts have their own.

**Regression.** Another tester (a model) showed that a small flood of another vector then got no rule, because its rate
alone passed the test of equivalence. The prefix rule must now match 98% of the flood's samples
(`HostThatLeavesAggregateGetsRuleForSmallFloodOfOtherVector`).

**Cost.** Such a host sends no order with its query, so its rules take one more round trip. The findings have one more
optional field.

**Test.** `AggregatedHostsTest.HostThatLeavesAggregateGetsNoRuleForSpreadFlood`. The opposite case is
`PrefixRuleEndsWhileUnderHalfOfItsHostsAreFlooded`.
