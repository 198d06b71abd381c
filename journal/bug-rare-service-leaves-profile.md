# A rare service left the profile and was limited

**Found by** an independent tester (a model), with default settings.

**Symptom:** Beside a tunnel of 1,000 pps, DNS clients sent for 2 s. When they returned 400 s later at a lower rate, during a SYN flood
elsewhere, their port became a signature and their link was limited.

**Cause:** The profile kept 1,024 samples per vector in proportion to their packets, so it lost a service with under 0.1% of them.
A signature that no profile packet matches needs no evidence from its link.

**Fix:** Resampling keeps one sample for each rare destination port with at least 16 packets, lowest ports first, in up to a sixteenth of
the samples. A draw that must omit samples protects only those that are no longer provisional.

**Cost:** A flood whose signature matches such a sample must also raise its link above its earlier peak. A rare kind of packet to a
busy port can still be lost. The stored format is unchanged.

**Test:** `ProfileTest.KeepsARareServiceBesideALargeStream`.
