# A takeover gave a crowd the rate test

**Found by** the simulator: `degraded` 220502992.

**Symptom:** A pulsed flood with a header value had a plain rule, because its router lacked that match. After a takeover, the links of a crowd were limited.

**Cause:** The new driver did not know the signature. It judged by rates before it had traced the history, because it had a lease. It also added
the plain rule's peak, which was the signature's, to the rest of the vector, so that the crowd seemed to exceed 4 ceilings.

**Fix:** In its first 10 s, a driver whose leases show no current flood waits for the history. Beside a signature, only a plain rule's current drops
count for the rest of the vector. The round that first finds a signature does not turn the rate test on, because no count separates the two yet.

**Failed attempts:** Tracing the history's peak first, and taking the signature from the history's groups.

**Cost:** A second flood without a header value can wait one more round, or for the history after a takeover.

**Test:** `IncidentTest.PlainRuleThatDropsASignatureDoesNotTurnOnTheRateTestForACrowd`, and the seed.
