# A rotation after a renewal revoked the keys before any reload

**Found by:** a tester (a model), on the daemons.

**Symptom:** `certificate renew` without a reload, then `rotate-node-keys`, locked the other manager's host out.

**Cause:** The manager took a loaded certificate that the rotation did not revoke for a new one. It was older than those in the
files.

**Fix:** Only a reload or a start begins the grace period. The poll of the key file only publishes the new key, or follows a
rotation that is complete.

**Cost:** A key file that is copied after the reload needs another reload.

**Tests:** `test_rotation_after_a_renewal_waits_for_the_reload`.
