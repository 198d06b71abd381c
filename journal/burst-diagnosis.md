# Innocent limits and unmatched packets in the burst

## Problem

In the [burst](match-forwarding.md#burst) with floods from 1,500 pps, two builds limited 2 and 12 links without a flood. In the bursts
and in one run of "Hosts", the checker also reported that a healthy link "did not match a packet". The guess for both was that the
hub's lab router delayed packets by more than P1's 0.5 s. The other suspects were new: two slots per destination, saturated slots,
the pruner's two request queues and match forwarding.

## Traces: P1 held

The guess was wrong, and so was the reading of the message. It belongs to the violation `unreached`, which the checker raises only
after it has found the link listed as unknown. A silent miss is `P1`, and no checked run has one.

| Trace | Members listed | Cause |
|---|---|---|
| At 24 or 26 s, four bursts | 13 to 40, `timeout` | It used all of its 8 s. In three runs the list includes the hub AS64523, whose managers were seconds behind |
| At 31 or 33 s, four bursts | 176 to 363, `unreachable` | It was still waiting when the scenario ended and the hosts stopped their daemons |
| "Hosts", seed 4 | 65, `unreachable` | The same, after waiting 3 s. AS64523 was passing on expired delegations meanwhile |

In that run of "Hosts" the traced packets took at most 0.3 s, and no router's tick was seen more than 60 ms late.

## Innocent limits: late ACKs

All 14 links have the reason `handshakes_incomplete`, and a path through the largest hub, AS64512. In the seconds before each
rule, the routers' own counts show that no client on that path had its SYN-ACK within 3 s. The victim had answered, so its probe saw
an answer and no timely ACK, as for a forged source.

| Run | AS64512's router ticks, late by up to | Clients without a SYN-ACK in 3 s, through it | Elsewhere | Innocent limits |
|---|---|---|---|---|
| 1,500 pps, first build | 0.41 s | 69% | 22% | 2 |
| 1,500 pps, second build | 0.64 s | 99% | 0.01% | 12 |
| 600 pps | 0.13 s | 0 | 0 | 0 |

The clients are those of links without a flood, from 10 to 20 s. In the first build, AS64514's router was up to 0.72 s late too.
Traced packets took up to 6.3 s.

Delay alone reproduces it. With 100 networks, dense links and 24 incidents on 6 cores, six links got `client_round_trip_ms` 5000.
Exactly those six were limited; without the delay the run passed. Two simulated networks suffice, and they use no survey or
forwarding. Seeds of 5 in which the slow link was limited, beside 200 pps of fast clients and a SYN flood on another link:

| Slow link | 40 ms to 1 s | 1.2 s | 2 s | 3 s | 5 s |
|---|---|---|---|---|---|
| 5 pps | 0 | 0 | 0 | 5 | 5 |
| 20 pps | 0 | 0 | 5 | 5 | 5 |
| 50 pps | 0 | 5 | 5 | 5 | 5 |

So the lab caused the delay, but **the product keeps L2 (a) only for ACKs within 1 s**. Later rounds use outcomes that are 1 s old,
and the [ACK timeout](handshakes.md#the-wait) ignores delays over 900 ms. The generated schedules draw at most 150 ms.

| Option | Result |
|---|---|
| The ACK timeout adapts to delays of up to 4 s | The columns up to 3 s become 0, and 480 generated schedules show no new failure. But with 2.4% of the clients at 3 s, a new flood is limited 3.6 s after its alert, not 0.8 s. Anyone who completes 1% of a probe's handshakes late could cause that. Not adopted |
| A link within its ceiling is judged only by outcomes that are 4 s old | Would delay only small floods. Not built |

## The new code

A wrong pruning or forwarding decision would hide a link without listing its member. True entries in each incident's first result:

| Run | Listed | Missing, with an unreached member on a path | Missing without one |
|---|---|---|---|
| "Hosts", seed 4 | 1,193 | 7 | 0 |
| Burst, 600 pps | 11,907 | 93 | 0 |
| Burst, 1,500 pps, second build | 10,005 | 1,628 | 367 |

All 367 have a path through AS64512, whose router broke P1's assumption, so the guess does fit those. In the two runs with 100
networks, all 80 traces were complete, and their 6,062 packets matched on every link of their paths. No run targeted saturated
slots, which can only add lookups.
