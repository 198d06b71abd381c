# The gate, the victim's capacity and proposals

## Problem

At production rates tracing was right, but limits were not. A signature for a tenth of a UDP flood exempted the rest while the
link stayed full, a DNS server's clients lost more with limits than without, and a SYN class allowed several times the capacity.
The planner knew rates and ceilings, but not whether the victim suffered. It was also one class of 1,200 lines that read the live
lease controller, so no test called it. It is now a series of pure stages, and `planning_test` runs in 20 ms.

All figures are from `bifrost-bench victims` on a shared host, one run per case, in simulated time unless they name daemons.

## Strict or gated

The gate was to become the default if it limited at most a third as many innocent links with no more legitimate loss.

| Cases | Policy | Innocent links | Entries missed | Legitimate packets lost |
|---|---|---|---|---|
| Seeds 2001 to 2012, real daemons, rates / 20 | strict | 0 of 48 | 0 of 24 | 2.9% |
| | gated | 0 of 48 | 0 of 24 | 2.9% |
| Seeds 1 to 28, rates / 10 | strict | 0 | 0 | 0.6% |
| | gated, with a budget in packets only | 0 | 2 | 3.0% |

A model had predicted a tenfold gain. Most of it went to the [flow labels](flow-labels.md), which both policies have: a threefold
web crowd now gets no limit under either. Zero against zero shows no reduction, so `strict` stays the default. The gate is
for an operator who has set both capacities and wants no limit below them. Without capacities, a crowd above twice the earlier
peak is above its budget too.

Seed 22 caused the gate's loss: large packets filled the link below the ceiling in packets, and 67% of the clients' were lost. With the
ceiling in bits too, none are.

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

- Without a capacity or visible answers, a copying flood beside another flood stays exempt below 8 times the earlier peak (seed 1137).
- One saturated service in a large prefix is below the prefix's ceiling (seed 1147).
- Overlapping `udp` and `fragment` rules need a `udp` rule that excludes fragments. Back ends can match that, but leases are keyed by
  their group's filter, so the groups must have it first.
