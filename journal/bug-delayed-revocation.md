# A revocation that waited at a paused replica ended later leases

**How it showed.** Found by an independent tester (a model). `lease revoke --all` timed out at a paused replica and was
repeated at the other. When the first resumed, it revoked the lease of an incident that had started since.

**Cause.** A revocation applied to the state at its processing, however long it had waited in the socket.

**Fix.** A revocation that has waited for over 2 s waits up to 3 s for a current history. It gets status 409 if another
replica has since approved a lease of that requester on the link. `--all` also gets it after any approval or another
`--all`. If the replica learns of no such decision, it carries out the revocation.

It learns decisions from the other replicas and from the enforcers. Still open: a replica that reaches none of them dates the
revocation by its processing (`KnownIssueIsolatedReplicaUndoesLaterApproval`). Refusing there would lose a revocation that
nobody has repeated.

**Cost.** Such a revocation is up to 3 s later if the other replica is down.

**Test.** `DelayedRevocationTest`, `CallQueueTest.DelayedChangeWaitsForCurrentHistoryUntilTimeout`.
