# Pacing rounds in an overloaded alliance

## Problem

With too little CPU, [1,000 networks](scale.md#32-cores-a-miss) limited none of 100 incidents. Four
things in the driver turned slowness into more load:

- A round that timed out was repeated at once, to every member, with the same timeout.
- Members that had timed out were not waited for, so the next rounds overlapped.
- A driver that missed most answers called itself impaired, and its standby started to drive too.
- Probes that timed out made the victim's rate fall and rise, and each rise restarted the backoff.

## Options

| Option | Assessment |
|---|---|
| Cap the concurrent rounds of a manager | The incidents of a burst have different origins. Not built |
| Back off after any timeout | A frozen member times out too, and would slow every incident. Not built |
| Smaller rounds | Most of a round's cost is one signed answer per member. Not built |
| Back off when answers that do arrive are late | **Chosen.** A dead member gives no late answer, and one slow member is under the threshold of a quarter |

[docs/incidents.md](../docs/incidents.md#a-slow-alliance) has the rules. Resuming a round is sound
because its samples stay in the digests for 60 s and each member's answer is added once. Its rates keep
the first query's time, so they count as older than they are; nonces use the later query's time.

## Measurements

In `OverloadedAllianceCompletesEveryIncident`, 100 drivers share one processor that needs 20 s for one
round of each. The 0.1.0 driver completed no round in 120 s. With pacing, all 100 had one after 31.6 s.

On running daemons, `bifrost-lab generate --incidents 20 --duration-s 60` (40 networks, 600 probes,
240 entries) ran under `taskset` on 2 cores of a machine that had other work. The share of those cores
that the lab got was not controlled, so only the difference from 0.1.0 is larger than the noise. The
last row and 0.1.0's last two runs alternated.

| Build | Named in 20 s | Limited in 10 s | Limited in 45 s | Failed orders |
|---|---|---|---|---|
| 0.1.0 | 83, 52, 47 | 47, 25, 24 | 71, 41, 41 | 536, 440, 344 |
| Pacing of rounds | 152 | 25 | 170 | 662 |
| Also longer order timeouts and origin routing | 117 | 69 | 113 | 13 |
| Also bounded backoff resets | 173 | 112 | 215 | 41 |
| Also waiting for connected relays | 122, 120, 227 | 55, 26, 150 | 150, 103, 235 | 23, 10, 36 |

Pacing rounds alone named entries that it could not limit, because orders kept their 2 s timeout. In
the third row, members behind a starved hub saw no late answers but only unreachable members, and ran
up to 88 rounds on erratic rates. Such a driver now gets three backoff resets, and then one in 30 s.

The alliance now keeps making progress, but it still misses the deadlines at this load. A driver that
gets no answer at all cannot tell overload from a partition, so it keeps the short timeout and its
standby takes over. The 1,000-network case was not repeated here.

Those runs also paused after a slow round that was complete. In seed 1125379 the answers were late
because a partition had just healed, and the pause cost the deadline. A driver now pauses only after it
has lost answers; the lab runs were not repeated.

## The resulting timing

A round sends samples to every member, with a timeout of 3 s. It is evaluated when all answers have
arrived, or earlier without the missing ones, and again within 0.5 s of each later answer. With 100
members or more, the timeout and the 1 s below are 1 s longer. Answers are still accepted for 10 ms per
member, up to 10 s, and the evaluation waits while they keep arriving.

| Missing members | Evaluation |
|---|---|
| Only those that missed the previous round or have no route | After half as long again as the others took |
| At most two, or a tenth | 1 s and two hops after the start, and at least one hop after the latest answer. A hop is the time that this answer took, up to 0.5 s, and 0.5 s until another member has answered |
| Fewer than half | After 1 s without an answer, or as long as the round had taken |

A round is *slow* if a quarter of its responses, and at least two, are `busy` or take over half of the
usual timeout. Members that never respond do not count, so an outage delays no round.

| After a slow round | Value |
|---|---|
| Timeout of queries and orders | Three times the last answer's latency, up to 10 s |
| Next round | Only after this one has ended |
| If members timed out or were busy | A random delay of up to the round's duration follows, doubling each time to at most 4 durations or 20 s. The next query sends the same samples to only those members, if the round is under 30 s old |
| Takeover by another replica for missing answers | None, because it would add load |

The first new round that is not slow restores the usual timeouts. A manager that is short of CPU time
also spaces its rounds and delays takeovers by its [overload allowance](overload.md).

## Lateness that still caused work

Reading the scheduler for every way in which a late answer adds a round gave five. They were removed together, and not timed.

| Cause | Now |
|---|---|
| A late answer to the latest round counted as a recovery, which restarted the backoff and traced the last 55 s again | Only a member that also missed the round before has recovered |
| A new name with any member missing restarted the backoff | Only unexplained flood does |
| A missing member made the first four rounds urgent, to discover its leases. A large alliance always has one | Status queries ask it |
| No poll ran during a round, so one of over 3 s looked like an outage of the victim's probes and queued history rounds. Renewals waited too | Steps go on, and only a rise that no samples cover is queued |
| A standby took over for a missed ping at any time of the first round: 21 to 24 times for 100 alerts at 1,000 networks | From 100 members, only before the query is sent. The next such run had 9 takeovers |

## One retry budget

Each incident backed off alone, so an overload lasted as long as there were incidents. `bifrost-bench overload --seed 7 --rates 15 --duration-s 30`, with each option
switched on alone in one build. One run each on 8 cores of a busy machine, so the order is a hint and the figures are no more.

| A round that follows a slow one with lost answers | Fully limited incidents/s | Limited entries/s | Unlimited and not listed as `busy` |
|---|---|---|---|
| Waits for its incident's backoff | 1.5 | 31 | 47 |
| Also has the priority of a later round, so that every hub sheds it first (dropped) | 0.8 | 28 | 59 |
| **Also takes a token of its manager: two at most, and one more every 5 s** (chosen) | 2.6 | 36 | 17 |

A retry returns its token unless it is slow and loses answers too, so the budget does not slow a recovery. I expected the lower priority to be the better budget, because the hubs
share it among all origins. It probably abandons incidents that are nearly complete. The tokens do little where each manager drives one incident, as with 1,000 alerts at 1,000 networks.
