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
