# One requester's decisions evicted another's revocation

**How it showed.** An independent tester (a model) found that the manual promised to store every decision, although
only 20,000 are kept. Revoking all leases adds one per lease, and a requester may hold 10,000.

**Cause.** The oldest decision was evicted, whichever requester it concerned.

**Fix.** The requester with the most decisions loses its oldest. A revocation can still be evicted by thousands of
later decisions on the same requester.

**Cost.** One more pass over a full table per decision.

**Test.** `TableBoundsTest.OneRequestersDecisionsDoNotEvictAnothersRevocation`.
