# A requester that understated its roster version could limit a member link

**Found by:** a developer (a model), as the cost of [the fix for joining members](bug-joining-member-ends-limit.md).

**Symptom:** For 7 days or more after a member joined, an order with an older version got a limit on the link to it,
without `allow_fallback`. Release 0.4.0 refused that.

**Cause:** A permission depended on a number that the requester chooses.

**Fix:** Only the host's own roster decides whether a link may get a new lease. The stated version still selects how
an answer describes the link, and lets a lease from before the join be renewed. The promises have no exception for a
joining network any more.

**Regression:** A later tester (a model) restarted a FlowSpec enforcer, and the lost lease was refused as new. A lease that was live in the
last 120 s may now return (`LeaseFromBeforeTheJoinReturnsOnlySoonAfterItsLoss`).

**Cost:** Once the link's member has installed the roster, a victim that has not gets no new limit there without
`allow_fallback`, as in 0.4.0. Its orders equal those of a lying one, so no host can tell them apart. A requester
can keep a lease from before the join by not installing the roster, until the host's operator revokes it.

**Test:** `JoinedMemberTest.UnderstatedRosterVersionGetsNoLimitOnMemberLink`.
