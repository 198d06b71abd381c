# An aggregate left a gap in a full rule table

**How it showed.** Found by a developer (a model) while checking that a merge loses no limit. With a full table, the
hosts had no rule between their withdrawal and the aggregate's next order.

**Cause.** The victim made room with one order and used it with another.

**Fix.** An order names up to 32 of the requester's leases whose floods it matches. If it lacks capacity, the enforcer
withdraws as few of them as make room, in the same step, and none if the order still fails or would await approval.

**Cost.** Two optional protocol fields. A member of release 0.4.0 still gets the two steps.

**Test.** `MergeTest.AggregateReplacesHostRulesInFullTableWithoutGap`.
