# Drops were missing on a bridge, and counted twice beside an `xdp` input

**Found by:** A tester, a model.

**Symptom:** Under an nftables rule on a bridge, 2,100 pps read 920. With an `xdp` input and an XDP rule of 1,400 pps, 2,000 pps read 2,600.

**Cause:** nftables declared only outbound drops hidden, but a bridge's rule runs at its ports, before the probe. And the victim took a count to include
the drops only above 1.5 times the rule's rate.

**Fix:** A back end declares hidden drops per rule. A count includes the drops if it is nearer to the rule's rate plus the drops than to that rate alone,
which also corrects a probe on a tap. Asking the XDP dispatcher for a capture stage was rejected, because a stopped probe leaves its stage there.

**Left:** A rule's classes count as used, so with idle classes a flood just above the limit can still count its drops twice. The choice of an IXP's peers
adds the drops without this test.

**Cost:** None.

**Tests:** `NftablesKernelTest.LimitsBridgedPacketsUnlessTheBridgeHasOtherLinks`, `HiddenDropsTest.FloodSlightlyAboveItsLimitCountsTheDropsOnce`.
