# No daemon started after an upgrade on a full disk

**Found by:** an independent tester (a model).

**Symptom:** Each exited with "cannot create .../revocations", and the limit lapsed.

**Cause:** The start created a directory that 3ceab89 lacks.

**Fix:** The first write creates it, and is repeated until it succeeds.

**Tests:** `CertificateRevocationTest.StoreCreatesItsDirectoryOnlyForAWrite`.
