# A short incident had more drops than offered packets

**Found by:** a developer (a model), in [the timelines' design](timelines.md).

**Symptom:** The volume claimed to be complete, but was below the rules' counters.

**Cause:** The counters also cover the time before the first report and after the last one.

**Fix:** Such a volume is marked as a lower bound.

**Cost:** The missing second is still not counted.

**Tests:** `TimelineTest.VolumeBelowTheDropsOfItsRulesIsALowerBound`.
