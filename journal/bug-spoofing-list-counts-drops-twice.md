# The list of spoofing links counted drops twice

**Found by:** a tester (a model), in the console.

**Symptom:** After a lift and a reset, the list had 116,076 drops, and the router and the lease's report 98,944.

**Cause:** The list summed the highest count per lease and counter identifier. The record of an end has no identifier, so it counted beside
the counter that it continues.

**Fix:** The list shares the report's `DropTotal`.

**Tests:** `test_reports_show_both_legs_and_the_close_ends_the_lease`.
