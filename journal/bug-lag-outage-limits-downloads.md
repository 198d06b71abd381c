# A LAG's missing probe got the victim's own downloads limited

**Found by** a tester, a model, before the release of [the first fix](bug-lag-probe-outage.md). With one of two probes of the victim's LAG down, 100 UDP downloads were named and limited.

**Cause.** A flow lookup without that probe was accepted, because the samples were assumed to lack its flows too. That holds only for the LAG's own samples under a symmetric hash.
The outage also made the victim sample its inbound links, so half of the downloads had no proof.

**Fix.** Unproven samples from other links count as forgotten, as after a full flow table. So do the LAG's own if a fifth of their vector and source port is proven, which is what an asymmetric hash leaves of downloads.
The LAG's samples are used unless the inbound links have a surplus, and then the two take turns.

**Cost.** If the victim sends packets over the LAG, a flood other than SYNs whose flows all take the missing probe's member is not traced, as in 0.4.0.

**Tests.** In `VictimMonitorTest`: `InboundSampleWhoseProofAMissingLagProbeMayHaveIsNotUsed`, `LagWithAMissingProbeSuppliesTheSamplesOfAnEvenlySpreadFlood` and
`PartlyProvenServiceOnALagWithAMissingProbeHasNoUnprovenSamples`.
