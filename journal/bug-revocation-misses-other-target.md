# A revocation did not cover the other targets of its incident

**How it showed.** Found by an independent tester (a model). An alert for a host joined a prefix's incident, and limited
a link that the ingress had revoked for that prefix.

**Cause.** Since each destination has its own driver, an order listed only the identifiers that this driver serves.

**Fix.** It lists every record of the incident with an overlapping destination, and the aggregates that cover it.
Listing all would have put 1,024 identifiers in each host's order.

**Test.** `MergeTest.RevocationCoversTargetThatJoinsLater`.

## Until the other target's next order

The same tester's second script still failed. After the host's lease was revoked, the prefix's lease kept awaiting
approval, and an approval with `expected_state=awaiting_approval` limited the revoked host.

**Cause.** A lease kept only the merged identifiers that had a decision when it was ordered, and the earlier of two
leases cannot list the later one. For up to 20 s, the two were different incidents to the ingress.

**Fix.** A lease also keeps 64 identifiers without a decision, those of live leases first. The enforcer applies a
revocation to the incidents that the revoked lease lists, as well as to those that list it. The console always sends
the `revocation_id` that it showed, 0 for none, so a concurrent revocation of another incident gives 409 too.

**Cost.** Up to 64 more identifiers per lease. The interval remains for a prefix that is alerted after more than 64 of
its hosts have leases of their own.

**Test.** `ApprovalTest.RevocationCoversOtherTargetBeforeItsNextOrder`.
