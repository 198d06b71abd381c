# Signs of real queries did not hold for 10 minutes

Found by an independent tester (a model). A takeover placed a rule that had been proposed for `other_requests`. On a shared link
where 0.1% of the queries matched, the rule was installed 5 to 8 times in 150 s.

**Cause.** A new driver inherited only the sign `shared_link`. A match was forgotten after 1,024 further queries.

**Fix.** A match holds like the other signs. A driver inherits both signs from a report or a stored snapshot, and a coverage gap
no longer hides `other_requests` there.

**Cost.** Findings do not date a sign, so a takeover starts its 10 minutes again. So does a takeover during a gap, if the link is shared.

**Test.** `MatchedQueryOnASharedLinkHolds`, `SignOfOtherRequestsOutlastsATakeover`, `GapDoesNotHideASignFromTheNextDriver`,
`GapDoesNotHideAMatchedQueryFromTheNextDriver`.
