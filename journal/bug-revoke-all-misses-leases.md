# Revoking all leases missed some and reported success

**How it showed.** Found by an independent tester (a model). The command reported `applied` at a replica that had just
been cut off, after an enforcer's restart before its router answered, after a FlowSpec enforcer's restart, and when it
was repeated while a router was stalled. A policy reload missed late restored leases too.

**Cause.** The manager used its cached table and asked no enforcer if that was empty. An enforcer published its table
as whole before it had listed its router.

**Fix.** `applied` and `complete` come from the enforcers. Lists and revocations of all leases send a barrier first,
and an enforcer reports that it is still restoring. Recently revoked leases are inspected too. The revocation includes leases that
the audit log shows as live or as expired in the last 120 s. The enforcer sends its whole table again after restoring,
and the managers check that against the policy.

**Cost.** A lease list waits up to 1.5 s for a stalled enforcer. Two new status fields.

**Test.** `RevocationTest.IsolatedReplicaReportsNeitherCompleteListNorSuccess`, `RevocationTest.RevokeAllCovers*`,
`RevocationTest.RepeatedRevokeAllIsNotAppliedWhileARuleMayRemain`, `ReloadTest.AppliesToLeasesThatAreRestoredLate`.
