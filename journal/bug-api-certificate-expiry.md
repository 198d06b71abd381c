# The API's certificate expired without a warning

**Found by:** an independent tester (a model).

**Symptom:** `doctor` and `/healthz` were fine while every alert failed.

**Cause:** Only the nodes' certificates were checked.

**Fix:** The status, `config check` and `BifrostApiCertificateExpiring` warn 14 days ahead, and `/healthz` fails after the expiry.

**Tests:** `test_expired_api_certificate_is_reported_until_a_reload_replaces_it`, `test_fault_counters_fire_alerts`.
