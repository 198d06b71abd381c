# A restart after a long log emptied the list of ended leases

**How it showed.** An independent tester (a model) suspected it from the source.

**Cause.** The checkpoint kept decisions but no other lease records. After 50,000 later events, a restart lost the ended
leases, and listed one whose revocation had been lifted as revoked.

**Fix.** The checkpoint keeps the latest 8,192 lease records.

**Test.** `CheckpointTest.KeepsLatestLeaseRecordsAndMerges`.
