# A second protocol or a duplicated datagram doubled a link's rate

**Found by:** A tester, a model.

**Symptom:** 800,000 pps for 400,000, without a warning.

**Cause:** Every record was added, and a repeated sequence number was taken for a restart.

**Fix:** `LinkCoverage` counts one protocol for each interface and address family. Routers may use NetFlow for one family and IPFIX for the other.
A first version chose by link, because sFlow names a LAG's members where IPFIX names the LAG. A tester showed that it hid the flood of a member with another protocol.
`DuplicateFilter` compares whole datagrams, because some exporters number theirs wrongly.
It drops only the records, since two processes may send identical templates.

**Cost:** A LAG that two protocols name differently still counts twice. Sparse sFlow is preferred to dense flow records. Two exports of one protocol with different bytes still add up.

**Tests:** `ExporterBehaviorTest`: `LinkWithTwoProtocolsCountsOnce`, `MembersOfALagMayUseDifferentProtocols`, `DuplicatedDatagramCountsOnce`.
