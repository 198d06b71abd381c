# The end of one of several streams is no gap

**Found by:** an independent tester (a model).

**Symptom:** One of an input's two streams was reset for 14 s, and its packets were "not seen".

**Cause:** An input counted as connected while it had any stream.

**Fix:** "Not seen" needs every stream. One that was in lasting use is missing until another replaces it, whether it
broke or ended, because a killed sender closes its connection normally. A reset also covers up to 6 s of silence before
it.

**Cost:** After a stream is removed for good, the input is a gap until the probe restarts; `doctor` says so. A restarted
probe does not know how many streams it had.

**Test:** `PcapStreamInputTest.EndOfOneLastingStreamIsAGapUntilItIsReplaced`.
