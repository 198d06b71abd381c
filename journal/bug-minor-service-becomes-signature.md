# A minor service that rose beside a flood became a signature

**Found by** an independent tester (a model), with default settings and kernel clients. During a SYN flood, a UDP tunnel rose from 20 to 1,100 pps and lost 95% of its packets.

**Cause:** A signature may match 15% of the profile, in case that has learned the flood. It did so even if another flood explained the alert.

**Fix:** Beside another flood, such a signature needs a header value that the established profile lacks, or 8 times the victim's peak.

**Cost:** A second flood that the profile has learned as normal also needs 8 times that peak.

**Open:** A service with at most 0.5% of the profile is still a signature. The tester's DNS clients, which rise from 5 to 125 pps, are still limited.

**Test:** `LabelsTest.KnownServiceThatRisesBesideAFloodIsNoSignatureWithinACrowd` and `KnownIssueRareServiceThatRisesIsASignature`.
