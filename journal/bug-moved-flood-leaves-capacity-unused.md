# A flood that moves between two links leaves half of the capacity unused (open)

Found by an independent tester (a model). A flood that copied UDP clients changed its link every 40 s. Each rule got
500 pps, and the victim received 600 of its `capacity_pps` of 1,000.

**Cause.** Shares follow each link's peak of the last 60 s, so the idle link keeps its part.

**Failed attempt.** Bounding each lease's peak by twice its current count in `sum_peak_pps` used the capacity. But
when two alternating floods then ran at once, 502 of 400 tolerated pps passed
(`OverlappingLimitsTest.AlternatingFloodsThatJoinPassToleratedRate`). A fix has to lower one member's rule before it raises
another's, and orders to different members are independent.

**Test.** `OverlappingLimitsTest.KnownIssueMovedFloodLeavesHalfOfCapacityUnused`.
