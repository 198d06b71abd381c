# A later host within a member's aggregate is not limited

**How it shows.** Found by an independent tester (a model). A full member has an aggregate, and then free rules again. Another
host of the prefix is alerted, with a flood below the prefix's ceiling. It gets no rule.

**Cause.** The driver of every host within the aggregate excludes that member, and the aggregate judges by the prefix's ceiling.

**Fix.** The hosts keep their leases at that member. A host omits a new rule only while a rule of the aggregate limits its
flood about as well. Its refusal causes no further aggregate.

**Cost.** Two optional fields in the findings. While an operator has an override or a rate on the aggregate itself, its
hosts still order nothing at that member.

**Test.** `MergeTest.LaterHostOfCapacityAggregateIsLimited`.
