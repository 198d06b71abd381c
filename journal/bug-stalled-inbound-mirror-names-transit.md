# A stalled inbound mirror got a transit link limited

**Found by** the simulator: `backlog` 250313110, 771300016, 771300411, 881000280, `degraded` 250501952, 771300192, 771300535.

**Symptom:** While the mirror of an inbound link held its packets, a member with an unprobed edge link seemed to originate them. Its
outbound link was named and limited, also from the history after the mirror had resumed.

**Cause:** An outbound link is named only if every other way in is ruled out, but "not seen" from a silent input ruled its link out.
In 771300016, a peer's match on the link to the member was also ignored, because a stalled mirror further upstream denied it.

**Fix:** A probe reports the unusual silences of its inputs that ended with a backlog or have lasted under 6 s. Samples of such a time
name no outbound link, and neither do those that a peer sent over an unprobed end. A silence is no coverage gap, because an idle
link would then make its member unreached. Lookups of old samples go to every link that had the victim's traffic in the retention window.

**Cost:** If a busy link falls wholly idle, an unprobed entry of its member is named up to 6 s later. A sender that alone uses a probed link can
prolong that by imitating stalls. `DirectionResult` has a new optional field.

**Not fixed:** A stall that still lasts after 6 s has [a twin](bug-schedules-without-a-fix.md).

**Tests:** `StalledMirrorTest`, `IncidentTest.PacketsThatAPeerSentOverAnUnprobedEndAreTransit`.
