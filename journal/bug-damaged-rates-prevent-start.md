# One flipped bit in `rates.sqlite` kept a probe from starting

**Found by:** an independent tester (a model).

**Symptom:** Each start exited with "unsupported file format".

**Cause:** SQLite reports some damage as an ordinary error, like a full disk.

**Fix:** After such an error, the file is replaced if a new database beside it works. The start also checks the columns.

**Tests:** `SnapshotDatabaseTest.ReplacesDamageThatSqliteDoesNotReportAsCorruption`.
