# A gap on many links made a member's whole answer invalid

**Found by:** an independent tester (a model).

**Symptom:** The mirror ports of two probes with 512 links each lost their carrier. The member was `invalid_answer`, and a flood on a third,
healthy probe's link was not named.

**Cause:** An incident stored the unknown samples of each link direction separately, and therefore refused over 2^20 such pairs. 2,048 samples on
2,048 link directions are 4 million.

**Fix:** One fault gives its links the same set. Equal sets are now stored and grouped once, and count once toward the limit.

**Cost:** None on the wire; the requester must be upgraded. Over 512 link directions with different large sets are still refused.

**Test:** `AnswerSizeTest.LinksWithTheSameUnknownSamplesCountOnce`.
