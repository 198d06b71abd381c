# Several capture threads ignore missing sequence numbers

**Found by:** an independent tester (a model).

**Symptom:** With `thread_count = 2`, lost ERSPAN packets were "not seen".

**Cause:** Each thread sees only some numbers, so the check was off.

**Fix:** A number that no thread received is a loss. The threads pass runs of numbers to one merger, which checks them
in order once all threads have read that far.

**Cost:** One lock per drain, and the gap comes a few drains later. The speed was not measured.

**Test:** `FrameDispatcher.ReportsOnlyTheSequenceNumbersThatAWholeFanoutGroupMisses`.
