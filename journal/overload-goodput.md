# What filled an overloaded hub

## Problem

After the [admission queue](admission.md), a backlog of incidents still did not drain, and goodput fell far below its peak on a slower machine than the manual's. A temporary build logged each delegation
that a manager started or refused, with its class, incident and wait. Sorting that log by hub and by incident showed two causes, which have their own notes:

- [Counts and duplicate closes preceded first rounds](bug-counts-starve-first-rounds.md). They follow each admitted incident, so a hub admitted many at first and then almost none.
- [Refused rounds were repeated at once](bug-refused-rounds-repeat-without-backoff.md), until their incident had lost its priority.

## Steps

One run per cell, with seed 7 and the log, on 8 cores of a shared VM. At `--rates 6`, 01416e2c limited 5.6 incidents a second there.

| Build | `--rates 30 --duration-s 40`: limited per second; others without `busy` | `--rates 25 --duration-s 10 --lifetime-s 65`: never fully limited, of 250 | The same with `--networks 120`; lapses |
|---|---|---|---|
| 01416e2c | 1.6; 62 | 77 | 70; 3 |
| Counts after first rounds, polls back off, a standby's closes yield, busy members are awaited | 4.0; 103 | 6 | 1; 1 |
| Also refusals reported at once, priority kept, no retry at a replica that refused in the last 8 s | 5.6; 13 | | 0; 1 |

Each row has several changes, which were not timed alone.

## Other seeds

Without the log. Each pair of benchmark runs ran at the same time on 8 cores each, and the labs one after the other on 16.

| Case | 01416e2c | 3d4c8eb9's changes on it |
|---|---|---|
| `--rates 15 --duration-s 62`, seeds 101 to 103: limited per second | 1.8, 3.0, 2.7 | 5.4, 7.5, 6.3 |
| The same: others without `busy`; lapses | 86, 85, 56; 0 | 28, 26, 19; 0 |
| The same: p50 of the limited ones, in s | 1.8, 2.4, 2.2 | 2.7, 2.2, 2.3 |
| The burst at 120 members, seed 104: never fully limited; lapses | Not run | 2; **6** |
| 200 networks and 200 alerts in 10 s, for 70 s, seed 771204 (with the log, and before the polls of refused members): never fully limited | 113 | 2 |
| The same, seed 5501: never fully limited; p50 of the others; first rule, p90 | 30; 32 s; 7.3 s | **35**; 20 s; 3.2 s |

The last two rows are `bifrost-lab generate --networks 200 --shared-probes --gated --incidents 200 --round-trip-ms 80 --duration-s 70 --alert-spread-s 10 --failed-manager-fraction 0.02 --flood-pps 2000 --min-flood-pps 1000 --samples-per-s 0`, with `max_rules` 2000.

## Options that were not built

| Option | Assessment |
|---|---|
| Counts in the class of first rounds, ranked at random | They could not starve, but they are twice as many, so they would take two thirds of the time |
| A count publisher that backs off | It ends a subscription after two failures, and the poll that replaces it backs off |
| A limit request in a resumed round | A member accepts it only for samples under 10 s old, and the orders that it would save were a twentieth of a hub's requests |
| Delayed writes under a backlog | Writing took 13% of a hub's time |

## What stands in the way

A hub's profile under overload is flat: starting delegations takes 20%, reading and decrypting 12%, heartbeats 10% and the lab's own delay thread 11%. Renewals grow with the limits in force
and are never refused. With 250 incidents they were a third of what a hub started, so about 750 would fill it.

Where the whole machine is saturated, admission does not decide. With seed 5501 the hubs' managers ran for about 1 s per 20 to 30 s of waiting for a CPU, and the unfinished incidents had only two to five rounds in 55 s.
Most of their missing entries were on the hubs' own links. In both builds, three entries were listed without a share.

[Leases that the victim has not learned of](bug-unreported-lease-under-overload.md) still lapse.
