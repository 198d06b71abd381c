# Frozen managers and probes in a first round

## Problem

The order travels with the first round, so each failure timeout on its way delays a limit. A frozen
manager cost 250 ms ([hedging.md](hedging.md)), a frozen member 500 ms, and a frozen probe 1 s.

## Options

| Option | Verdict |
|---|---|
| An immediate receipt for each delegation | Not built. 100 kB take several round trips after TCP's idle restart, and earlier versions send no receipt |
| A ping: a heartbeat ahead of a large delegation, or after a small one has had no reply for a round trip plus 25 ms | **Chosen.** Every version answers heartbeats, and probes do too |
| A second copy of the round, to the other replicas and avoiding the first copy's relays | `DelegationLimits::duplicates_first_rounds`, off |

`FirstRoundFailoverTest` freezes each of 39 members in turn, in simulated time with 20 ms round trips.
Cells give the worst time until the last live member has the round.

| | Ping | Second copy, and pings |
|---|---|---|
| Healthy | 30 ms | Not measured |
| The chosen replica is frozen | 90 ms | 60 ms |
| Both replicas are frozen | 182 ms | 222 ms |
| Delegations, and executions | 39, 40 | 78, 79 |

I expected the copy to hide both faults. Most routes share the few hubs, so two trees cannot be disjoint,
and the second is deeper. It gains 30 ms in one case for twice the load, and load is what limits a burst.

## Probes

A probe that has not responded for 20 ms is pinged, and skipped 160 ms later. One that answers pings keeps
its full second. The margin is longer than a manager's because a false verdict makes a gap, not a hedge.
A round is therefore evaluated without its last few members after 200 ms plus two hops, not 1 s plus two
hops. Surveyed rounds keep the long wait.

## On real daemons: no gain shown

`bifrost-bench incident --labs 0 --fault-labs 1 --waves 3`, seeds 4101 to 4103, alternating, on 10 cores
beside two other labs: p99 3.11, 1.06 and 1.89 s before, and 4.67, 1.60 and 2.16 s with pings. Those labs
were short of CPU (p50 0.17 to 0.30 s), and the overload allowance then extends the ping's timeout too.
The faults also hit victims' own managers, whose takeover pings do not shorten.

On 32 idle cores, the p99 with failing managers for seeds 4101 to 4103 was 1.57, 0.22 and 0.58 s. The slow
incidents came from one wave in which a whole member and two more replicas were frozen. The cause was not diagnosed.
