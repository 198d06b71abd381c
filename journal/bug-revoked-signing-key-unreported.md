# Nothing reported a replica's revoked signing key

**Found by:** an independent tester (a model).

**Symptom:** A replica's host got its new certificate but not `signing.key`. `doctor` and `/healthz` passed, and after a failover every request was refused.

**Cause:** The signer took the best key of the file even if none was valid, and no check looked at it.

**Fix:** The status has an error, which fails `doctor`, and `/healthz` fails. The replica still answers for its member until the file is copied.

**Test:** `test_replica_reports_that_its_signing_key_is_revoked`.
