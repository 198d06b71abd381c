# A `udp` override ended the pin or lift of a `dns_response` incident

**Found by:** a tester (a model), on the daemons. A regression of [an earlier fix](bug-udp-rule-ignores-dns-lift.md).

**Symptom:** A `udp` pin of 5,000 pps replaced a `dns_response` pin of 100 on the same link, and `automatic` ended its lift.

**Cause:** Overrides replaced each other by their packets, also across separate incidents.

**Fix:** They replace each other by target again. Of a wider vector's incident only a lift applies, and only on a link without an own override.

**Cost:** A `dns_response` pin still limits a link that is later lifted for `udp`.

**Tests:** `NestedVectorsTest.UdpOverrideReplacesNoOverrideOfDnsIncident`, `UdpPinSetsNoRateOfDnsIncident`.
