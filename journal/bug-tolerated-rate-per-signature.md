# Each signature on a link passed a multiple of its share

Found by an independent tester (a model). Four reflection floods on one link passed 4,400 pps under a tolerated rate of 2,000.

**Cause.** The flood's total took only the largest count of a link's rules for one vector, because rules may overlap.

**Fix.** Rules that require different values of a header field match different packets, so their counts add up.

**Cost.** None measured. Signatures that only happen to be disjoint still count once.

**Test.** `UnusualFloodTest.SignaturesOnOneLinkShareTheToleratedRate`.
