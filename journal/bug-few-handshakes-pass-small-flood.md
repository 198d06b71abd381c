# Too few handshakes passed a small flood

**Found by** the simulator: `degraded` 210508181, `floods` 210105071.

**Symptom:** A third of a small link's handshakes failed, but it stayed `within_ceiling` beside other, limited entries.

**Cause:** That verdict counted as explained, so rounds fell to 512 samples every 5 s. The link's part of those never reached 3 standard deviations.

**Fix:** An unlimited link's failed handshakes are unexplained if they are at least 3 and a tenth of its outcomes. Rounds then stay large. The verdicts are unchanged.

**Cost:** Clients that lose over a tenth of their ACKs keep an incident at 2,048 samples every 4 s.

**Test:** `IncidentTest.SmallLinkWithFailingHandshakesGetsMoreSamples`.
