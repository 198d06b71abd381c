# A FlowSpec route kept its flood's packet size and throttled the clients

**Found by:** A tester, a model, with BIRD. The [measured packet sizes](bug-flowspec-byte-rate-passes-flood.md) introduced it, and no release has it.

**Symptom:** After a flood of small ACKs, a route passed 31 kB/s of the clients' 89 kB/s. Either the clients used another link of the
router, or a probe of the flooded LAG was down.

**Cause:** The size came from the count of the lease's link alone, although the route matches its whole scope. Without a count, or below
1 pps, the last size stayed.

**Fix:** A small size needs a current measurement. A link within its rate gets at least the mean of the member's router-wide links.
After 10 s without a count, the size is that of the link's samples, else of the victim's, else of a full packet.

Rejected: the member's mean during the flood too. The requester does not know the scopes, so the large packets of another router's
clients would let a small flood pass. Also rejected: the count of a LAG's remaining probes, which misses a flood of few flows.

**Cost:** A link without counts, at a victim without samples, passes a flood of small packets. The clients of an
uncounted link are considered only if no counted link of the member has matching traffic.

**Tests:** `PacketSizesTest.MeanLengthIncludesOtherLinksAfterTheFlood`, `MeanLengthExpiresWithoutCountsOrSamples` and
`MeanLengthFollowsTheSamplesWithoutACount`.
