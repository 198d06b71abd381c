# A failed reload replaces the API's tokens

**Found by:** an independent tester (a model).

**Symptom:** A reload with a new token and an invalid TLS key logged that it kept the previous settings, but the
previous token got 401.

**Cause:** The tokens were assigned before the certificate was loaded.

**Fix:** A failed reload changes nothing. The tokens are assigned last.

**Cost:** None known.

**Test:** `test_tls_listener_is_verified_by_clients`.
