# A download of few flows was limited while a LAG's probe was down

**Found by:** The model that wrote [an earlier fix](bug-lag-outage-limits-downloads.md), as its remainder.

**Symptom:** With an asymmetric hash, all requests of a few flows can pass the missing probe. Their replies were unproven, and could be named and limited.

**Cause:** The absence of proofs is evidence only over many flows, but it was counted in samples.

**Fix:** The samples of a flow with 1/64 or more of a lookup's samples, and at least 3, count as forgotten.

**Cost:** While that probe is down, a flood of up to about 64 flows that has no SYNs is not traced, as in 0.4.0.

**Test:** `VictimMonitorTest.DownloadWhoseRequestsAllPassAMissingLagProbeIsNotUnproven`. It replaces an expected failure that gave each of its 20 samples
a flow of its own, as the test of an evenly spread flood does. It now has 1, 2 and 5 flows.
