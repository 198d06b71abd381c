# A trace with a wrong clock reported expired packets as not seen

**How it showed.** Found by an independent tester (a model). For a capture of 110 s whose clock was 10 s slow, `bifrost
trace` showed about 2,700 expired packets as "Not seen", and the trace as complete.

**Cause.** The command switched to the result of `time=any`, which ignores timestamps and so has no expired packets.

**Fix.** After that switch, an unmatched packet is expired if its timestamp precedes the earliest match that chance
cannot explain. The flags of the first result would be wrong for a fast clock.

**Cost.** Packets at the start of such a capture that never crossed a link are shown as expired too.

**Test.** `test_packets_before_the_oldest_match_are_expired_with_a_wrong_clock`,
`TraceSignificanceTest.FalseMatchesDoNotDateTheRetentionWindow`.
