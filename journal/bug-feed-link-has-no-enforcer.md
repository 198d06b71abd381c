# The manual's steps for a pcap feed and FlowSpec gave a link that was never limited

**Found by:** an independent tester (a model).

**Symptom:** Every order was refused with "link upstream has no enforcer", and no check had said so.

**Cause:** The manual changed `[dataplane]` after `add-link`, which assigns no nftables enforcer to a link without an interface.
`doctor` warned only if no link at all had one.

**Fix:** The manual has the right order, and `doctor` names each probed edge link that has no enforcer. Assigning the enforcer
regardless was rejected: with nftables, the lease would stay `pending` instead of being refused.

**Cost:** A deliberate `enforcer = ""` gets the warning too.

**Test:** `DoctorTest.ReportsEdgeLinkWithoutAnEnforcer`.
