# An aggregate was retired while its hosts were flooded

**How it showed.** Found by an independent tester (a model). One of 16 flooded hosts got over 90% of the flood, or a larger
flood of another vector. 65 s after its host rule, the prefix's rule was withdrawn, and the other hosts were unlimited for
up to 8 s, or until a new approval.

**Cause.** The test of whether host rules match an aggregate's flood allowed a 10% error, and added all host rules of the
link, whatever they matched.

**Fix.** Only host rules within the filter of the aggregate's rule count, one for each host. The difference of the counts is
averaged over 5 s, and no error is allowed beyond the link's ceiling.

**Cost.** An aggregate stays if its host rules have a wider pattern than its own, or if the counts of a large flood keep
differing by more than the ceiling. The averaging was meant to prevent the latter, but does not for 8,000 pps on a link
without clients. There, [the earlier bug](bug-prefix-rule-outlasts-floods.md) is back, which leaves no flood unlimited.

**Test.** In `AggregatedHostsTest`: `AggregateStaysWhileOneHostHasMostOfItsFlood`,
`HostRuleForOtherVectorDoesNotRetireAggregate`. `KnownIssueAggregateStaysBesideLargeFloodOfOneHost` is an expected
failure.
