# A second protocol or a duplicated datagram doubled a link's rate

**Found by:** A tester, a model.

**Symptom:** 800,000 pps for 400,000, without a warning.

**Cause:** Every record was added, and a repeated sequence number was taken for a restart.

**Fix:** `LinkCoverage` counts one protocol for each link and address family. It is by link because sFlow names a LAG's members where IPFIX names the LAG,
and by family because routers use NetFlow for one and IPFIX for the other. `DuplicateFilter` compares whole datagrams, because some exporters number theirs wrongly.
It drops only the records, since two processes may send identical templates.

**Cost:** A link whose interfaces use different protocols counts only those of one. Two exports of one protocol with different bytes still add up.

**Tests:** `ExporterBehaviorTest`: `LinkWithTwoProtocolsCountsOnce`, `DuplicatedDatagramCountsOnce`.
