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

## On real daemons: no gain at first

`bifrost-bench incident --labs 0 --fault-labs 1 --waves 3`, seeds 4101 to 4103, alternating, on 10 cores
beside two other labs: p99 3.11, 1.06 and 1.89 s before, and 4.67, 1.60 and 2.16 s with pings. Those labs
were short of CPU (p50 0.17 to 0.30 s), and the overload allowance then extends the ping's timeout too.
The faults also hit victims' own managers, whose takeover pings do not shorten.

On 32 idle cores, the p99 with failing managers for seeds 4101 to 4103 was 1.57, 0.22 and 0.58 s. The slow
incidents came from one wave in which a whole member and two more replicas were frozen. The next section has the causes.

## Why pings gained nothing

I listed each slow entry with its path and the faults, and logged the terms of every ping timeout.

| Cause | Time to limit | Change |
|---|---|---|
| A resumed manager reported its 6.5 s pause as queue delay, which extends timeouts eightfold. Round trips of 2.2 s were also estimated | 1.4 to 1.6 s | Waits across a pause are excluded, and a round trip is at most twice the latest sample |
| A burst gave queue delays of 30 to 70 ms on a loaded machine | 0.4 to 0.8 s | Under 100 members, the first second of the allowance does not apply to pings |
| A member's replicas timed out in turn, and one that froze after replying was not pinged again | 0.25 to 0.45 s | Both are pinged at once and repeatedly. The table above now has 122 ms for 182, and 156 for 222, at 160 ping messages a round |
| The driver froze before its first round | 1.25 s | The standby pings it until that round has completed |
| It froze before replicating, and the repeated alert waited for it as a duplicate | 1.0 to 1.4 s | The duplicate's replica pings it too |
| The lab waited 500 ms before it tried the second replica, and the FastNetMon script 5 s | 0.55 s | The script and the benchmark wait 100 ms. This changes the benchmark; `--alert-hedge-ms 500` restores it |

Together they took seed 77001 from 1.59 s to 0.20 s. Their separate gains on real daemons were not measured.

## Naming and CPU time

- A first round had handshake samples younger than the mirror delay, so every probe waited up to 50 ms.
- Its summary request queued behind a status query's, which waits for that delay. They now have separate queues. Holding
  the latter at the manager instead delayed the detection of failed probes, and broke three tests.
- A rate poll marked a member with two customer links as partly unobserved, so uploads caused four more rounds per incident.

With the last of these, a lab with faults fell from about 7 to 4.5 cores, in runs of different lengths. I had suspected `reconcile_limits`;
it was not among the top 50 symbols of a flat profile. Sending takes a fifth of a hub's time.

## Hedging, duplicates and hop-by-hop forwarding

`bifrost-bench incident --labs 1 --fault-labs 1` on 32 cores, alternating, with seed 77001 (3 waves), 4101 and 5201 (2 waves).
The duplicate applied only to rounds with a limit request. Forwarding, with its survey, was enabled by lowering the
member threshold in `SurveyingRequester`. Its second run had 149 s of steal time, and the others at most 47 s.

| | Pings (**chosen**) | Two routes and both replicas | Hop by hop, then the survey |
|---|---|---|---|
| Limited, p50 (ms) | 66, 79, 67 | 69, 65, 92 | 78, 87, 69 |
| Slowest (ms) | 108, 100, 105 | 126, 86, 170 | 121, 187, 109 |
| Slowest with failing managers (ms) | 203, 255, 181 | 214, 244, 122 | 604, 331, 136 |
| Named, slowest (ms) | 211, 186, 177 | 246, 177, 363 | 1,129, 1,555, 1,314 |
| Managers' MB per incident | 10.1 to 10.7 | 18.7 to 20.0 | 8.9 to 9.6 |
| Managers' CPU seconds per incident | 0.58 to 0.63 | 0.61 to 0.71 | 0.51 to 0.67 |

The duplicate nearly doubles the bytes for no consistent gain. Forwarding stops at a frozen member.

## Final runs

Seeds 88101 + 10 n with `--waves 10`, and the next seed with faults and `--waves 4`. Cells give 0.4.0 / 0.3.0 in ms.
The host's other tenants took CPU time from the VM; that column covers all labs of a run.

| n | Steal time (s) | p50 | p99 | Named, p99 | Slowest with failing managers |
|---|---|---|---|---|---|
| 0 | 264 / 12 | 70 / 146 | 181 / 195 | 387 / 174 | 259 / 939 |
| 1 | 95 / 6 | 61 / 146 | 110 / 204 | 183 / 175 | 2,122 / 1,377 |
| 2 | 587 / 1 | 196 / 152 | 547 / 195 | 778 / 176 | 262 / 1,213 |
| 3 | 267 / 112 | 92 / 152 | 220 / 418 | 432 / 384 | 2,116 / 1,697 |
| 4 | 26 / 68 | 67 / 157 | 103 / 407 | 185 / 379 | 189 / 2,506 |

Eight of the 395 incidents with failing managers took over 0.3 s. Runs 0 to 2 also played `--fault driver`, `probe` and
`transit` (seeds 88103, 88113, 88123): at worst 309, 236 and 2,581 ms. Earlier runs with under 2 s of steal time
(seeds 61 to 63) gave 248, 222 and 199 ms, without two entries whose own probes were frozen.

The times over 1.5 s are not diagnosed. Steal time makes timers late, and the overload allowance then postpones hedges;
on a saturated machine seed 88112 showed such times behind frozen replicas. A fault in rerouting is not excluded.
Repeat seeds 88112, 88123 and 88132 on a quiet host first; the hedge's log line now gives the allowance.

Against `baseline`, each with its own `bifrost-lab generate --networks 40 --probes 600 --incidents 20 --duration-s 18 --traces 0`,
seeds 88201 to 88203, alternating. Neither limited an innocent link, and both removed 99.4% of the floods.

| | 0.4.0 | `baseline` |
|---|---|---|
| Steal time (s) | 14, 2, 0 | 119, 0, 1 |
| Limited, p50 (ms) | 75, 72, 64 | 874, 221, 225 |
| Slowest (ms) | 119, 107, 85 | 1,170, 290, 305 |
| Named, slowest (ms) | 224, 187, 158 | 830, 248, 275 |
| Legitimate traffic lost | No connection | 8.6 to 8.7% of packets |

## After the last change to the product

`bifrost-bench incident --seed 99301 --labs 1 --fault-labs 1 --waves 3`, alternating, with 60 incidents per run.

| Commit | Steal time | p50 | p99 | p99 with faults | Named, p99 | CPU |
|---|---|---|---|---|---|---|
| `7aa497a` | 1 s | 0.162 | 0.226 | 0.93 | 0.175 | 280 s |
| `20a1f64` | 3 s | 0.070 | 0.111 | 0.171 | 0.206 | 413 s |
| `7aa497a` | 1 s | 0.169 | 0.222 | 1.06 | 0.174 | 298 s |
| `20a1f64` | 1 s | 0.068 | 0.120 | 0.170 | 0.209 | 408 s |
| `7aa497a` | 1 s | 0.164 | 0.213 | 1.22 | 0.176 | 291 s |
| `20a1f64` | 1,022 s | 1.50 | 2.57 | 30 | 10 | 700 s |

The last run missed 32 entries while other tenants took about nine of its cores. No run of `7aa497a` met such contention, so
it is unknown whether that release copes better. None limited an innocent link.
