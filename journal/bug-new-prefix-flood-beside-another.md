# A flood from one new prefix is missed beside another flood

**Found by** an independent tester (a model). 1,200 pps of queries from one /16, beside 200 pps of clients and a SYN flood, were never named.

**Cause:** A source signature needs four of the victim's ceilings, and so does the rate test once another flood explains the alert.

**Not fixed,** and no fix was tried. A crowd of UDP clients from a new prefix gives the same samples and counts, so a lower threshold would limit it.

**Test:** `LabelsTest.KnownIssueFloodFromANewPrefixIsMissedBesideAnotherFlood`.
