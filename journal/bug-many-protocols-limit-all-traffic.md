# A flood of many IP protocols gets a rule on all traffic

**Found by** an independent tester (a model). The rule dropped 57% of the link's clients, and reported a loss of 0.0%.

**Cause:** Protocols beyond the first three share one group. A filter cannot exclude TCP and UDP, so that group's matches everything.

**The estimate is fixed.** It used the group's count, which is 0 while an earlier group's count is new, and the three most frequent protocols
keep changing. It now uses the rule's own count (`OverlappingLimitsTest.RuleOnAllTrafficReportsLossOfClients`).

**The rule is not fixed.** It needs a new rule feature in every back end, because one rule for each protocol would fill a member's table. Placing no rule would pass the flood.

**Test:** `LabelsTest.KnownIssueFloodOfManyProtocolsGetsARuleOnAllTraffic`.
