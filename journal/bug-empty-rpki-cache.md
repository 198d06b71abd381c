# A cache without any ROA ended all ROA protection, without a warning

**Found by:** an independent tester (a model).

**Symptom:** After a failed validator run, every prefix that rests on a ROA lost its protection, although the second cache had the data.

**Cause:** An empty table was taken as the deletion of every ROA.

**Fix:** A cache with an empty table counts as one without data.

**Cost:** The deletion of a private cache's very last ROA takes effect only after `expire_s`. A cache that has lost only some trust anchors still
looks like one whose ROAs were deleted.

**Test:** `RtrClientTest.EmptyTableWithdrawsNothing`.
