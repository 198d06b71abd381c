# A decision covered one identifier of a merged incident

**How it showed.** Found by an independent tester (a model). Without any fault, half of 40 revoked limits returned
under the identifier of the other replica's duplicate. Approvals were lost likewise.

**Cause.** Decisions name one incident identifier, and the ingress did not know which ones the victim had merged.

**Fix.** A decision covers every identifier of its incident. Orders and limit requests list the merged identifiers,
and the ingress keeps with the lease those that have a decision. A closed incident's approval does not count, so
naming it gains a requester nothing.

**Cost.** Up to 4,096 identifiers per order. Both members must be upgraded.

**Test.** `ApprovalTest.DecisionsCoverMergedIdentifiers`, `ApprovalTest.ClosedIncidentLendsNoApproval`,
`IngressDecisionTest.RevocationOutlastsMergeAndTakeover`.
