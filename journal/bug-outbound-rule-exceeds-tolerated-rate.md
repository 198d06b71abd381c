# An outbound rule passed more than its share

**Found by** an independent tester (a model). After a reroute, or on split paths, the victim received up to 141% of `tolerated_pps`, and too much for about 25 s.
It came with [counting a flood once](bug-flood-counted-by-two-leases.md).

**Cause:** The rule's rate multiplied figures from different times. The link's own flood was a current fraction of a peak that
still had the former transit. The transit was a fraction from up to 10 s of samples, times the current count.

**Fix:** A lease keeps the peak of its own flood. The transit is at most what the member's current counts show it to receive and not to send elsewhere.

**Failed attempts:** Using only the newest samples left 137% for 8 s, because a steady incident traces samples only every 5 s. Subtracting the own
flood's recent peak from the count passed the unit tests, but on loaded daemons the rule varied between 246 and 777 pps.

**Cost:** A rule follows a reroute after the next count and order. The bound once took the links from the last round of samples, which lacks an idle one, and left 119% for 7 s. At a member with an unprobed member link, or one that limits the transit itself, it waits for the samples.

**Tests:** `OverlappingLimitsTest.OutboundLimitGetsShareOfSplitFloodOnce` and `OutboundLimitLosesShareOfReroutedFlood`.
