# Other incidents' drops opened the gate, or were missing from it

**Found by** an independent tester (a model), after the change of [the gate's load](gate-load.md).

**Symptoms:** Beside a neighbor's limited flood, a new service lost 350 of 400 pps on a link that was under 15% full. The rules of one incident on a source port and
one on a destination port ended every 67 s, although their floods together filled the link.

**Cause:** New rules and renewals had one load. It included every neighbor's drops, and none of an incident whose filter intersects.

**Fix:** A new rule counts only the drops of disjoint incidents of its own destination. A rule in force also counts those of other hosts, and of incidents that overlap it partly.

**Cost:** Of two hosts' floods that fill the link only together, one may stay unlimited while the other's rule leaves room. One flood that matches two partly
overlapping incidents can count twice in renewals, so its rules can stay down to half of the capacity.

**Tests:** `GateLoadTest.NeighborsLimitedFloodIsNoReasonToLimitANewService`, `FloodsOfIntersectingIncidentsStayLimited` and `FloodsOfTwoHostsThatFillTheLinkTogetherKeepTheirRules`.
