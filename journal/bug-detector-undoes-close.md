# The detector undid an operator's close

**How it showed.** Found by an independent tester (a model). A new incident limited the same flood within 5 s, also on
lifted links.

**Cause.** The detector repeats its alert for as long as a flood lasts, and a close recorded nothing about that flood.

**Fix.** A close lists the current floods, and the detector's alerts for them are refused until it has been silent for
65 s. A second tester found that the first version missed a flood without a limit, a narrower vector and a learned
close, and that an isolated replica took its isolation for silence. The hold now has [every vector of the flood](bug-hold-blocks-other-vector.md),
a learned close
holds too, a late close ends what the detector opened meanwhile, and silence counts only while the probe is connected.

A learned close holds if the incident had a lease, or was still open at the enforcers, within the last 30 s.

**Cost.** A new flood that begins within the hold needs an alert from another source.

**Left.** A replica that starts without the other one and learns the close from its enforcers knows nothing about the
flood, so it depends on [the holds that the probes report](bug-detector-undoes-close-during-partition.md).

**Test.** `AcknowledgedChangeTest.CloseHoldsAgainstDetectorUntilFloodEnds`,
`AcknowledgedChangeTest.CloseAfterLiftHoldsAgainstDetector`,
`AcknowledgedChangeTest.CloseOfUdpIncidentHoldsAgainstDnsReportOnly`,
`AcknowledgedChangeTest.LearnedCloseHoldsAgainstDetector`,
`AcknowledgedChangeTest.LearnedCloseWithoutLeaseHoldsAgainstDetector`,
`AcknowledgedChangeTest.LateCloseEndsIncidentThatDetectorOpenedDuringItsHold`,
`AcknowledgedChangeTest.SilenceOfDisconnectedDetectorDoesNotEndHold`,
`AcknowledgedChangeTest.ReplicaThatHearsNoDetectorDoesNotEndHoldOfOtherReplica`.
