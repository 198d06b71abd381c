# Hedging when the alliance is short of CPU

## Problem

An alliance with too few cores did not slow down; it stopped answering. To find the cause without
noise I built `SharedCpu` in `tests/unit/trace`: the production delegation service, with all managers
on one simulated CPU. A reply costs a given time and a delegation four times that. Twenty origins on the
lab's tiered graph of 200 members query at once with 3 s, so the ideal is 4,000 answers from 3,980
delegations. At 25 µs a reply that is 0.6 s of work, and the old code lost 42% of the answers.

A slow relay looked like a frozen one. Its parent hedged the whole subtree, each level below did the
same, and the added load made more relays slow. Every open delegation also sent ten empty replies a
second.

## Attempts

The first model delayed messages but ran timers on time, as when the waiting manager is on another
host. Cells give answers / delegations.

| Step | 25 µs | 50 µs | 100 µs |
|---|---|---|---|
| Old | 1,144 / 31,365 | 412 / 18,252 | 100 / 14,060 |
| [Origin routing](rerouting.md); lateness and progress replies per connection | 3,616 / 21,409 | 587 / 12,815 | 147 / 8,515 |
| Plus queue delays in messages (the model now also misses heartbeats) | 4,000 / 4,135 | 2,577 / 10,332 | 229 / 7,251 |
| For comparison, hedging only at half of the timeout | 4,000 / 3,980 | 4,000 / 3,980 | 1,118 / 5,409 |
| For comparison, no hedging | 4,000 / 3,980 | 4,000 / 3,980 | 4,000 / 3,980 |

I had expected the second row to suffice, since a busy relay keeps replying to something. It does not
when it is waiting for the CPU. The retry budgets did not stop it either: each manager has its own,
and one token duplicates a whole subtree.

The third row still failed on a sudden burst. The first hedges came 250 ms after the start, before any
delayed message had arrived. On a shared CPU a manager's own timers are late by then, so their delay
now counts as queue delay. The model delays timers too from here on:

| Cost of a reply | Old | New | Last answer, new |
|---|---|---|---|
| 25 µs | 2,321 / 23,372 | 4,000 / 3,980 | 0.60 s |
| 50 µs | 1,525 / 12,215 | 4,000 / 3,980 | 1.17 s |
| 100 µs | 706 / 6,710 | 4,000 / 3,980 | 2.33 s |
| 150 µs | 474 / 4,929 | 803 / 3,980 | Timeout |

In this model the timers alone give the whole gain. The delays in messages stay for the first model's
case. The last row needs more than 3 s of CPU. The requests share it and all time out, which only the
incident driver can prevent, with fewer concurrent rounds and longer timeouts.

A member could claim overload to prevent hedges around it. Its claim therefore affects only hops to
itself, and a message delay counts as local only when two members' messages show it.

## Real daemons

Forty networks, 600 probes and 5 incidents on two cores of a machine that was busy with other jobs,
alternating old and new. The new build also has the incident driver's changes.

| | Old | New |
|---|---|---|
| Hedge warnings (at most one per manager and second) | 43, 45, 48 | 1, 0, 0 |
| Slowest incident limited after (s) | 5.03, 3.70, 3.54 | 7.78, 1.97, 2.59 |

The times vary too much to show a gain. With 20 incidents both builds missed most deadlines, in one
run each before the driver's changes, and the logs showed two more faults:

- Probes closed their connections to a starved manager after 12 s (127 times in the old run), and it
  then owed each of them a handshake. Only a dialer gains from closing early, so probes and enforcers
  now wait 60 s.
- A starved hub counted as down after half of a timeout, so the incidents behind it never saw its late
  answers. Only traces now give up on a connected neighbor.

Both have unit tests. I did not measure their separate gains.

## Telling a starved peer from a dead one

With 1,000 networks on 32 cores and no fault, version 0.2.0 logged 200 to 436 unreachable neighbors and
70 to 92 takeovers in a run, and sometimes acknowledged an alert with one copy. The queue delay above
protected only delegations. Replication, takeovers and probe calls had fixed timeouts.

The acknowledgment needed no estimate. It skipped a replica that missed heartbeats for 1.2 s, although
its own timeout is 2 s. It now waits for every connected replica. The price is 2 s per change while a
frozen replica is still connected, which lasts about 6 s; limits do not wait for it.

| Option for the other timeouts | Assessment |
|---|---|
| Longer constants | Not built. They slow every failover |
| Any received byte as liveness | Not built. It hides a one-way partition, and a starved process sends nothing either |
| The queue delay | Not built. Only managers that relay requests measure it |
| Timer lateness in the event loop, sent in heartbeats | Chosen |

Two corrections keep the signal at 0 where failover must be fast. A sample is the smaller of two
consecutive delays, so a pause does not count. The thread's own CPU time is subtracted, so a busy hub on
its own host does not count either.

I expected delays of hundreds of milliseconds on a saturated machine. Most drivers saw 10 to 40 ms, and
a few over 400 ms: the scheduler serves a process that only runs timers at once, and starves the one with
a backlog. Hence the large factor of 64, after 32 had left the allowance under 1 s for most of them. It is
an estimate from these labs, not a bound.

| Warnings in a full-size run, seeds 1 to 3 | 0.2.0 | With the allowance and the changes in [density.md](density.md#removing-the-work-that-overload-creates) |
|---|---|---|
| Unreachable neighbor | 200, 436, 241 | 15, 17, 23 |
| Hedge | 155, 126, 119 | 8, 3, 6 |
| Takeover | 70, 92, 75 | 11, 7, 6 |
| Driver stepped down as frozen | 18, 32, 9 | 0, 0, 0 |

The first two are logged at most once per manager and second. In a lab on two cores, the one takeover
that I examined followed an evaluation without most answers, after which a driver calls itself impaired.
A standby now waits out the allowance in that case too.

That was not the cause at full size. Seeds 11 to 13 still had 13, 11 and 9 takeovers (0.2.0: 108, 50 and
75), all for missed heartbeats. Probably the driver falls silent before its standby's timers are late.
Its last heartbeat could announce the round that it is about to start; I did not try that.

Failover is no slower. With managers killed or frozen in 40 networks, the p99 to limit was 1.23, 0.61 and
0.68 s against 1.24, 0.64 and 0.91 s, in alternating runs of 40 incidents.

## Constants in 0.4.0

A hedge only adds load to an alliance that is slow, so failure timeouts grow by eight times the time
that messages wait in queues, and by the *overload allowance*: 64 times the lateness of a daemon's
timers beyond 10 ms, at most 4 s. The allowance also spaces an incident's rounds and delays takeovers.
Hedges are limited to a burst of 256 plus one per ten delegations.

Incidents send one probe at most 5.5 MB of samples in any 5 s. Beyond that, its link is `busy` for the round.
