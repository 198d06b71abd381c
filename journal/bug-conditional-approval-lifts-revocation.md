# A conditional approval at a stale replica lifted a revocation

**How it showed.** Found by an independent tester (a model). `--unless-revoked` at a partitioned replica got 503 or
409, and the rule was installed when the partition ended.

**Cause.** The condition was tested against the local copy. The stored decision had none, and won by its wall time.

**Fix.** A condition must hold where histories meet. The approval's decision time is one more than that of the latest
revocation that the replica knows for the lease, so any other revocation sorts after it. The same holds for an
approval that could not consult the enforcers. A full table evicts by creation time, because such an approval may sort
first.

**Rejected.** A condition field in the decision: a node of 0.4.0 would ignore it, and pass the decision on without it.

**Cost.** An approval first waits for the enforcers' answer, for at most 1.5 s.

**Test.** `ApprovalTest.ApprovalAtStaleReplicaLosesToUnseenRevocation`,
`TableBoundsTest.FullDecisionTableKeepsANewApprovalThatSortsFirst`.
