# The audit log hid a return to the automatic rate

**Found by:** a tester (a model), in the console.

**Symptom:** The filter for rates ended with the old number, and the return was an `incident_changed` without details. The console omitted
"for the requests" from overrides.

**Cause:** Only the timeline converted that event.

**Fix:** It is a `tolerated_rate_set` with `tolerated_automatic`, also for stored records.

**Tests:** `test_dialogs_keep_what_a_colleague_has_changed`.
