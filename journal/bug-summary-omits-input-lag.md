# A summary omitted the gap of a lagging input

**Found by:** an independent tester (a model).

**Symptom:** With an input over 0.5 s behind, 100 of 100 packets were `not seen` in a complete trace, even after the probe had
recorded them. A delayed mirror, a capture thread without CPU time and a stalled disk each caused it.

**Cause:** Only a search with samples added the `stalled` gap. A summary has none, so it claimed time that the input had not
delivered, and the manager cached it and skipped the lookup.

**Fix:** Every search with a window adds the gap.

**Cost:** A lagging link is looked up for every destination. The probe must be upgraded.

**Test:** `LookupTest.SummaryHasTheGapOfALaggingInput`.
