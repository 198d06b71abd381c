# `config check` passed files from which a daemon cannot work

**Found by:** an independent tester (a model).

**Symptom:** It accepted one TCP address for two listeners, and a certificate that the node's own `ca_file` revokes.

**Cause:** Only UDP ports were compared, and the revocation lists were parsed and discarded.

**Fix:** It compares a file's TCP listeners and its nodes' addresses, and applies the lists of `ca_file` and of the data directory.

**Tests:** `test_config_check_refuses_an_address_that_is_used_twice`, `test_config_check_refuses_a_revoked_certificate`.
