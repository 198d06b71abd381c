# A batched mirror gave no handshake an outcome

Found by an independent tester (a model). With batches of 500 ms and `max_mirror_delay_ms` 1,200, a SYN flood stayed
`undecided`.

**Cause.** Every silence of 200 ms counted as a stall.

**Fix.** A delay within `max_mirror_delay_ms` is no fault, and the ACK timeout already covers it. Only a longer silence
is a stall.

**Cost.** None.

**Test.** `HandshakeTest.MirrorMayDeliverInBatchesWithinItsMaxDelay`.
