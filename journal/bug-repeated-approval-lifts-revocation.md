# A repeated approval lifted a newer revocation

**How it showed.** Found by an independent tester (a model). An approval whose response was lost was repeated after a
revocation, and the limit returned. Approving one lease also reinstalled another that had been approved and then
revoked.

**Cause.** An approval did not say which revocation it lifts. Once a revocation was lifted, older approvals applied
again.

**Fix.** Repeating a request changes nothing. A revocation that follows an approval of the lease is lifted only by a
request with its `revocation_id`. Approvals from before a revocation never apply again.

**Cost.** A client that approves, revokes and approves one lease gets 409 until it passes `revocation_id`. Without it,
the second approval and a repetition are the same bytes.

**Test.** `ApprovalTest.RepetitionLiftsNoNewerRevocation`, `ApprovalTest.LiftingRestoresNoEarlierApproval`.
