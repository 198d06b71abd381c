# A replica that the roster had removed acknowledged changes

**How it showed.** Found by an independent tester (a model). Its requests got 200 and had no effect.

**Cause.** No other node accepts its events or orders, but it never checked its own membership.

**Fix.** Every change to an incident gets 503 there.

**Cost.** None.

**Test.** `AcknowledgedChangeTest.ReplicaThatRosterRemovedAcceptsNoChange`.

**Lease decisions.** A later tester (a model) got 200 there for a revocation, and the rule stayed: the replica counted
its own disk as the one copy that the new roster requires. Decisions now get the same 503
(`RevocationTest.ManagerThatRosterRemovedAcceptsNoDecision`).
