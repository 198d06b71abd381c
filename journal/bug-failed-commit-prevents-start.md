# A manager could not start after a transient sync error

**How it showed.** Found by an independent tester (a model). After 0.2 s of failing `fdatasync` and a clean restart, the
manager exited with "the event log is corrupt".

**Cause.** A commit whose last sync fails leaves its rows. The next commit reused their sequences but replaced only some
of the rows, so that a later sequence had an earlier logical time.

**Fix.** The next write deletes the rows of the failed ones in its own transaction.

**Cost.** None.

**Test.** `SqliteStorageTest.WriteRemovesRowsThatFailedCommitHasLeft`.
