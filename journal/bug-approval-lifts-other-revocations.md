# An approval lifted revocations of other addresses and incidents

**How it showed.** Found by two independent testers (models), without a fault and in automatic mode. Approving one
host's lease reinstalled the revoked rule of its /24, or a /24 rule over another revoked host. A revoked rule also
returned when its incident merged with one that had an approved lease.

**Cause.** Any later approval with an overlapping destination, under any merged identifier, lifted every revocation.

**Fix.** Each revocation is judged alone. An approval lifts it only under the same identifier, and only if its
destination has all the addresses that the lease shares with that revocation.

**Cost.** A lease that another target's revocation ended is approved for its filter only. If its signature widens, it
needs another approval, or that of the target that was revoked.

**Test.** `ApprovalTest.ApprovalOfOneHostLiftsNoRevocationOfOtherAddresses`,
`ApprovalTest.MergeWithAnApprovedIncidentLiftsNoRevocation`.
