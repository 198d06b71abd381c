# A second wait for approval repeated the notification id

**How it showed.** Found by an independent tester (a model). After reloads from manual to automatic mode and back, the
rule was removed, and `approval_needed` had its earlier `id`, which receivers discard.

**Cause.** The `id` changed only with a revocation or a new lease.

**Fix.** The enforcer assigns a new `first_grant_id` whenever a live lease starts to await approval, so all replicas
send the same new `id`.

**Cost.** None.

**Test.** `LeaseTableTest.EachWaitForApprovalHasItsOwnGrantId`.
