# The offered rate is doubled under a prefix's and a host's rule

**How it shows.** Found by an independent tester (a model). A /24 is alerted, and then its flooded host. `offered_pps` and
`peak_pps` are 5,989 for a flood of 3,000 pps.

**Cause.** `merge_target_views` adds what the host's rule drops, but the count of the prefix's rule already includes it.

**Fix.** The drops that overlapping rules of two targets share on one link are added once.

**Test.** `MergeTest.OfferedRateCountsHostInsidePrefixOnce`.
