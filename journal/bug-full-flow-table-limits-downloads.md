# Other hosts' connections displaced the proof of a download

**Found by** an independent tester (a model), with 2 Mpps on 600,000 connections.

**Symptom:** A host's own acknowledged downloads were `above_ceiling`, and a `tcp_ack` rule dropped 89% of them.

**Cause:** The flow table kept four generations of 190,000 flows, which lasted 1 s at that rate. A round's samples are up to 3 s old, and
a lookup could not tell an evicted flow from one that never existed. Three more tables had that flaw: the packet budget, the answer counts
of more than 2,048 hosts, and the ACKs that a probe keeps for another link's handshakes.

**Fix:** The table holds 5 s of `link_rate_pps` even if each packet has a new flow, and TCP no longer displaces UDP. It remembers the times
for which it lacks packets. An unproven sample of such a time is forgotten, and the manager does not use it. Further hosts' answers are estimated
by sample-and-hold, and an ACK beyond the budget makes its handshake unknown. See [the design](busy-links.md).

**Cost:** Up to 300 MiB for TCP where it was 20 MiB. Two new fields in the probe's answers. Far above `link_rate_pps`, floods of ACKs or UDP are not limited.

**Tests:** `BusyLinkTest.LinkRateSizesTheFlowTable`, `EvictedFlowIsReportedAsForgotten`, `AcksBeyondTheBudgetAreUnknownToOtherLinks`,
`FlowTableTest.SegmentsBeyondTheBudgetMakeOnlyTheirTimeAndProtocolUnknown`, `AnswersOfMoreHostsThanTheTableCountsAreEstimated` and
`FlowLabellerTest.SamplesWhoseProofTheVictimsLinkMayHaveLostAreNotUsed`.
