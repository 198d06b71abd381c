# An entry whose probe was down got no fallback

**Found by** an independent tester (a model). A `flood` boundary was listed, and nothing was ordered in 38 s.

**Cause:** The boundary is the member's outbound link, which cannot host a fallback. The next member's link got one only for a lease that was not in force.

**Fix:** That link also gets one when an outbound boundary that faces it has had a flood verdict in the victim's samples, and has been confirmed for 5 s.
The verdict is the boundary's, because the next link's samples include what other entries' rules pass.

**Cost:** A rule whose probe is down passes packets that look like such a flood. While one is in force, a boundary needs four times its rate.

**Tests:** `FallbackTest.EntryWhoseProbeIsDownGetsAFallback` and `EndsWhenProbeOfEntryReturns`. The opposite cases are
`LimitedEntryThatLosesItsProbeGetsNone` and `ClientsWhoseProbeIsDownGetNone`.
