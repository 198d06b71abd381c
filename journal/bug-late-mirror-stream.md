# A late mirror stream denies its packets

**Found by:** an independent tester (a model).

**Symptom:** A stream stalled for 8 s, and a later trace was complete without its link.

**Cause:** Packets count at their arrival, and their timestamps were ignored.

**Fix:** A late packet is a sign of loss for the time at which it was due. Its delay is measured against the stream's
fastest recent packet, so the sender's clock may have any offset. Constant and repeating timestamps are ignored.

**Cost:** A delay is a gap only from 250 ms beyond `max_mirror_delay_ms`, and one that lasts 75 s is taken for a step of
the sender's clock. Until the late packets arrive, a stalled stream looks like an idle link. Tunnels to `af_packet` are
not checked.

**Test:** `PcapStreamInputTest.LatePacketsAreAGapFromWhenTheyWereDue` and `MirrorDelayTracker`.
