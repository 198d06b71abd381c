# Capture waited for the write of the stream count

**Found by:** an independent tester (a model), as a regression of the stored stream count.

**Symptom:** With a frozen file system, a capture thread stopped 10 s after a second stream connected.

**Cause:** It wrote the count itself, under the listener's mutex. A failed write was also never repeated.

**Fix:** Another thread writes the count, and a failed write is repeated every second.

**Test:** `PcapStreamInputTest.FailedWriteOfTheStreamCountIsRepeated` covers the repetition. Only the tester's script freezes a file system.
