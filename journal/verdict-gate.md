# The gate, the victim's capacity and proposals

## Problem

At production rates tracing was right, but limits were not. A signature for a tenth of a UDP flood exempted the rest while the
link stayed full, a DNS server's clients lost more with limits than without, and a SYN class allowed several times the capacity.
The planner knew rates and ceilings, but not whether the victim suffered. It was also one class of 1,200 lines that read the live
lease controller, so no test called it. It is now a series of pure stages, and `planning_test` runs in 20 ms.

All figures are from `bifrost-bench victims` on a shared host, one run per case, in simulated time unless they name daemons.

## Strict or gated

The gate was to become the default if it limited at most a third as many innocent links with no more legitimate loss, overload included.
A first comparison on 12 seeds, nearly all of them floods, gave 0 of 48 innocent links under both policies and so had no power.

The second used `--mixed`, whose population was fixed before any run: in equal parts a flood, a flood beside a crowd, and under a false alert a
crowd, a new service and normal traffic. The seeds were new, the rates a twentieth, and both policies ran the same build.

| Cases | Policy | Innocent links | Entries missed | Legitimate packets lost | Cases worse than no limits |
|---|---|---|---|---|---|
| Seeds 4001 to 4200 | strict | 287 of 1,015 | 5 of 185 | 5.3% | 42 |
| | gated | 34 | 3 | 2.5% | 6 |
| Seeds 4001 to 4019, real daemons | strict | 36 of 96 | 0 of 18 | 4.6% | 6 |
| | gated | 0 | 0 | 0.7% | 0 |

Without limits the losses were 19.1% and 17.9%. The gate is therefore the default. The population is synthetic, and three fifths of it have no flood,
which favors the gate. Of its 34 innocent links, 30 were five new services that more than doubled a victim's UDP packets.

An earlier budget in packets only missed large packets that filled a link below the ceiling (seed 22, 67% of the clients' packets lost).

## Crowds

A gate on the destination's total limits every link above its ceiling once any flood exceeds the budget, and without capacities it limits a crowd
from twice the peak.

| Change | Case | Before | After |
|---|---|---|---|
| Links get rules by falling growth, until the rest fit | Seed 38, innocent links; clients' loss | 3; 41.7% | 0; 37.9% |
| The growth of all links multiplies a budget from ceilings | Seed 1067, clients' loss | 43.1% | 0% |
| All vectors are held to the same growth | Mixed seed 4111, innocent links | 4 | 0 |
| An ignored surplus beside a signature is limited | Seeds 1147, 3282 and mixed 4175, time saturated | 100% | 0% |

A plain rule helps only the clients of other links, so a rule on every link saves nothing that the overload would not. The price is that a flood on all
links, under 8 times the peak, is only proposed unless a capacity is known. An ingress cannot see other links, so those groups left the order in a query.

A tester (a model) found a rule within the budget after a member's managers had been down. The window then has both the boundary and the entry behind it, and
their counts were added. Only the side that the latest round has now counts. A probe that loses a part of its packets can still give both in one round.

That order also compared a round of 0.2 s with the budget, and one burst on a loaded host got a small flood limited. It now counts whole seconds.

## L2 (c) under the strict policy

For a while, a known capacity ended L2 (c) under both policies. That changed a promise for operators who had not chosen the gate. The strict policy now
only proposes such a rule, with the reason `possible_crowd`, and its victim stays saturated until someone orders it.

## What a budget needs

- One capacity does not replace the ceiling for a signature. With `capacity_pps` alone, large packets would fill the link unnoticed.
- An unknown budget does not restrain a verdict. Otherwise a victim without probes would never get a limit.
- The order in a query has no field for the gate, because a member of revision 1 would ignore it. The victim removes the samples instead.
  A SYN flood within its budget is therefore ordered one round trip later.

## Capacity

| Change | Case | Before | After |
|---|---|---|---|
| Answers to UDP give a capacity | `dns-queries`, clients' loss (66.3% without limits) | 67.6% | 61.5% |
| The share and the verified clients come off the retransmitted class | `copied-syns`, time saturated; connections that fail | 100%; 17.3% | 0%; 13.4% |
| A high rate is lowered for 3%, not 30% | `dns-queries` with capacities, time saturated | 100% | 0% |
| Headroom | `cgnat-random-udp` with capacities, clients' loss | 5.1% | 1.9% |

The count of a service's packets is no count of requests: a QUIC server sends many for one. It is used only where the answered
samples agree with it, and only above the earlier peak, because a victim that ignores a flood answers just its clients.

Later cases showed four more ways to pass too much:

| Cause | Case | Time saturated before; after |
|---|---|---|
| A link's capacity stood in for that of a UDP service | Seed 1120 | 100%; 0%, with 7.8% lost and not 17.5% |
| Verified sources came on top of a SYN capacity | Seed 70 | 69%; 0% |
| Traffic outside the filter rose with the crowd | Seed 1174 | 100%; 36% |
| Rules at their ceilings came on top of the shares | Seed 38, with the change of the crowds | 100%; 0% |

The capacity from answers was wrong three times. A game answers 7 of 10 packets, which passed for saturation (seed 31). An idle victim that ignored an NTP flood
seemed saturated at its crowd's rate, which a tester (a model) found on real daemons. And the maximum of sampled rates rose 9% above the truth, below the 10% that the
test for saturation needed (`dns-queries` at a twentieth of the rates, 85% of the time saturated). A wider tolerance alone left 54%, because that test also needed 2 s
between rounds. The labels of the newest 0.5 s now decide too, which left 0%.

A fixed headroom of 10% was rejected without a run. If all clients are behind the rules and those pass a third, it costs 3 points
against no limits. The headroom therefore follows the part of the clients that has no rule.

The retransmitted class passes twice the answers until the victim saturates, where it passed [eight times](client-harm.md). A repeating
flood that grows in one step now needs several rounds to raise it. That cost was not measured.

## Harm

The first estimate divided the overload's loss among the rules by their drops. Beside a large signature flood it credited a plain
rule with almost nothing and withheld it, and it made a fallback flap. A rule's saving is now the loss that would remain without it alone.
A rule that passes the capacity loses what the overload would, so the comparison needs a margin.

## Idle links

An idle link keeps its rate of a capacity while the others use it too, because its clients need that rate at its next pulse. Doing the
same for `tolerated_pps` made the rates add up to 150% of the operator's figure, so there the idle link keeps a tenth of its share.

## Left

- Without a capacity or visible answers, a copying flood beside one with a signature is only proposed below 8 times the earlier peak (seeds 1137, 3257).
- Without a capacity, a rule passes twice the peak. A victim that could serve more loses clients for nothing (seeds 3031, 3221, 3274).
  Its outbound rate could show that it is not saturated, but a game server or a call sends at its own rate whatever it receives, so that was not built.
- [The gate's load](gate-load.md) has since replaced the sum of the links' peaks, and the rules for one capacity and for an unknown budget.
