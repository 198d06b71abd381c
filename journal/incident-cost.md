# What an incident costs the managers

`bifrost-bench cost` measures it, and [performance.md](../docs/performance.md#cost-of-an-incident) has the figures.

## Where the time goes

Main threads of 300 managers during 10 incidents at 150 networks, from `perf` with call graphs on a busy machine. About 40% of it is idle load.

| Part, inclusive | Share |
|---|---|
| Timers and what they run | 28% |
| `epoll`, with the context switches | 19% |
| TLS records | 16% |
| Handling the messages themselves | 14% |
| Answering the lab's polls of the API | 6% |
| Signature checks | 2% |

No function of the product has 1% by itself. A heartbeat, which carries 40 bytes, cost 180 µs at its two ends, with the lab's delay. So the cost is the number of
wakeups, each with cold caches. An incident caused about 1,400 socket writes, of which its 66 delegations and their answers were a tenth.

## Changes

| Change | Effect |
|---|---|
| From 100 members, heartbeats between members every 2 s and not 0.5 s | A quarter of those heartbeats. A frozen neighbor is noticed after 2.7 s and not 1.2 s, unless a request finds it first |
| A heartbeat's delivery is checked at the next tick, without a timer | One wakeup less at each end. Not timed alone |
| No pings for first rounds in a burst | Each forwarded query pinged both replicas, repeatedly. Failover then takes a round trip plus 200 ms. Not timed alone |
| Shortest paths are kept until a hop fails; a hub lists its unavailable neighbors every 50 ms | No search of the graph per order, and no scan of the neighbors per answer. Not timed alone |
| [Unsigned surveys](survey.md#surveys-without-signatures), [merged summaries and shared lookups](pruning.md#merged-summaries-and-shared-lookups) | See there |

## TCP's slow start

A first query of 65 kB took three round trips per hop on a quiet connection. A smaller query would need a second trip for the small entries, and
keeping the window open takes constant traffic. The sender now repeats such a write once in datagrams, if the kernel has left part of it unsent.
With `bifrost-bench congestion --networks 12 --incidents 3`, the slowest limit took 0.13 s in one run; 40 networks had taken 0.38 to 0.58 s.

My first version only switched the stall path on, which starts with three copies of each segment and paces them.

On a lossless loopback, 3,000 "stalls" per run had started datagrams. The stall timeout counted from the write, while the lab still held the bytes, and left
no time for a delayed acknowledgment. It now counts from when the kernel had them in flight. Hosts with a third of steal time still report stalls.

## What stands in the way

With one process per link, a first round at 40 networks needs a summary from each of 600 probes, because P1 covers the newest samples. That is 1,200
frames and as many wakeups, whatever the rest costs. Every member and probe process on the paths needs the whole batch of samples.

The target of a fifth for the first 3 s is [missed](earlier-figures.md#cost-of-an-incident-at-008957a1), and that measurement is above 3ceab89. It includes a reflection's broadcasts, and
more than one round: 330 signature checks are four passes over the 40 members. Forty members get neither forwarding nor surveys, so the changes above hardly apply.

At 1,000 members with 1,000 alerts, one amplifier remains. A member whose summaries are late or have a gap asks for the samples, so a survey's candidates
rose from 92 to over 300 once probes lagged. Such a member should answer with its gaps instead. That is not built.
