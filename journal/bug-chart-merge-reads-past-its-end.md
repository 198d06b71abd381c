# Merging charts read past the end of one

**Found by:** the simulator under AddressSanitizer.

**Symptom:** A heap overflow in `extend_rate_history` when an incident was read.

**Cause:** After a backward step of the wall clock, a chart's last point precedes its first. The overlap's end then preceded its begin.

**Fix:** The search for the end starts at the begin.

**Test:** `MergedFindings.ChartWithABackwardClockStepKeepsEachPointOnce`.
