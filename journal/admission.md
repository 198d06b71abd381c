# Admission

## Problem

Under ten times its capacity a manager must keep 80% of its goodput, answer every request, and leave
room for another member's incident. A trace is complete only if all members answer. If each of 40
members independently refused 10% of the batches, 1.5% of the traces would be complete, at nearly the
full cost.

## Decisions

**Shed at the origin.** A window of batches in flight grows additively, and shrinks by a quarter when
a batch takes over 300 ms or any member is busy. An upload is refused before it is parsed while a
window's worth is waiting. The responders' limits then matter only against an origin that ignores
this, or against many origins at once.

**One capacity per priority.** I first sketched one queue with strict priority. The origin labels its
own rounds, so one member could have starved all later rounds. Ranking by origin first lets a trace
that does not fit block an order that does. Separate capacities, of which one origin gets half, have
neither problem. Neither alternative was built.

**Count concurrent cost, not a rate.** A rate limit needs a figure for each machine. A limit on the
work in progress adapts, since a slower machine finishes less.

## Measurements

The overload phase of `bifrost-bench trace` at afd1166, against one manager of 40 networks on an idle
32-core EPYC VM, 4 s per run:

| Capacity, samples/s | Offered | Goodput | Sent = results + busy + errors | Peak memory |
|---|---|---|---|---|
| 349,800 | 3,499,000 | 369,700 | 3,417 = 479 + 2,938 + 0 | 217 MiB |
| 357,200 | 3,573,000 | 356,500 | 3,489 = 478 + 3,011 + 0 | 219 MiB |
| 347,100 | 3,471,000 | 343,800 | 3,390 = 473 + 2,917 + 0 | 235 MiB |

Goodput holds, but the p99 latency of the admitted traces rose to about 5 s, and memory from about
80 MiB. The trace queue holds less than a second of work, so the wait is ahead of it, presumably in
reading hundreds of request bodies at once. Refusing on the headers whenever the trace queue is full
is the next thing to try.

The system test does not saturate a CPU, because capacity would then vary with the tests that run
beside it. A round trip of 200 ms makes the window the bottleneck on any machine.

## Refusing by deadline

The limits above count running work. A manager that is short of CPU time never has much running: its backlog is in its sockets, and it served
every query late. The decision therefore has to be made when a delegation is read, from how long it has waited.

| Option | Assessment |
|---|---|
| A controller that adapts an admitted fraction | Not built. It lags, and needs tuning per machine |
| The same threshold for every query | Not built. Each hub would pass a different random tenth, and a round needs all of its hubs |
| **A threshold between 1/16 and 1/8 of the query's time, by a hash of its incident** | Chosen. The backlog settles where the admitted incidents fill the CPU, and all hubs admit the same ones |

The wait counts only as far as the event loop was busy without interruption. A lossy link or a pause therefore causes no refusal, which would not help.

`HubOverloadTest` has 200 members around one hub on a modelled CPU. At ten times the capacity:

| | Complete queries per second (18 at the capacity) | Queries with a failure other than `busy` | Slowest order |
|---|---|---|---|
| Before | 6.3 | 1,737 of 1,800 | Never answered |
| With refusal | Over 80% of 18 | 0 | 1.2 s |

The first row is from a coarser model, in which sending was free. That model also showed the design's weakness: if most of a query's cost comes
after its admission, the backlog overshoots, and orders still timed out.

Wrong guesses on real daemons:

- **The wait is the delay less half of the round trip.** Heartbeats wait in the same backlog, so this halved it.
- **Only queries with samples are expensive.** Requests for samples went to every member and were never refused.
- **All managers on one CPU are an overloaded alliance.** At ten times its capacity, merely storing the alerts and taking their samples exceeds that
  CPU, and no relay can refuse that. `--shared-cpu` gave 0.53 incidents a second against a peak of 2.9. The only cure would be to refuse a lone
  alert on a slow host, which is the wrong default. The benchmark now slows the hubs.

### What stands in the way

On real daemons the [target is missed](../docs/performance.md#overload): 60% of the peak at nine times the load for 15 s, and 25% at three times for 62 s, with 15 lapses.
Limited entries per second do not fall, so much of the hubs' time goes to incidents that end incomplete. In earlier, shorter runs the hubs still rejected more delegations
for a passed deadline than for their wait, so their backlog reached seconds. Orders, count reports and queries for counts are never refused, and they grow with the
incidents that got a limit. A hub also reads each socket in order, so an order cannot overtake. I expect that a queue per class behind the sockets is needed; it is not built.

### The slow alliance

`KnownIssueSlowAllianceMissesDeadlines` runs each daemon for 50 ms in every 2 to 2.7 s. Sampling takes one period. The query then waits for two managers, a probe,
and the three managers of the way back, about half a period each. That is about 9 s of the 10 s on average, if no timeout is ever too short. Admission cannot help, because
no daemon has a backlog. The test still fails.
