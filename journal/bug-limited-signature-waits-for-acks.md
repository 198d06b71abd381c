# A small entry of a limited signature stayed undecided

Found by the simulator: `deadline` in `visibility` 230200755, `backlog` 250309983.

**Cause.** Failed handshakes on a link within its earlier peak may be the usual clients' delayed ACKs until they span 4 s. With alternating
inbound and outbound samples, the window's failures never did.

**Fix.** They count at once for a signature that the profile lacks and that already has a lease.

**Test.** `SmallEntryOfALimitedSignatureDoesNotWaitForDelayedAcks` (limited after 5 s instead of 12 s), and the two seeds.
