# A refused aggregate left its hosts without rules

**How it showed.** Found by an independent tester (a model). One protected address in the prefix left 30 flooded hosts
unlimited. A second tester did the same with one revoked host.

**Cause.** The aggregate stopped its hosts' drivers, whatever the member answered.

**Fix.** An aggregate is retired if a policy refuses its prefix, or if a revocation rejects its first orders. Smaller
aggregates and the hosts take over.

**Cost.** The victim cannot see a revocation's destination. It takes one that arrives in the driver's first 4 s for a
host's; a later one leaves the aggregate in place.

**Test.** `MergeTest.HostsOfAggregateThatPolicyRefusesAreLimited`,
`MergeTest.RevokedHostLeavesOtherHostsOfAggregateLimited`.
