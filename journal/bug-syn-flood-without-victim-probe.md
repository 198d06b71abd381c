# Without the victim's probe, a SYN flood is legitimate

**Found by** an independent tester (a model), who killed or paused the probe of the victim's link.

**Symptom:** 2,000 SYNs a second with ordinary headers stayed unnamed for 40 s, because their links' "handshakes complete".
A flood with a distinctive header value was named in time.

**Cause:** The member then uses its inbound probes' handshakes. If the answers to forged sources leave by another route,
only the clients have outcomes there.

**Not fixed,** and no fix was tried. The fix for a [saturated link](bug-saturated-victim-link-hides-flood.md) needs the victim's probe.

**Test:** `IncidentTest.KnownIssueSynFloodIsLegitimateWithoutTheVictimsProbe` is an expected failure.
