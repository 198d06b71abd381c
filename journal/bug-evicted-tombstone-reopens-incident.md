# An evicted tombstone reopened a closed incident

**Found by:** a tester (a model), on the daemons.

**Symptom:** After 51,200 host alerts, a restart reopened 10 closed identifiers at both replicas, and a flood to one got a rule
without an alert.

**Cause:** The store keeps the 65,536 tombstones with the highest versions. That of an opening went before that of its close, and
the replay imported the opening again. An old disk could do the same.

**Fix:** An identifier's tombstones share one version. The importer skips what precedes the newest tombstone, and a
[horizon](retention-horizon.md) outlasts them all.

**Cost:** One more register, which an earlier release replicates and ignores.

**Tests:** `RetentionTest.NeitherReplayNorOldDiskRestoresAnIdentifierWhoseTombstonesAreEvicted`.
