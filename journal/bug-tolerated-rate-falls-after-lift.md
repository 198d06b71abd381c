# The automatic tolerated rate fell after a lift

A known issue of an earlier review.

**Cause.** The reported figure was 0.5% of the larger of the victim's peak and the limited links' peaks. After a lift, each is only a part of the flood.

**Fix.** It is at least 0.5% of the incident's offered rate.

**Test.** `CurrentRatesTest.ToleratedRateStaysAfterALift`.
