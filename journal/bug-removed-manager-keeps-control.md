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
roster does not fit the socket's buffer. A manager that is not connected to a replica then still does not learn of it,
because no node accepts it afterwards.
