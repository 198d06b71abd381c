# A saturated victim was within its budget

Found by a tester (a model) on real daemons. Two vectors of 75% of a link each, two flooded hosts, a busy neighbor or an exempt partner filled a
declared capacity. Every incident said `within_budget`, and the clients lost 30 to 40%. An aggregate with a busy neighbor hid 20 flooded hosts.
Mixed victim 77026 stayed saturated, because its rule left no room for a crowd outside the alert's vector.

**Cause.** The load was the incident's own groups plus the normal rate of its destination, without the exempt sources. The search for an
aggregate's unlimited hosts skipped every undecided link.

**Fix.** The manager samples the whole prefix of a capacity and adds the other incidents' drops; see [the gate's load](gate-load.md). Rules leave
that traffic its part. A link that is undecided only for the aggregate's budget is searched.

**Cost.** One sample request a second per edge probe and prefix. A `capacity_pps` for a prefix is now shared by its hosts.

**Tests.** `GateLoadTest`: `TwoVectorsThatFillTheLinkTogetherStayLimited`, `Neighbors*`, `CopyingFloodsOfTwoHostsShareThePacketRate`,
`ExemptSourcesLoadTheVictim` and `AggregateWithinItsBudgetHidesNoFloodedHost`; `VictimTest.RuleLeavesTheLinkToACrowdOutsideTheIncident`.
