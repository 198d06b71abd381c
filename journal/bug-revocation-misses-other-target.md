# A revocation did not cover the other targets of its incident

**How it showed.** Found by an independent tester (a model). An alert for a host joined a prefix's incident, and limited
a link that the ingress had revoked for that prefix.

**Cause.** Since each destination has its own driver, an order listed only the identifiers that this driver serves.

**Fix.** It lists every record of the incident with an overlapping destination, and the aggregates that cover it.
Listing all would have put 1,024 identifiers in each host's order.

**Test.** `MergeTest.RevocationCoversTargetThatJoinsLater`.
