# A changed detector threshold was not audited if a later entry had the same prefix

**Found by:** an independent tester (a model).

**Cause:** The audit names an entry by its prefix, so the second one's values replaced the first one's.

**Fix:** Further entries with one name are numbered.

**Test:** `test_audit_log_tells_entries_of_one_prefix_apart`.
