# A member's aggregate prevents the fallback

**How it shows.** Found by an independent tester (a model). An ingress has room for one rule, and two hosts are flooded
through two of its links. The aggregate is refused on the second link, and no fallback follows.

**Cause.** The hosts' drivers exclude the full member, so they see no refusal. The aggregate's driver sees it, but may order
only at that member.

**Fix.** A host [orders its own rule](bug-host-within-capacity-aggregate-not-limited.md) on a link that the aggregate does
not limit, so its driver sees the refusal.

**Test.** `AggregatedHostsTest.CapacityAggregateAllowsFallback`.
