# Backups kept failing after a full disk was freed

**Found by:** an independent tester (a model).

**Symptom:** "database is locked", at an idle manager that had started on a full disk.

**Cause:** Only a write left the exclusive mode.

**Fix:** The manager commits an empty transaction every 10 s, and the warning ends with the lock.

**Tests:** `test_idle_manager_unlocks_its_database_after_a_start_on_a_full_disk`.
