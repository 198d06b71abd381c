# An `ETag` from a faster clock replaced a later change

**Found by:** a tester (a model), on the daemons.

**Symptom:** With 1.8 s of skew, a pin that was prepared 1 s before a lift replaced it.

**Cause:** A version followed the local clock and the stored registers, but not the versions that another manager had handed out.

**Fix:** Each `RegisterSync` of a manager carries its next version, so the quorum read before an `ETag` moves past it. A clock
that is over 2 s ahead is ignored.

**Cost:** A read whose quorum lacks the other manager is still ordered by the clocks alone.

**Tests:** `RegisterTest.VersionAfterAReadFollowsThoseOfAFasterClock`.
