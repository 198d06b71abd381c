# A probe with an empty disk kept no samples until a manager connected

Found by an independent tester (a model). A flood during that time could not be traced afterward.

**Cause.** The probe sampled only its member's prefixes, which it had lost.

**Fix.** It samples every destination until it knows them, within the same memory. A history request also asks the
inbound probes if an outbound one has not recorded the interval.

**Cost.** Until then, the probe holds headers of transit traffic in memory, and tracks no handshakes.

**Test.** `SamplingTest.ProbeWithAnEmptyDiskSamplesEverythingUntilManagerConnects` and
`VictimSamplingTest.HistoryComesFromInboundProbesIfAnOutboundOneHasRestarted`.
