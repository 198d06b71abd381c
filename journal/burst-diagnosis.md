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

So the lab caused the delay, but **the product kept L2 (a) only for ACKs within 1 s**. Later rounds use outcomes that are 1 s old,
and the [ACK timeout](handshakes.md#the-wait) ignored delays over 900 ms. The generated schedules draw at most 150 ms.

| Option | Result |
|---|---|
| The ACK timeout adapts to delays of up to 4 s | **Chosen.** The columns up to 3 s become 0, and 480 generated schedules show no new failure. But with 2.4% of the clients at 3 s, a new flood is limited 3.6 s after its alert, not 0.8 s. Anyone who completes 1% of a probe's handshakes late could cause that |
| A link within its ceiling is judged only by outcomes that are 4 s old | Would delay only small floods. Not built |

ACKs later than 4 s still cause a limit. Neither the burst nor a sudden rise in delay was run with this change.

## Why the hubs were late

The burst at 1,500 pps ran once more, before that change, with `/proc/PID/schedstat` sampled and the daemons stopped 8 s after
its end. It limited 16 innocent links, 3 of them after the end, all with delayed handshakes through AS64512. 443 incidents were never
fully limited. The traces listed 25 and 357 members as `timeout`, so the earlier shutdowns only changed the reason. P1 held.

| Main thread, from 24 to 34 s | Running | Waiting for a CPU |
|---|---|---|
| AS64512's router | 50% | 50% |
| Each of AS64512's managers | 33% | 60% |
| Each of AS64523's managers | 27% | 63% |

The lab runs a hub's router, managers and all its probes on one host of 8 cores. These two hosts were 14 and 17% idle, and the median
host 59%. Some others lost up to 47% to steal time. A manager's low CPU use in these runs therefore shows no spare capacity.
"Hosts" was not repeated, so the same cause is only inferred there.

## The new code

A wrong pruning or forwarding decision would hide a link without listing its member. True entries in each incident's first result:

| Run | Listed | Missing, with an unreached member on a path | Missing without one |
|---|---|---|---|
| "Hosts", seed 4 | 1,193 | 7 | 0 |
| Burst, 600 pps | 11,907 | 93 | 0 |
| Burst, 1,500 pps, second build | 10,005 | 1,628 | 367 |
| Burst, 1,500 pps, rerun | 10,777 | 1,056 | 167 |

All in the last column have a path through AS64512, whose router broke P1's assumption, so the guess does fit those. In the two runs with 100
networks, all 80 traces were complete, and their 6,062 packets matched on every link of their paths. No run targeted saturated
slots, which can only add lookups.

The unit test of the longer wait first failed: 183 of 3,653 handshakes were incomplete. Its fixture delivered each 250 ms of
packets at one instant, and a delay is recorded as of the previous update, so every delay was 250 ms too short. It passes with
packets every 10 ms. A mirror that delivers in such bursts would have the same effect on its newest handshakes.
