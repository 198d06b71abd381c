# A revocation on one disk got 200

**How it showed.** Found by an independent tester (a model). With the enforcer's disk full and one manager down, a
revocation got 200. The rule returned when the other manager and the enforcer started.

**Cause.** One manager's copy sufficed once the rule was removed, and the enforcer never repeated a failed write.

**Fix.** Every write quorum must meet every read quorum. A restarted enforcer combines its file with any one manager,
so a decision needs the enforcer's disk or every manager's. The enforcer repeats its write each second.

**Cost.** Such a revocation gets 503, but still takes effect. With three managers and no enforcer, all three must
store it.

**Test.** `RevocationTest.SingleCopyIsNotAcknowledgedAndEnforcerRepeatsItsWrite`.
