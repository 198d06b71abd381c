# An earlier peak on another link hides a flood

**Found by** an independent tester (a model). After a peak of 900 pps for 2 s, an alert without a vector named no flood of 450 pps that copied the clients, on a link that had 3 pps.

**Cause:** The rate test is off while the victim's total is below its earlier peak.

**Not fixed,** and no fix was tried. The earlier peak's clients give the same samples and counts if they return over a new route.

**Test:** `LabelsTest.KnownIssueEarlierPeakOfAnotherLinkHidesAFlood`.
