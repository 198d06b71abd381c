# A refused certificate or roster, and an enforcer's reload, were only logged

**Found by:** a tester (a model), on the daemons.

**Symptom:** `doctor` passed, and no alert fired, after a reload had refused the TLS files or the roster. It also missed an
enforcer's refused settings and pending restart.

**Cause:** The first two had only a log line and a counter, and an enforcer's status lacked its process's warnings.

**Fix:** Both set a warning and a gauge, which `BifrostReloadFailed` reads. An enforcer reports its warnings after each reload.

**Cost:** The alert rules must be installed again.

**Tests:** `test_status_reports_refused_files_and_an_enforcers_pending_restart`.
