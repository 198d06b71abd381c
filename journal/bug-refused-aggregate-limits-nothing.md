# A refused aggregate left its hosts without rules

**How it showed.** Found by an independent tester (a model). One protected address in the prefix left 30 flooded hosts
unlimited. A second tester did the same with one revoked host.

**Cause.** The aggregate stopped its hosts' drivers, whatever the member answered.

**Fix.** An aggregate is retired if a policy refuses its prefix, or if it is revoked or awaits approval only because a
part of its prefix was revoked. The member says so in the lease. Smaller aggregates and the hosts take over. A first
version guessed this from the time of the rejection, and missed a wait for approval and a flood that moved to the link later.

**Cost.** One optional field. For a member of release 0.4.0, only a revocation in the driver's first 4 s counts.

**Test.** `MergeTest.HostsOfAggregateThatPolicyRefusesAreLimited`,
`MergeTest.RevokedHostLeavesOtherHostsOfAggregateLimited`, `RevokedHostTest`,
`MergeTest.RevocationOfAggregateItselfDoesNotRetireIt`.
