# A flood of many IP protocols gets a rule on all traffic

**Found by** an independent tester (a model). The rule dropped 57% of the link's clients, and reported a loss of 0.0%.

**Cause:** Protocols beyond the first three share one group. A filter cannot exclude TCP and UDP, so that group's matches everything.

**Not fixed,** and no fix was tried. It needs a new rule feature in every back end.

**Test:** `LabelsTest.KnownIssueFloodOfManyProtocolsGetsARuleOnAllTraffic`, which does not cover the loss estimate.
