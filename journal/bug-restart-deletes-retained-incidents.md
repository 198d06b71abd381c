# A restart deleted retained incidents

**Found by:** a tester (a model), on the daemons.

**Symptom:** After 11,000 closed identifiers and one restart, 9,000 remained at both replicas. Three restarts left 3 of 225 notes.

**Cause:** The replay created an empty record for each event of an expired identifier. Retention counted those records, and
deleted as many real ones.

**Fix:** Retention counts only records with an opening. An event behind the [horizon](retention-horizon.md) creates no record.

**Tests:** `RetentionTest.RestartsKeepTheRetainedIdentifiers`.
