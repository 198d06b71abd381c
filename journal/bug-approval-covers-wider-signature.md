# An approval of a signature approved the whole vector

**How it showed.** Found by an independent tester (a model). In manual mode, after the approval of SYNs with window
512, a limit on all SYNs was active at once.

**Cause.** The containment test ignored the filter's header pattern.

**Fix.** An approval covers nothing wider than what the operator saw. The decision table uses `includes_filter`, which
compares every condition.

**Cost.** A changed signature needs a new approval.

**Test.** `ApprovalTest.CoversNoWiderPattern`.
