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

The [queue](#a-queue-behind-the-sockets) has replaced this section's thresholds, and keeps its ranks.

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

On real daemons this missed the target: 60% of the peak at nine times the load for 15 s, and 25% at three times for 62 s, with 15 lapses.

## A queue behind the sockets

The managers logged eight times as many rejections for a passed deadline as for their wait. What they never refused filled them alone. At 25 alerts a second, with the first version of the queue,
one hub manager started 641 closes for holders, 361 count reports, 282 polls and 107 orders with evidence, against 102 first rounds and 18 renewals. A renewal needed a report
and then its own round trip through that backlog.

| Option | Assessment |
|---|---|
| A connection or datagrams for orders | Not built. The orders were the load, so renewals would wait behind them there too |
| An admission level that a hub announces, so that its neighbors refuse for it | Not built. It needs a controller, and a refusal is only a parse and a short reply |
| Neighbors infer that level from their refused requests | Not built. An origin could cause a refusal with a short timeout, and so block the others |
| **A priority queue, served once per loop iteration** | Chosen. An iteration includes all work of the admitted requests, so admission slows down with it and needs no figure for the machine |
| **A renewal with an aged nonce in a lease's last 30 s** | Chosen. It makes reports and polls refusable. The lease still starts no later than the order was signed, so P3 holds |

Three details matter. A manager whose own incidents fill every iteration still gives the queue an eighth of its time, or it would be `busy` for everyone. A queued
delegation gets progress replies, or its sender would hedge it. Without counts, the planner would have withdrawn a limit after 65 s, so a renewal's answer now dates the drops.

`bifrost-bench overload --seed 7 --networks 20 --hubs 2`, one run per row. The lab had 8 CPUs of a host with a load average of 30 to 100, so all of its daemons lacked CPU time,
and only large differences count. Except in the first two rows, the hubs had a nice value of −15, without which they got half of their share.

| Build | `--rates`; `--duration-s`; `--hub-cpu-fraction` | Fully limited incidents/s | Others: listed `busy`; not | Lapses |
|---|---|---|---|---|
| Before | 25; 25; 0.03 | 1.5 | 98; 490 | 0 |
| A queue for queries and broadcast closes, and aged nonces | The same | 1.2 | 382; 214 | 0 |
| The same | The same | 4.8, 5.1 | 387; 119 and 371; 126 | 0 |
| All but renewals are queued, and broadcast closes follow rounds | 25; 40; 0.03 | 6.4 | 561; 182 | 18 preemptions |
| Before | 15; 62; 0.02 | 2.2 | 285; 510 | 10 |
| The final build | The same | 3.3 | 521; 207 | 0 |

Wrong guesses:

- **Broadcast closes are cheap, so they can go first.** Each replica of a victim sends one per alert, served or not, so they would take the hub's time at any overload. They now
  follow the rounds, and a refused one waits in a queue that sends one every 4 s.
- **The 18 early removals were lapses.** A router's 200 rules were full, and newer leases preempted them. The benchmark now allows 2,000.

### What stands in the way

The manual has the [current figures](../docs/performance.md#overload). In the last row above, 136 of the 183 incidents that were closed with five or more limits were from the first 16 s. An admitted first round causes about
twelve further requests at a hub over the next 10 s, so the queue admits too many at first, and few afterward. Both replicas of a victim send each close to each holder, which is about half of
those requests. Of the incidents that did not say `busy`, most listed `timeout`, probably because they were closed during a round: a refusal is reported only once its request has ended.

### The slow alliance

`KnownIssueSlowAllianceMissesDeadlines` runs each daemon for 50 ms in every 2 to 2.7 s. Sampling takes one period. The query then waits for two managers, a probe,
and the three managers of the way back, about half a period each. That is about 9 s of the 10 s on average, if no timeout is ever too short. Admission cannot help, because
no daemon has a backlog. The test still fails.
