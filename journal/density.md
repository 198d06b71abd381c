# 1,000 networks on one machine

**Partly superseded** by [match-forwarding.md](match-forwarding.md): small networks are no longer pinned to one CPU.

The [last section](#removing-the-work-that-overload-creates) meets the target.

## Problem

`generate --networks 1000 --probes 5000 --incidents 100` starts 9,000 processes. It should keep every
deadline on 32 cores. With version 0.1.0, 22 cores were busy before the first alert.

## First attempt: a miss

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

## Removing the work that overload creates

### The floor

One first round needs 1,000 survey deliveries, each with two signature checks and one signature, and
about 170 lookups. I estimated 15 CPU-seconds of signatures for 100 incidents and 50 in all, or 2 s on
the 24 spare cores. The burst took about 150.

I expected to close that gap with batching. Counters in a lab of 250 networks and 70 incidents on 8
cores showed that most of the work should not have existed:

- Clients repeated slow alerts at the other replica, so 95 incidents were opened, each with a first round.
- 26 takeovers started more rounds.
- 68 of 250 rounds had too few samples for a survey. They went to a random replica of every member, so
  both replicas fetched summaries, at the shortest interval.
- Progress replies, lateness checks and summary requests cost the same per second however slowly the
  burst drained. In a full-size profile, origins spent about a tenth of their time on routes, for hedges
  that overload forbids.

### Changes

One run each unless two are given, on a machine with other jobs, so small differences are noise. Each
row adds to those above it. The scenario is `generate --networks 250 --probes 1250 --incidents 70
--entries 3 --flood-pps 11000 --min-flood-pps 800 --samples-per-s 3500`.

| Change | Named, p50 and p99 (s) | Rounds | Probe calls | Violations |
|---|---|---|---|---|
| None | 7.4, 13.0 | 250 | 108,335 | 48 |
| [Overload allowance](overload.md#telling-a-starved-peer-from-a-dead-one), no driver for a repeated alert, slow heartbeats | 5.0, 16.2 | 231 | 104,529 | 5 |
| Small rounds are surveyed; the lab's delay thread wakes once per segment | 3.0, 8.5 and 3.6, 8.1 | 255, 239 | 84,397, 83,967 | 0 |
| Intervals, probe timeouts and the spacing of rounds grow with the delay | 2.8, 6.3 | 211 | 74,681 | 0 |

I did not separate the changes within a row. The slow heartbeats were dropped afterward (below).

At full size, on an idle virtual machine with 32 AMD EPYC cores of family 25, alternating:

| Seeds 1 to 3 | 0.2.0 | Commit `7a0d7e0` |
|---|---|---|
| Named, p99 (s) | 17.6, 13.7, 9.8 | 6.4, 5.0, 5.8 |
| Limited, p50 (s) | 9.8, 10.0, 7.6 | 5.0, 4.3, 4.7 |
| Limited, p99 (s) | 19.7, 15.5, 9.6 | 6.5, 5.0, 5.6 |
| Violations | 412, 249, 1 | 0, 0, 0 |

Those seeds had guided the work. The same comparison on new ones shows a smaller gain, 1.6 to 3.3 times:

| Seeds 11 to 13 | 0.2.0 | Commit `5e3b4f7` |
|---|---|---|
| Named, p99 (s) | 17.5, 8.2, 9.1 | 6.1, 4.7, 5.5 |
| Limited, p50 (s) | 11.9, 6.3, 7.2 | 4.5, 4.1, 4.3 |
| Limited, p99 (s) | 19.6, 8.1, 9.2 | 6.0, 4.8, 5.6 |
| Violations | 788, 1, 12 | 0, 0, 0 |

Both commits also contain other changes to the incident driver.

Forty networks with 20 incidents on two cores of an idle machine passed three seeds, with the last limit
after 4.1, 3.7 and 6.7 s. One run of 0.2.0 there took 6.0 s and broke only `stored`. So the earlier 30 s
came mostly from the busy machine, where traffic alone takes 1.7 cores and not 0.7 to 1.2.

### A regression that I introduced

The longer summary interval at first applied to traces too. Their origin keeps fewer batches in flight
when latency rises, so throughput fell from 624,000, 699,000 and 688,000 samples/s to 387,000, 547,000
and 356,000. Traces are now exempt from the added waits: 701,000, 750,000 and 683,000 on new seeds,
against 684,000, 717,000 and 730,000.

### Dropped or not built

| Idea | Outcome |
|---|---|
| Heartbeats to neighbors every 2 s | Idle managers of the 250 networks fell from 1.02 to 0.50 cores. But in `SiteOutageTimingTest` the last answer after a cut came at 2.4 s and not 1.3 s, and a cut during a round lost 9 reachable members. Only an overloaded manager now slows its heartbeats |
| A first round that follows the matches | Not built. It ends at an edge link and cannot see an earlier entry behind a non-member, so it would name reentries as ingresses |
| One signature for a batch of answers | Not built. The 100 origins differ, so it saves no check, only the signing. All of libsodium was 11% of the smaller lab's profile |
| A higher priority for managers than for probes, on two cores | 260 missed deadlines against 337, and four times the probe timeouts. The machine was so busy that traffic alone took 1.7 cores |

### Open

- Before the alerts, 8 to 10 cores are still busy. Most of that is the lab's routers and the probes' ingest.
- On a machine whose other jobs left the lab half of its cores, an intermediate build missed nearly every deadline.
- CPU pinning has still not been compared with no pinning on equal terms.
