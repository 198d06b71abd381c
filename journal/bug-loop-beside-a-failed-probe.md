# A failed edge probe gets the second link of a routing loop limited

Open. Found by an independent tester (a model) on real daemons, in 2 of 2 runs.

**Cause.** Packets that leave on one customer link and return on another count as a loop only if every edge link of the member is
observed. Otherwise they may have left on the unobserved link and returned from a detour, which makes the second link a reentry.

**Attempts.** None. The matches of the loop and of the detour are the same.

**Test.** `RoutingLoopTest.KnownIssueSecondLinkOfALoopIsLimitedWhileAnEdgeProbeIsDown`.
