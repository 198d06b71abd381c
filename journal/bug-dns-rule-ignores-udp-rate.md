# A DNS flood's rule ignored the tolerated rate of its UDP alert

**How it showed.** Found by an independent tester (a model). A `udp` alert tolerated 600 pps and a `tcp_syn` alert 20. An
alert without a vector then added a `dns_response` rule of 204 pps.

**Cause.** `get_figures` looked up the rate of the rule's exact vector. An incident without a vector limits the DNS
responses and fragments of a UDP flood under their own vectors, so those rules got a share of the sum.

**Fix.** These two vectors share the rate of `udp`, unless they have their own. Packets that a `udp` rule also matches
count once.

**Test.** In `VectorRateTest`: `DnsFloodKeepsRateOfUdpAlertAfterAlertWithoutVector`, `DnsAndOtherUdpFloodsShareRateOfUdpAlert`.
