# An enforcer's failing disk and a manager's stalled one raised no alert

**Found by:** an independent tester (a model).

**Symptom:** `doctor` passed while the enforcer could not store decisions, and no Prometheus rule fired for either fault.

**Cause:** Both were only logged and counted.

**Fix:** The enforcer's status has a warning, which `doctor` shows. `BifrostStorageFailing` reads both counters.

**Cost:** None. A stall counts once, so its alert ends after 10 minutes; `/healthz` goes on reporting it.

**Test:** `RevocationTest.EnforcerWarnsWhileItCannotStoreDecisions`, `test_fault_counters_fire_alerts`.
