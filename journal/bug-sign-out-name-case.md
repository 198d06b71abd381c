# `sign-out` reported success and ended no session if the name's case differed

**Found by:** an independent tester (a model).

**Symptom:** `audit --actor` found `Alice.Smith@example.net` by its lower-case spelling, and `sign-out` with that spelling did nothing.

**Cause:** The audit filter folded the case, and the register's key did not.

**Fix:** A sign-out writes and a check reads both the folded key and the exact one. The exact key keeps earlier sign-outs in force, and reaches a replica of 923a3717.

**Test:** `test_sign_out_in_any_case_holds_at_a_replica_that_missed_it`.
