# Timeouts that follow response times

## Problem

Rounds and status queries had 3 s, count reports and link samples 2 s, closes 3 s, and a manager waited 1 s for a probe. Only orders backed off, and a round's timeout grew
only if a quarter of its *answers* were late. A late answer was discarded, so one slow member never produced the measurement that would have helped it.

Each hop takes half of its round trip from the deadline. If the whole delay is on the way to the member, the request needs 1.5 round trips to arrive in time. That is why
2.3 s failed under a timeout of 3 s.

## Options

| Option | Assessment |
|---|---|
| Give every request 10 s | Not built. Hedges, the load shedder's waits and a responder's wait for its probes are fractions of the timeout, so they would change in every alliance |
| A backoff in each caller | Not built. There are eight callers, each incident would learn the same thing again, and a close or a first round has no history |
| Members report their neighbors' round trips | Not built. It needs a new field, and misses a slow probe |
| **One table per manager, applied by the delegation service** | Chosen. Every request but a trace gets twice the response time of its slowest target in addition, from 1 s and up to 10 s in all |

The table takes answers as measurements and timeouts as lower bounds. Heartbeats add the round trip to a neighbor, and to the nearest neighbor for all other members, so a slow
victim loses no first round. Below 1 s nothing changes. Evaluations and hedges keep their times; only the deadline moves.

A surveyed round has three serial round trips. Each now gets its own extension, and up to eight slow members get the samples at once.

A probe's allowance is 1.5 times its heartbeat's round trip, or the time of its latest lookup if that is over 1 s. It is 0 while the CPU allowance applies: skipping summaries would add load.

## Wrong guesses

- The first version measured from the request's start, and counted every timeout. A hub that withheld answers then made 600 healthy members look slow, because their hedges took 1.5 s, and
  kept each request open for 9 s. `HubThatWithholdsAnswersAndClaimsOverloadIsBypassedInEveryRequest` failed. An answer is now timed from its own attempt, and the timeout of a neighbor with prompt heartbeats does not count.
- Summaries were first skipped from a round trip of 0.67 s, where they still fit. It is 1 s.

## What remains

- A slow member behind a relay costs one timeout of 3 s before it is known.
- Above a one-way delay of about 6.5 s, 10 s are too few.
- A member that is not a neighbor and never answers keeps the requests to it open for up to 10 s. Their evaluation does not wait.
