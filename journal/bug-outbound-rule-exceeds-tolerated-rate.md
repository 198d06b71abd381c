# An outbound rule passed more than its share

**Found by** an independent tester (a model). After a reroute, or on split paths, the victim received up to 141% of `tolerated_pps`, and too much for about 25 s.
It came with [counting a flood once](bug-flood-counted-by-two-leases.md).

**Cause:** The rule's rate multiplied figures from different times. The link's own flood was a current fraction of a peak that
still had the former transit. The transit was a fraction from up to 10 s of samples, times the current count.

**Fix:** A lease keeps the peak of its own flood. The transit's fraction comes from the newest samples, and a count that has fallen by the transit lowers it at once.

**Failed attempt:** The newest samples alone left 137% for 8 s, because a steady incident traces samples only every 5 s.

**Cost:** A rule follows a reroute after the next count and order. If the transit is under a tenth of the link's count, it waits for the next samples.

**Tests:** `OverlappingLimitsTest.OutboundLimitGetsShareOfSplitFloodOnce` and `OutboundLimitLosesShareOfReroutedFlood`.
