# A restart acknowledged an evicted bucket

Found by an independent tester (a model). After a full disk and a restart, `sealed_through_unix_s` passed a bucket that
had been evicted.

**Cause.** The hold on the acknowledgment existed only in memory.

**Fix.** The acknowledgment never passes an unexpired evicted bucket. Recovery derives the hold from the stored
`evicted` gaps.

**Cost.** None; the format is unchanged.

**Test.** `MemoryLimitTest.RestartDoesNotAcknowledgeAnEvictedBucket`.
