# A removed manager keeps the enforcer

**Found by:** an independent tester (a model).

**Symptom:** A manager that the roster no longer listed still revoked leases, and took audit records that never reached
the other replica.

**Cause:** Probes and enforcers have no roster and accept any manager of their member, and the manager did not check
that it was listed.

**Fix:** A roster applies to existing connections. A manager that it does not list closes all of its connections and
opens none.

**Cost:** A new manager reaches its probes only once the roster lists it. A compromised manager still needs a new CA.

**Test:** `AuthenticationTest.RemovedManagerDisconnectsFromItsOwnNodes`.

**It never learned of its removal.** A later tester (a model) installed the roster at every other manager. They
disconnected before announcing it, so the removed one kept its enforcer and acknowledged alerts without effect. Its
replicas now stay connected for 5 s, in which it fetches the roster
(`test_removed_manager_fetches_the_roster_from_its_replica`). Pushing the file before the close was rejected: a large
roster does not fit the socket's buffer.

**It was stopped or isolated then.** No manager accepts it afterwards, but its enforcers do. They now relay the roster
exchange between their managers, and the removed one verifies the file as usual
(`test_manager_that_was_stopped_during_its_removal_accepts_no_change`). An unsigned notice was rejected, because an
enforcer's key could then disable every manager. This needs upgraded enforcers. An alert that arrived before the roster still got
201 in 4 of 8 starts, so membership is checked again before the reply (0 of 16;
`ReplicaThatLearnsOfItsRemovalAcknowledgesNoPendingAlert`).

**What remains.** A manager that reaches no node with that roster gets the same messages as in a partition, in which it must
accept alerts (`KnownIssueRemovedManagerWithoutAPathToAReplicaMissesItsRemoval`). Probes do not relay, so this includes a member without an enforcer.
