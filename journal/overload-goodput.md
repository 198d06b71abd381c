# What filled an overloaded hub

## Problem

After the [admission queue](admission.md), a backlog of incidents still did not drain, and goodput fell far below its peak on a slower machine than the manual's. A temporary build logged each delegation
that a manager started or refused, with its class, incident and wait. Sorting that log by hub and by incident showed two causes, which have their own notes:

- [Counts and duplicate closes preceded first rounds](bug-counts-starve-first-rounds.md). They follow each admitted incident, so a hub admitted many at first and then almost none.
- [Refused rounds were repeated at once](bug-refused-rounds-repeat-without-backoff.md), until their incident had lost its priority.

## Steps

One run per cell, with seed 7 and the log, on 8 cores of a shared VM. The peak there is about 5.6 incidents a second.

| Build | `--rates 30 --duration-s 40`: limited per second; others without `busy` | `--rates 25 --duration-s 10 --lifetime-s 65`: never fully limited, of 250 | The same with `--networks 120`; lapses |
|---|---|---|---|
| 01416e2c | 1.6; 62 | 77 | 70; 3 |
| Counts after first rounds, polls back off, a standby's closes yield, busy members are awaited | 4.0; 103 | 6 | 1; 1 |
| Also refusals reported at once, priority kept, no retry at a replica that refused in the last 8 s | 5.6; 13 | | 0; 1 |

Each row has several changes, which were not timed alone.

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
