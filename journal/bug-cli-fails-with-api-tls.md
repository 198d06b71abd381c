# With TLS, the command line fails on the manager's host

**Found by:** an independent tester (a model).

**Symptom:** "certificate verify failed" for a trusted certificate with a host name.

**Cause:** The command derived its URL from `listen`, and expected that address in the certificate.

**Fix:** It expects the first name of the configured certificate. The chain is verified as before.

**Cost:** None.

**Test:** `test_local_command_accepts_certificate_for_host_name`.
