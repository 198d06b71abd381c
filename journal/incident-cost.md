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

## After the sequential looks

`perf` on all 80 managers of `bifrost-bench cost`: the 3 s after an alert less the 3 s before, as the mean of two incidents with a [first look](sequential-looks.md). The profiler raises
the total from 0.55 to 0.73 s.

| Part | ms | Cause |
|---|---|---|
| The other managers' main threads | 339 | Three rounds. Each asks nearly all 600 probes for a summary, which makes 1,800 of the 2,170 calls to probes |
| The driver's main thread | 212 | About half is an even load, which fits the views for the lab's 71 polls of the API |
| The driver's other threads | 99 | Mostly the JSON of those polls |
| The other managers' other threads | 76 | SQLite, `fdatasync` and the lab's network emulator |

No function of the product has 2%. A quarter of the samples left the number of frames as it was, and the frames are the cost: one round alone takes about the target of 0.12 s, and the polls more.

| Idea | Why it is not built |
|---|---|
| The history's round uses the first round's summaries | Each replica has its own, so it saves about 300 calls. A mirror's backlog that arrived between the two rounds would be missed |
| Skip the history if the links' peaks show no other entry | A busy link's rate table is a sample, so its peak proves no absence |
| Skip the round after the limits | It measures what the rules pass. Postponing it only moves its cost out of the 3 s |

What the slowest incidents of `bifrost-bench incident` wait for is still unknown, because that takes an idle machine.
