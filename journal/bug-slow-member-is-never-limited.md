# A member or probe with a round trip of seconds was never named or limited

**Found by** a tester, a model, on real daemons. A member whose packets waited 2.5 s stayed `timeout` for 40 s. From 100 members, 1.9 s sufficed. So did a probe that answered after 1.6 s.
Behind a hub with a round trip of 3.6 s, the limits of 923a3717 expired; renewals with an aged nonce had already fixed that.

**Cause.** Timeouts were constants, and late answers were discarded. A close did not reach such a member either.

**Fix.** [Timeouts follow the measured response times](adaptive-timeouts.md). On real daemons, the member is named and limited after 6.0 s, and the probe's link after 3.3 and 4.7 s (one run each).

**Cost.** Requests to a member that is frozen stay open for up to 10 s instead of 3 s. No format changes.

**Tests.** `SlowRoundTripTest`, and `SurveyingRequesterTest.SlowMemberGetsTheSamplesWithoutASurvey`.
