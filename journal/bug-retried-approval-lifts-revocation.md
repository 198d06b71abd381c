# The retry of a failed approval lifted a newer revocation

**How it showed.** Found by an independent tester (a model). An isolated replica answered an approval with 503. The lease
was revoked at the other replica, and the retry there installed the rule.

**Cause.** A request counted as a possible repetition only if the replica knew the first attempt.

**Fix.** A failed attempt leaves no trace, so only the request can tell. Wherever the lease may have awaited approval,
which is in manual mode or after an earlier revocation, a request must say that it lifts a revocation. A lease that
awaited approval only because of a lost disk is not covered.

**Rejected.** Demanding this always would break every script that restores an automatic limit. Demanding it for a lease
that only ended with the revocation of another broke a plain sequence of 0.4.0: revoke the UDP lease, then approve the SYN lease.

**A lease that ended with another.** That exception let a retry install the rule again, as a later tester (a model)
showed. The two requests differ only in the first attempt, which the isolated replica has stored. So the exception now
needs a current history, which has that attempt. While a replica is unreachable, the plain sequence gets 409 too
(`ApprovalTest.RetryOfAFailedApprovalLiftsNoRevocationOfAnotherLease`).

**Cost.** In those cases a plain approval of a revoked lease gets 409, with the `revocation_id` to pass.

**Test.** `ApprovalTest.RetryOfAFailedApprovalLiftsNoNewerRevocation` and
`LeaseThatEndedWithAnotherNeedsNoConditionAndRestoresOnlyItself`.
