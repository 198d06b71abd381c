# 1,000 networks on one machine

## Problem

`generate --networks 1000 --probes 5000 --incidents 100` starts 9,000 processes. It should keep every
deadline on 32 cores. With version 0.1.0, 22 cores were busy before the first alert.

## Result: a miss

One idle virtual machine with 32 AMD EPYC cores; seeds 1, 2 and 3; old and new alternating.

| | 0.1.0 | With the changes below |
|---|---|---|
| Start, with 5 s of warm-up (s) | 41, 38, 36 | 27, 29, 29 |
| Busy cores before the floods | 10.9, 12.0, 12.0 | 5.7, 6.0, 6.4 |
| Busy cores with floods, before the alerts | 21.4, 22.4, 22.4 | 8.0, 8.0, 8.5 |
| p99 from alert to limits (s) | Not played to the end | 22.3, 22.0, 28.1 |

Cheaper surveys and a longer round deadline then gave 21.4, 9.9 and 7.1 s, without root. Only seed 3
passed. Seed 2 named two entries 0.4 s after the 10 s deadline, and seed 1 had 813 late entries. All
incidents were limited within 30 s and no other promise was broken. The host's speed varied between
those runs (6.6, 6.2 and 5.6 busy cores before the floods), so seed and host cannot be told apart.

The earlier failure to start did not recur, even on a machine that was busy with other jobs.

## Where the time goes

The profile is flat. The processes have 27 GB of memory between them and run for about 100 µs at a
time, probably always with cold caches. So the counts of messages and wakeups set the cost.

The 7,400 connections between managers carry 30,000 heartbeats a second, and those to probes and
enforcers 8,000. At 100 µs each that is 3.8 cores, the floor for the present failure detection times.
I left those times alone. The routers were furthest from their floor: every path cost three writes per
hop every 20 ms, whatever its rate.

## Changes

Single runs on a shared machine. "Small" is 125 networks, 625 probes and 12 incidents on 4 cores.

| Change | Measured on | Before | After |
|---|---|---|---|
| Routers tick on demand, and sources emit together every 100 ms | Small, routers' cores with floods | 1.23 | 0.45 |
| Every 200 ms (the full size gets 180 ms) | The same | 0.45 | 0.25 |
| Managers' periodic timers share wakeups; probes get heartbeats in groups of 16 | Small, managers' idle wakeups per second | 6,600 | 5,600 |
| `poll` before `accept4`; no scan of all buckets at each seal | Small, probes' idle cores | 0.37 | 0.33 |
| Lab probes sync and report every 4 s | Full size, sync threads' cores | 1.8 | 0.8 to 1.5 |
| No address randomization in dense labs on loopback | Small, managers' idle cores, two pairs | 0.60, 0.45 | 0.47, 0.34 |

Batches carry the same packets. Their interval follows the paths per core, so 20 incidents on 32 cores
keep 20 ms. The sync interval is a setting that only a dense lab raises: it changes when a bucket is
acknowledged, not what the acknowledgment means. My explanation for the last row is that processes with
one layout share branch prediction state; the machine had no counters to confirm it.

Four changes were not timed by themselves:

- Daemons run at nice 5. Under overload a router got the CPU twice a second, which delays packets by
  more than the protocol assumes.
- Incidents of 64 KiB or more are polled once a second. After a failed round an incident lists 999
  unreached members, and the player alone spent 1.75 cores on those lists.
- Certificates are issued on all cores. Provisioning had taken 7 s.
- A router dials its probes only once its enforcer has connected.

## Dropped

| Attempt | Outcome |
|---|---|
| All managers tick at the same instants | Idle managers on the small lab fell from 0.70 to 0.56 cores, but nothing was gained during incidents |
| No glibc fastbins | `malloc_consolidate` is in every profile, yet idle managers took 0.39 cores either way |
| A manager's scheduling weight proportional to its links | Below |

Hub managers waited for a core 85% of the time on a busy machine, so weights looked like the fix. With
36 incidents on the small lab they cut the p99 from 9.2 to 5.1 s. At full size they were worse on every
seed: 30.3, 29.4 and 14.8 s against 21.4, 9.9 and 7.1 s. Without root, raising a hub means lowering all
others. Probes then timed out and hedges grew fivefold or more. A proportional lab predicts CPU time, but not
scheduling.

## A history queue and CPU pinning: still a miss

Two observations on a machine that was busy with other jobs:

- In samples of `/proc/PID/wchan` during the burst, with pinning, 31% and 56% of the routers waited in
  `ext4_buffered_write_iter`. All of them append to `history.jsonl` every second, as do the player's
  threads. With a socket queue and one writer, that wait no longer appeared in the samples.
- Without pinning, the managers of the two largest hubs ran for 0.2 to 0.5 s of 8.5 s and waited for
  a core for 4.6 to 7.4 s. Hubs' managers and routers now have reserved CPUs. Every other network is
  pinned to one CPU, and all run under `SCHED_BATCH`. I did not time these three separately.

Two comparisons, each on an idle virtual machine with 32 cores, without root, alternating. Cells give
the p99 to name the entries and, in parentheses, the violations.

| Comparison | Build | Seed 1 | Seed 2 | Seed 3 | Busy cores, first 4 s of the burst |
|---|---|---|---|---|---|
| First | Queue | 25.3 s (1,045) | 31.1 s (1,092) | 19.7 s (728) | 24 to 29 |
| First | Queue and pinning | 11.5 s (61) | 8.9 s (0) | 10.1 s (7) | 30 to 31 |
| Second | Neither | 34.8 s (1,667) | 8.7 s (0) | 9.5 s (1) | 21 to 28 |
| Second | Queue and pinning | 10.8 s (52) | 21.5 s (242) | 9.9 s (2) | 30 to 31 |

In the 34.8 s run the virtual CPUs waited 485 s for their host, against at most 97 s in the others, so
it is not comparable.

Pinning uses the idle cores, and I kept it on the first comparison. The second shows no gain for the
two changes together. The queue alone may well be a loss: blocked routers and pollers left their CPU
time to the daemons. No comparison has both of those builds.

Pinning has costs. In the second comparison, managers logged 348 to 676 unreachable neighbors, against
30 and 66 in the comparable runs, and 82 to 116 takeovers against 20 and 25. Three of the six pinned runs
had `stored` violations, against one of the six others. The start takes 37 to 46 s.

## Open

- A takeover by a replica that only missed reports adds a driver's work during the burst. Its
  timeout should grow with the measured queue delay.
- A manager infers overload partly from its own late timers. With pinning, its CPU can be idle while a
  neighbor's is saturated, which may explain the added false alarms. Reserved CPUs for hubs with the
  other networks unpinned are untested.
- libsodium, probably Ed25519, was about a sixth of the daemons' samples in one profile of the burst.
- Forty networks with 600 probes on two cores handle 10 incidents but not 20. The traffic alone then
  takes 1.4 cores, and the p99 is 30 s, no better than the 28 s before these changes.
