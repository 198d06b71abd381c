# A new tunnel sequence counter hides an outage

**Found by:** an independent tester (a model).

**Symptom:** An ERSPAN outage was "not seen" if the probe restarted during it, or the sender began again at 0.

**Cause:** A packet that continued no counter created one and reported nothing.

**Fix:** Only consecutive numbers show that nothing was lost. A new counter is a gap since its session's previous
packet, or for all of retention if the probe knows none.

**Cost:** After a tunnel probe's restart, unmatched packets from before it are `unknown`, even if nothing was lost.
Storing the numbers would avoid that, but needs a new format.

**Test:** `SequenceTracker.ReportsTheTimeBeforeTheFirstPacketAndBeforeAReset`.
