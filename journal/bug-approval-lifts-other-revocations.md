# An approval lifted revocations of other addresses and incidents

**How it showed.** Found by two independent testers (models), without a fault and in automatic mode. Approving one
host's lease reinstalled the revoked rule of its /24, or a /24 rule over another revoked host. A revoked rule also
returned when its incident merged with one that had an approved lease.

**Cause.** Any later approval with an overlapping destination, under any merged identifier, lifted every revocation.

**Fix.** Each revocation is judged alone. An approval lifts it only under the same identifier, and only if its
destination has all the addresses that the lease shares with that revocation.

**Regression.** Another tester (a model) approved a /24 that only a host's revocation had ended, and its later UDP
flood stayed revoked. An approval now keeps the state of its lease. If that was revoked without a revocation under its
own identifier, the approval lifts those of the merged incidents
(`ApprovalTest.ApprovalLiftsTheOtherTargetsRevocationThatEndedTheLease`).

A further tester found the same after `lease revoke --all`, which adds a decision for each target. An approval now lifts
that command's other decisions for its own target (`ApprovalTest.ApprovalAfterRevokeAllCoversEveryVectorOfItsTarget`).

Such an approval also lifted the earlier revocation of a third incident that merged later. It now stores the identifiers
that its lease had, and lifts only their revocations (`ApprovalTest.ApprovalLiftsNoRevocationOfIncidentThatMergesLater`).

**Cost.** If a host and its
prefix were revoked separately, a new filter for the prefix needs both approvals.

**Test.** `ApprovalTest.ApprovalOfOneHostLiftsNoRevocationOfOtherAddresses`,
`ApprovalTest.MergeWithAnApprovedIncidentLiftsNoRevocation`.
