# Restoring all nodes undid a revocation that the requester reported

**Found by:** an independent tester (a model).

**Symptom:** A single host was restored from a backup that predated a revocation, and the lease was active within 4 s.

**Cause:** An enforcer ignored an order's `revocation_id` once it had every manager's decisions.

**Fix:** An order that names an unknown revocation gets no new rule without an approval.

**Cost:** The same holds if the revocation was evicted by 20,000 later decisions during its incident. An approval in the backup still counts, and
an order that waited for an unreachable replica takes effect when that replica returns, even without the revocation.

**Test:** `RevocationTest.ReportedRevocationThatAllNodesLackRequiresApproval`.
