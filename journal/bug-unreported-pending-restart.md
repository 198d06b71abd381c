# Some changes were neither reloaded nor reported

**Found by:** an independent tester (a model).

**Symptom:** `bifrost_config_restart_pending` stayed 0 after a webhook token was replaced in its file, and after a probe refused a larger `max_mirror_delay_ms`. No alert rule covered a refused reload.

**Cause:** Only the TOML values were compared, and all of a probe's inputs and links counted as reloadable.

**Fix:** A daemon adds checks for the files that only its start reads, and for what its reload refuses. `BifrostReloadFailed` covers every refused reload.

**Tests:** `test_replaced_webhook_token_is_a_pending_restart`, `test_failed_reload_of_a_probe_keeps_its_inputs`, `test_fault_counters_fire_alerts`.
