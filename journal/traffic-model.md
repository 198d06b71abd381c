# The traffic model

## Problem

Lab traffic was one-way and constant, with one TTL and one window. Floods shared only their smallest
entry with clients. Nothing could test handshake labels, signatures or client classes, and a limit
that dropped the clients with the flood looked cheap: 8% of the legitimate packets. With 80% of the
clients on the floods' entries, the same product loses 79% (`bifrost-bench incident --networks 8
--waves 2 --labs 1 --fault-labs 0 --seed 5`, one run, counted in packets).

## One model for the lab and the simulation

The lab's router and the simulation each had their own forwarding loop and counters, and they already
differed: only the lab rewrote the DSCP and the MSS. Adding answers and retransmissions to both would
have doubled that. `Forwarder` now holds one network's senders, links, rules and victims without I/O.
The lab connects forwarders by TCP, and the simulation by function calls.

Clients' timers use the monotonic clock. Scenario time stands still while a lab's daemons start, and
clients must already complete handshakes then, because probes learn from their first seconds.

## The victim's capacity

| Option | Assessment |
|---|---|
| A token bucket | Not built. Paths arrive in different ticks, so the first after a refill would take the tokens |
| A probability from the previous window's count | Chosen, with error diffusion instead of random draws. At 20,000 pps and a capacity of 5,000, the flood had 24 to 25% of its SYNs answered and the clients 22 to 25% |

The first window of a flood underestimates its rate. A cap of 1.1 times the capacity per window still
let 5,500 to 5,700 answers through in that second, so the cap is 1.02.

## Counting connections

Counting a completion when it happens mixes cohorts: one second's completions belong to three seconds'
attempts, and the ratio can exceed 1 when a limit starts. Each connection is instead counted once, at
its 3 s timeout, by its client. The SYN at 3 s therefore never completes in time, as for a real client.

## Links with a full routing table

Drawing from a million destinations does not defeat pruning: 100 packets per bucket occupy 100 of 65,536
slots, where the unscaled link fills them all. Filling them takes tens of thousands of pps per direction, which
15,000 lab probes cannot have. Only the victims' slots are queried, so a dense link also sends one packet
per second to another address in each victim's slot, and to its /16. With 8 networks and 2 incidents,
pruned lookups fell from 60 per second to none, and the probes' lookups rose from 19 to 81. This depends
on the slot hash: a new summary format needs a new `list_slot_collisions()`.

## Schedule length

Most `early` schedules ended before the limit deadline. Drawing longer durations would have moved every
seed's faults, so schedules are generated as before and then extended. Seeds keep their topology and
faults, but not their clients.

| Family | CPU seconds per schedule, before | After |
|---|---|---|
| `default` | 0.24 | 0.64 |
| `early`, `irregular` | 0.05 | 0.17 to 0.19 |
| `varied` | 0.29 | 0.40 |
| The new families except `long` | | 0.09 to 0.19 |
| `long` | | 2.7; a day's history takes 18 s and 200 MB |

These are single runs of 20 and 40 seeds on a loaded machine, with the decision core of 0.3.0. The
profile is flat, with 18% in the allocator, so we did not optimize.
