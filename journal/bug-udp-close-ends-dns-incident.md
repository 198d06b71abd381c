# Closing a `udp` incident ended a `dns_response` incident

**Found by:** a tester (a model), on the daemons.

**Symptom:** The `dns_response` incident got no rule, and closed itself during its flood.

**Cause:** The victim compared vectors by name, and sent the close's filter. The ingress compared packets, so it took the other
incident for a duplicate of the closed one.

**Fix:** Both use `covers_target()`. For earlier releases, the victim omits the filter while an open incident's packets are within
it.

**Tests:** `NestedVectorsTest.UdpCloseDoesNotEndDnsIncident`.
