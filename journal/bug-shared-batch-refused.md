# A trace is refused for another upload's prefix

**Found by:** an independent tester (a model).

**Symptom:** During the rollout of a new prefix, a trace for an old one was refused.

**Cause:** Both uploads shared a query, and one unauthorized sample fails a whole query.

**Fix:** Sharing does not change a result. After a refusal, each upload of the batch is sent again alone.

**Cost:** While a member refuses everything, each shared query is followed by one per upload.

**Test:** `TraceServiceTest.RefusalOfOneUploadDoesNotAffectTheOthersOfItsBatch`.
