# `config check` passes a wrong API key

**Found by:** an independent tester (a model).

**Symptom:** The check passed a key of another certificate, and the manager did not start.

**Cause:** The check only read the file.

**Fix:** It loads the pair with the server's own function.

**Cost:** None.

**Test:** `test_config_check_compares_api_key_with_certificate`.
