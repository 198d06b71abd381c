# A small link's answers were taken for hidden

**Found by** the simulator: `floods` 30. It came with [the fix for saturated victim links](bug-saturated-victim-link-hides-flood.md).

**Symptom:** A link with 5 clients a second was limited for an earlier burst above its ceiling, although its handshakes completed.

**Cause:** A round can join the samples of the inbound probes to the handshakes of the outbound ones. The former sampled every SYN, and the
latter one in dozens. Each sample was still expected to have an outcome, so a link without any seemed to have an asymmetric route and got the rate test.

**Fix:** Such a sample adds the ratio of the two sampling rates to the expected number of outcomes.

**Cost:** In such rounds, a small link with hidden answers needs more rounds before it gets the rate test.

**Test:** `MeasurementTest.ExpectedHandshakeCountFollowsTheSamplingRateOfTheHandshakes`.
