# A backup of a running manager lacked its changes

**How it showed.** Found by an independent tester (a model). The documented copy restored 0 of 20 incidents.

**Cause.** The commits were in the WAL, and the exclusive lock kept SQLite from taking a snapshot.

**Fix.** The database has no permanent lock, and had a rollback journal [for a while](registers.md#one-sync-per-commit). The manual's commands use `VACUUM INTO`, and a test
runs them as printed.

**Cost.** More syncs per commit.

**Test.** `SqliteStorageTest.BackupOfOpenStorageHoldsEveryCommit`,
`test_backup_of_running_manager_restores_acknowledged_changes`.
