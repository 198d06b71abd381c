# An outbound ICMPv6 limit dropped neighbor discovery

**Found by:** an independent tester (a model).

**Symptom:** Under an echo flood's outbound limit, a victim that flushed its neighbor cache lost its TCP clients in 3 of 4 runs.

**Cause:** The router's own advertisements to the victim shared the flood's token bucket.

**Fix:** Outbound nftables and tc rules spare solicitations and advertisements with a hop limit of 255, which no forwarded packet has.
Inbound rules do not, because a neighbor could flood with them.

**Tests:** `NftablesIpv6Test.SparesOnlyTheRoutersOwnNeighborDiscovery` and `XdpProgramTest.OutboundRuleSparesTheRoutersNeighborDiscovery`.
