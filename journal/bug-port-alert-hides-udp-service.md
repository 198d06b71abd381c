# An alert with a source port left a UDP service's flood unlimited

**Found by** an independent tester (a model), as a regression of [the gate's load](gate-load.md).

**Symptom:** With only `capacity_bps`, small packets at 11 times the peak were `within_budget`, and 73% of the clients' packets went unserved.

**Cause:** `has_udp_service` came from the normal packets within the incident's filter. No client has the flood's source port, so the link alone was the budget.

**Fix:** It ignores the filter's source port and exempt sources. **Cost:** None known.

**Test:** `GateLoadTest.AlertOnASourcePortHidesNoUdpService`.
