# The ACKs of clients that had just moved to a link were limited

Found by the simulator: L2 in `floods` 840100242.

**Cause.** Completed handshakes raise a link's ceiling for ACKs, but their rate is a mean over several seconds and the count of
ACKs is that of the last one. An ingress member that decides on the order in a query has only one round, which may have no outcomes.

**Fix.** ACKs are also compared with the SYNs of the same samples. An ingress member leaves the decision to the requester if the link's
SYNs may explain them. The requester waits up to 2 s for the outcomes of a link's first SYNs.

**Cost.** An ACK flood of at most twice its link's SYNs, none of which has failed, is limited up to 2 s later.

**Tests.** `LimitDecisionTest.AcksOfNewlyArrivedClientsAreNoFlood`, `IncidentTest.AcksOfClientsThatArriveOnAnIdleLinkAreNotLimited`.
