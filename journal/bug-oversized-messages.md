# Summaries and answers over 8 MiB are dropped

**Found by:** an independent tester (a model).

**Symptom:** Under a flood across a /20, a healthy probe was `probe_down` and no ingress was named. A member whose 32
links matched 4,096 copies of one packet was `timeout`. One member's answer of exactly 8 MiB made its relay drop the
answers of others.

**Cause:** Summaries and answers grow with the number of buckets, nothing bounded them, and a refused frame was ignored
or taken for a broken connection.

**Fix:** Nothing is dropped for its size. A summary omits the slots beyond 2 MiB per direction, which only causes a
lookup. Large results keep their newest buckets, and of the older ones only the samples that are not matched yet. An
answer that still exceeds 4 MiB becomes a signed refusal, and a relay reports one over 7 MiB as invalid for that member
alone.

**Cost:** Compacted matches count for less in the evidence test, never for more.

**Test:** `LookupTest.SummaryOfManyFullBucketsFitsInFrame` and `AnswerSizeTest`.
