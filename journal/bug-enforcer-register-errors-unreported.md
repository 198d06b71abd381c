# Nothing reported an enforcer that could not store registers

**Found by:** an independent tester (a model).

**Symptom:** Its full disk showed neither in `doctor` nor in `BifrostStorageFailing`.

**Cause:** Both covered only the enforcer's decisions.

**Fix:** The enforcer sends a warning while its latest write has failed, and the rule has `bifrost_register_write_errors_total`.

**Tests:** `test_enforcer_that_cannot_store_registers_has_a_warning`, `test_fault_counters_fire_alerts`.
