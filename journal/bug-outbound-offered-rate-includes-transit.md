# An outbound entry's offered rate included its transit

**Found by** a developer (a model). An entry of 1,000 pps had an `offered_pps` of 2,000 beside as much transit.

**Cause:** The figure was the link's count.

**Fix:** The samples give the transit's fraction of what each rule drops and of what passes, and both are subtracted.

**Cost:** The figure has a sampling error if the link has transit, and follows a change of the transit within 10 s.

**Test:** `OverlappingLimitsTest.OutboundOfferedRateExcludesTransit`.
