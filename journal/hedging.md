# Failover in the delegation tree

**Partly superseded** by [rerouting.md](rerouting.md) (relays no longer repair routes) and [overload.md](overload.md)
(hedges allow for queue delay).

## Problem

A killed manager closes its connections and is bypassed at once. A frozen or partitioned one does not,
and its parent cannot tell it from a healthy relay that waits for a slow member further down.

## Options

1. **Wait for missed heartbeats or the timeout.** Measured below as "without hedging".
2. **Hedge whenever answers are late.** Not built: one slow leaf would make every ancestor hedge.
3. **Hedge when the relay itself is silent.** A relay replies every 100 ms even with nothing new, so
   only the failed node's parent reacts. Chosen.

## Measurements

The delegation service on the simulated network of `tests/unit/trace`: two replicas per member, 20 ms
round trips, answers after 0 to 50 ms, a timeout of 3 s. The failed member is a hub next to the origin.
Each cell gives members without an answer, and the time of the last answer.

| Fault | Hedging | 40 members | 1,000 members | Delegations at 1,000 |
|---|---|---|---|---|
| None | either | 0, 89 ms | 0, 128 ms | 999 |
| Both replicas killed | with | 1, 89 ms | 1, 128 ms | 1,086 |
| The chosen replica has just frozen | without | 9, 89 ms | 202, 127 ms | 798 |
| | with | 0, 331 ms | 0, 378 ms | 1,000 |
| Both frozen, first request | without | 9, 89 ms | 202, 127 ms | 799 |
| | with | 1, 581 ms | 1, 628 ms | 1,090 |
| Both frozen, second request | with | 1, 104 ms | 1, 129 ms | 1,088 |

I expected a frozen member to be reported quickly from the second request on, and my first test
failed. The requests completed after 2.67 s, 1.77 s and 0.13 s. Each neighbor learns of the silence
separately, and the origin's retry goes through one that has not learned it yet. I kept this, because
the other answers stream in long before. Giving up on missed heartbeats alone would be faster, but
would list healthy members on a machine that is short of CPU.

## Limits on retries

Only the origin retries a member that was reported as failed, at most twice. Relays repair only their
own hop. A member that two neighbors failed to reach is no longer used as a relay; otherwise a request
for its customer would visit all of its neighbors in turn. Reported failures raise a route's cost and
do not forbid it, so a relay that invents them cannot prevent the first retry.

## Coalescing replies

Forwarding each answer at once made the busiest of 1,000 members send 201 replies for one query, and
all members 2,549. Holding a partial reply until the next multiple of 4 ms gave 21 and 1,820. The last
answer arrived after 128 ms both ways, because a reply that completes a set is never held.

## What does not work

I confined a 40-network lab to two cores of a machine that other jobs had already saturated, and ran
an incident and 30 traces. Twenty-eight traces took 8 to 14 s and there were 426 `timeout` entries.
The entries were explicit, but the incident missed its deadlines. One cause was in
[pruning.md](pruning.md). I have not repeated that run on two idle cores.
