# Waits that add up to a missed deadline

## Problem

At 0.2.0, 18 known schedules named or limited an entry late: 79 of their 144 runs at 8 timings. I
expected scheduling faults in most. A trace of every measurement, query and outcome showed that 12 were
no delays at all: a baseline contained the flood or stayed partial (8), or an unprobed entry was not
attributed (4). In the other 6, waits of 1 to 5 s, each reasonable alone, used up the 10 s.

## A frozen probe

A manager waited 1 s for a frozen probe in every round and every measurement, until that probe's
heartbeats were overdue too. In focused seed 5360670 six rounds in a row took 1 s instead of 0.15 s. In
21132042 a measurement met two frozen probes and took 2 s. It gave the vector, and the new driver for that
vector spent another 2 s on the same probes.

| Option | Verdict |
|---|---|
| A short timeout per driver after a full one | Existed for measurements, and was removed. A new driver forgot it, and it did not cover rounds |
| Pass the old driver's state to the new one | Tried for 0.2.0 and [removed](driver-recovery.md#a-late-alert-without-a-vector) |
| Run several rounds at once | Multiplies the load when the cause is overload. Not built |
| Skip a probe after any timeout | A request that arrives just before its deadline would disable a healthy probe. Not built |
| Skip it after a timeout if it has sent nothing for 1 s since a request | **Chosen.** The manager pays one timeout for all incidents. Any response or status ends it, so a probe that is slow but makes progress is awaited |

Failing timings of 8, with this change alone:

| Seed | Before | After |
|---|---|---|
| 21132042 | 6 | 0 |
| 21251525 | 7 | 0 |
| Focused 4141121 | 3 | 0 |
| Focused 3350202 | 1 | 0 |
| Focused 5360670 | 3 | 1 |
| 630568 | 3 | 3 |

In 630568 the first limits came 2.9 s sooner. Both remaining seeds then waited 4 s or more for uploads
to show the rate of an outbound link.

## A member that recovers

In 21251525 a restarted driver could not reach the member whose entries an orphaned rule was hiding. The
victim's rate was normal, so the next round came 5 s later. That interval grows to 30 s at 300 members,
where the 10 s deadline would be missed without any further fault. The simulated alliances are too small
to show this.

| Option | Verdict |
|---|---|
| Keep rounds urgent while a member is unreached | A large alliance always has one, and would run 7.5 times as many rounds. Not built |
| Add such members to the status queries, and start a round when one has recovered | **Chosen.** At most four more answers without samples per query, and none while the alliance is congested |

A member that answers status queries but no rounds would cause a round after each of them, so these
rounds have a token bucket. The seed already passed with the first change, so only unit tests show
this one's effect: the entry is named within 3.5 s of the recovery, and is not without it.

In seed 80175292 that one round did not suffice, and the backoff had grown to 4 s during the outage. A
recovery now restarts it too, unless the alliance is congested.

The request for link samples also blocked all rounds until its answer, for up to 2 s. It now runs beside
them, like the victim's measurement.

## A member that is merely far away

A round was evaluated without its last two members after 1 s. With round trips of 300 ms, a healthy
member answered just after that, and the reentry of its flood was limited for 3.6 s. The evaluation now
also waits for one more hop after the latest answer. That hop is estimated as the latest answer's own
latency, up to 0.5 s.

Focused seeds 1371625 and 1372051 lost the same race for another reason. A member waits 1 s for a probe
that has just failed, so its answer always came one round trip after the driver's 1 s. Shortening the
member's wait would turn slow probes into gaps under load. The driver now adds two hops to its own wait
instead. That is the cost in a first round with a silent member: 0.3 s where answers take 0.15 s.
That estimate first came from the victim's own answer too, which crosses no hop. That explains
seed 80805077 with one of its faults. With two it still fails: a paused probe's late response restarts
the member's wait for a second, dead probe, so the answer takes over 2 s.
