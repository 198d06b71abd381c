# A wider incident's first shares omitted what another incident dropped

**Found by** the simulator: `overrides` 76, 881000084.

**Symptom:** An alert for a prefix around a limited host listed an unlimited link with a share of 0.51 instead of 0.2.

**Cause:** A driver used the links' counts for shares only once it had named an entry itself. Its first samples were already behind the other incident's rules.

**Fix:** It also uses the counts if any member reports a rule that has dropped packets.

**Test:** The seeds, which now pass in 6 of 6 timings. Attempts at a unit test did not reproduce it.
