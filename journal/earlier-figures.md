# Earlier figures

Those of 0.1.0 to 0.3.0 were measured before limits followed from labelled packets, and before probes kept handshakes, profiles and
ceilings. They are the reference for later runs of the same commands. Current figures are in
[docs/performance.md](../docs/performance.md).

## From alert to limit (0.3.0)

`bifrost-bench incident`, one run on a 32-core AMD EPYC VM. In 505 s it plays six labs
of 40 networks and 600 probes with fresh seeds and a 20 ms round trip between neighbors. Each lab has
ten waves of 20 concurrent floods with Zipf sizes, whose alerts arrive within 1 s. A time runs from
sending the alert to the rule at the router of the last entry that carries 1% or more.

| Measurement | Target | Result |
|---|---|---|
| Limited, p99 of 1,000 incidents | 1 s | 0.272 s (0.216 to 0.340 s by lab) |
| Limited, p50 | 0.18 s: twice the floor plus 0.1 s | 0.156 s (0.150 to 0.173 s by lab) |
| Named, p99, polled every 40 ms | | 0.228 s |
| Limited with failing managers, p99 of one lab | 3 s | **Missed:** 5.90 s (p50 0.364 s) while tests shared the machine; 3.06 s (p50 0.292 s) for the same seed alone |
| Innocent limits; reachable entries missed | 0 | 0; 0 |
| Flood removed | 98% | 99.1% (worst incident 88%) |
| Legitimate packets lost | | 8.4% |
| Propagation floor, p50: one way to the farthest entry | | 0.04 s |
| Protocol floor, p50: a round trip to the farthest member, then the order | | 0.12 s |

In the lab with faults, a replica of four members on the floods' paths is killed or frozen during each
wave's alerts. In every second wave one of them loses both replicas; the 88 entries that this made
unreachable are not counted. `--alert-spread-s 0` sends a wave's alerts at the same instant.

[baseline.md](baseline.md) compares the time to limit with the `baseline` tag.

## Traces (0.1.0)

`bifrost-bench trace --runs 1 --phase-s 4`, run three times on version 0.1.0 with fresh seeds, on an otherwise idle
32-core AMD EPYC VM: 40 networks, 600 probes, 20 ms round trips, and 20 Zipf victims with twelve entries
each. The clients share those cores, use `POST /v1/traces` and check every packet's path; none was
wrong. Packets are traced faster than they are recorded, so some are traced more than once. No daemon
caches by packet.

| Recursion | Packets per upload | Samples/s, median (range) | Worst p99 | Calls per sample | Bytes per sample |
|---|---|---|---|---|---|
| Complete | 4,096 | 653,000 (640,100 to 668,500) | 0.46 s | 0.042 | 1,690 |
| Following matches | 4,096 | 442,500 (442,400 to 445,000) | 0.68 s | 0.038 | 1,548 |
| Following matches (classic) | 1 | 3,505 (3,140 to 3,759) | 0.45 s | 24.6 | 5,995 |
| Complete, coalesced by the manager | 1 | 2,326 (2,287 to 2,420) | 0.48 s | 9.2 | 4,635 |

The first row is 178 to 208 times the classic one in the same run (median 183). Send many packets in
each upload. At this rate the busiest manager uses 0.37 to 0.47 cores and 34 to 40 MiB, and the busiest
probe receives 79 to 87 Mbit/s. Up to 18 uploads per phase got `busy`.

| Load | Range of the three runs |
|---|---|
| 5,000 samples/s in ten uploads a second, Zipf victims | Busiest manager 3.6 to 4.0% of a core; busiest probe 0.6 to 0.7 Mbit/s; p50 0.09 to 0.12 s, p99 0.16 to 0.29 s |
| The same load, all at one manager | 2.6 to 3.2% of a core (target: under 5%); p50 0.24 s, p99 0.34 s, coalescing delay included |
| Capacity of one manager, closed loop | 483,200 to 533,500 samples/s |
| Ten times that capacity, open loop | Goodput 114 to 121% of the closed-loop rate; all other uploads get `busy`; p99 1.3 to 1.7 s; 226 to 228 MiB |

[trace-throughput.md](trace-throughput.md) has the roofline and the profiles, and
[trace-coalescing.md](trace-coalescing.md) covers the coalescing of small uploads.

## Unusual traffic (0.2.0) and lookups (0.1.0)

`bifrost-bench ingest`, Mpps per core on an idle Zen 3 VM, where plain IPv4 reached 89: the median of 3 runs, and their range.

| Probe at 45 Mpps, on the Zen 3 | Mpps | Relative to plain IPv4 |
|---|---|---|
| A flood's first second | 88 (86–89) | 0.99 |
| One packet, repeated | 132 (94–137) | 1.48 |
| A million packets, repeated | 87 (68–89) | 0.98 |
| Counting the flood for an incident | 86 (80–86) | 0.96 |
| Also sampling it, at the victim | 78 (78–79) | 0.88 |
| IPv6 | 72 (68–72) | 0.81 |
| A random mix of IPv4, IPv6, VLAN and MPLS | 60 (60–61) | 0.68 |

These figures require AVX2. Its parser handles Ethernet frames with at most one VLAN tag and one MPLS
label, no IP options or extension headers, and at least 16 upper-layer bytes. Other frames, and
counting with more than four watches, take slower general paths.

`lookup` searches one direction's last 9 s, including a nearly full open bucket. Microseconds per
call, on Zen 5:

| Link rate | 1 sample | 100 samples | 5,000 samples | 5,000 toward a destination that the probe did not see |
|---|---|---|---|---|
| 50,000 pps | 5.4 | 73 | 780 | 0.3 |
| 2 Mpps | 13 | 590 | 3,300 | 0.3 |
| 45 Mpps | 92 | 1,500 | 16,000 | 1.3 |

## Probe process (0.1.0)

`bifrost-bench probe` starts a real probe, confined to four cores, in its most expensive role: it
digests, samples and watches a SYN flood toward its own member, syncs its buckets to disk, and answers
5,000 lookups a second over TLS. A run is lossless if the senders kept their rate, every packet was
recorded and no answer was unknown. Measured on an otherwise idle 32-core AMD EPYC VM over loopback. No
run answered "not seen" for a packet that was sent.

| Input, rate and duration | Runs | Packets lost | Unknown answers | Cores used | Peak memory |
|---|---|---|---|---|---|
| pcap streams, 2 Mpps, 90 s | 1 | 0 | 0 | 0.57 | 390 MiB |
| pcap streams, 30 Mpps, 30 s (`--mpps 30 45 --duration-s 30`) | 1 | 0 | 0 | 2.4 | 2.2 GiB |
| pcap streams, 45 Mpps, 30 s | 1 | 0 | 0 | 2.9 | 3.2 GiB |

In 0.4.0, with `--threads 14 --mpps 8 --duration-s 4`, AF_PACKET took 1.65 to 1.68 cores and pcap streams 1.50 to 1.66,
in four lossless runs each. With AF_PACKET, the kernel fills the rings on the senders' cores, which are not counted.

The 99th percentile of lookup latency was 19 to 20 ms at 30 and 45 Mpps, and 50 to 60 ms with
AF_PACKET up to 8 Mpps. Four cores leave about one core of margin at 45 Mpps. Memory at that rate grows by about
100 MiB a second for 75 s unless `memory_limit_bytes` is set.

## Scale (0.2.0)

AMD EPYC virtual machines with 8 cores, in three sites with round trips of 20, 130 and 150 ms: 15 hosts,
or 72 for 1,000 networks. Hosts differ in speed by up to a factor of 2, and their traffic is tunneled.
Networks are spread over the sites regardless of the topology. All alerts fall within 1 s, and each
victim uploads up to 5,000 samples/s. An incident's time is that of its last reachable entry with 1% or
more of the flood. One run per row; none missed such an entry, had an innocent limit or broke P1 to P5.

| Networks, probes, incidents | Seed | Site cut off | Alert to limits, p50 | p99 | Target |
|---|---|---|---|---|---|
| 40, 600, 20 | 1 | | 0.68 s | 1.02 s | |
| 200, 3,000, 20 | 1 | | 0.97 s | 1.48 s | |
| 1,000, 15,000, 20 | 1 | | 1.12 s | 1.66 s | |
| 1,000, 15,000, 100 | 1 | | 1.84 s | 2.40 s | 3 s |
| The same | 4 | | 1.25 s | 1.79 s | 3 s |
| The same, one flood with 300 entries | 2 | | 1.33 s | 1.90 s | 3 s |
| 1,000, 15,000, 100; 2% of the managers killed or paused | 3 | Its managers, 1 s before the alerts | 1.21 s | 2.25 s | 5 s |
| The same | 6 | Its managers, during the first rounds | 3.02 s | 3.76 s | 5 s |
| The same | 7 | Its hosts, during the first rounds | 2.24 s | 4.03 s | 5 s |

The last three rows cover the 47 to 58 incidents outside the lost site that have a reachable entry, so
their p99 is the maximum. Managers are cut off by the lab's `partition` fault, and hosts by dropping
their packets. The flood with 300 entries had lost 96% of its volume in the sixth second (target: 95%
within 10 s).

| Resource, over the 4.5 s that contain the first rounds | Target | No faults | Site cut off, seed 3 | Seeds 6 and 7 |
|---|---|---|---|---|
| Busiest manager | 2 cores | 0.30 to 0.35 | 0.37 | Up to 0.53 |
| Largest manager, at any time | 1 GiB | 52 to 57 MiB | 53 MiB | Up to 143 MiB |
| Most received by a probe | 10 Mbit/s | 6.1 to 8.1 | 7.8 | 8.0 and 9.4 |

Seed 3 ran at commit `111ef76`. The other runs predate the [budget](../docs/queries.md) that
bounds incidents' samples at 8.8 Mbit/s, and the overload allowance.

```sh
bifrost-lab generate --networks 1000 --probes 15000 --incidents 100 --min-flood-pps 5000 \
  --samples-per-s 500000 --duration-s 25 --round-trip-ms 0 --seed 4
```

[lab.md](../docs/lab.md) has the commands.

## Enforcement (0.1.0)

Measured on a shared 32-core AMD EPYC VM, in at least two runs each, one of them confined to two
cores. The tests print these figures:

```sh
sudo /usr/bin/python3 -m pytest -rP tests/system/test_{lease_expiry,linux_routers,flowspec}.py
```

| Measurement | Bound | Result |
|---|---|---|
| Last renewal to the end of the rule, in 26 combinations of killed and frozen nodes | 120 s | 58.9 to 59.4 s |
| Start of a 4,000 pps flood to an nftables limit, on four Linux routers, detection included | | 1.8 to 2.6 s |
| The victim's rate under that limit of 100 pps | | 99 to 101 pps |
| Killing every daemon to the end of that limit | 120 s | 59 to 60 s |
| Killing the enforcer to BIRD losing its FlowSpec rules | | 0.11 to 0.15 s |
| Freezing it, with a hold time of 9 s | 29 s | 7.7 to 8.5 s |

## Transport and roster (0.1.0)

`taskset -c 29 bifrost-bench rpc`, on one core of a busy 32-core AMD EPYC VM; the range of three
runs. CPU time counts both ends.

| Measurement | CPU time |
|---|---|
| Echoed call of 200 bytes, alone and with 16 in flight | 24 to 30 µs, 2.2 to 3.1 µs |
| Echoed call of 16 kB, alone and with 16 in flight | 42 to 56 µs, 38 to 56 µs |
| New connection | 2.0 to 2.6 ms |
| Idle connection between managers | 154 to 169 µs per second |
| Loading and verifying a roster of 1,000 members | 93 to 102 ms |
## Resources of a member (0.2.0)

| | 40 networks | 200 networks | 1,000 networks | 1,000 networks |
|---|---|---|---|---|
| Probes in the alliance | 600 | 3,000 | 15,000 | 15,000 |
| Incidents that open within 1 s | 20 | 20 | 20 | 100 |
| Mean manager, idle (cores) | 0.007 | 0.006 | 0.004 | 0.005 |
| Busiest manager, idle (cores) | 0.02 | 0.03 | 0.08 | 0.07 |
| Busiest manager, loaded (cores) | 0.10 | 0.09 | 0.15 | 0.30 |
| Largest manager (MiB resident) | 25 | 33 | 51 | 57 |
| Most sent by a manager (Mbit/s) | 36 | 29 | 72 | 211 |
| Most received by a probe (Mbit/s) | 2.7 | 2.0 | 1.4 | 8.1 |

Loaded figures are means over the 4.5 s that contain the first rounds; bursts are higher. One core
and 256 MiB are enough for a manager, also while it traces a capture of 64 MiB. Give a hub two cores and 1 Gbit/s: the largest one above has 109
neighbors and 478 probes. A manager's protocol runs on one thread, and replicas share the requests.
Add up to 1 MiB per probe for the summaries of links with many destinations.

With 100 incidents, 2% of the managers failed and one of three sites cut off, the busiest of 1,000 networks'
managers used 0.37 cores. The largest had 53 MiB, the most sent by one was 238 Mbit/s, and the most received by
a probe was 7.8 Mbit/s. That is one run at commit `111ef76`; the tables are from earlier commits.

## Cost of one incident (0.2.0)

The cost in the whole alliance of a flood with 12 entries, from the alert until its limits are in force:

| | 40 networks | 200 networks | 1,000 networks | 1,000 networks, 100 incidents |
|---|---|---|---|---|
| Delegations between managers | 81 | 304 | 1,200 | 1,156 |
| Signature checks | 141 | 567 | 2,290 | 2,242 |
| Calls to probes | 751 | 1,639 | 5,990 | 1,747 |
| Of those, lookups | 112 | 137 | 182 | 167 |
| Bytes between nodes (MB) | 10.0 | 13.2 | 24.1 | 21.1 |
| Managers' CPU (s) | 0.33 | 0.57 | 1.58 | 1.07 |
| Probes' CPU (s) | 0.15 | 0.27 | 1.56 | 0.39 |
| Afterward, delegations per second | 19 | 10 | 42 | 19 |

Delegations and signature checks grow linearly, by one and two per member. Lookups and bytes follow
the flood's paths, because only those members receive samples. The other probe calls are summaries,
which simultaneous incidents share. That depends on [pruning](../docs/queries.md): lab links carry
a few hundred destinations. Denser links were not measured at 1,000 networks; where most probes
cannot be skipped, expect a burst of 100 incidents to miss the deadlines.

Both tables have one run per column, on AMD EPYC virtual machines with 8 cores (15 hosts, or 72 for
1,000 networks) in three sites, 20, 130 and 150 ms apart. Hosts differ in speed by up to a factor of 2.
The figures are the report's `usage` from 7.5 s to 12 s; the second table subtracts the rates from 5 s
to 7.5 s. Play this scenario on [several hosts](../docs/lab.md):

```sh
bifrost-lab generate --networks 200 --incidents 20 --min-flood-pps 5000 --samples-per-s 100000 \
  --duration-s 25 --round-trip-ms 0 --usage-at-s 0,5,7.5,12,19
```

## Labs (0.1.0 to 0.3.0)

| Process | Threads | Memory budget | Idle CPU |
|---|---|---|---|
| Probe | 2 | 5 MiB plus its digests | 0.6 to 0.8 ms/s |
| Manager | 4 | 12 MiB plus 8 KiB per member | 2 to 3 ms/s |
| Enforcer and router | 2 | 6 MiB | Follows the flows |

The lab refuses a scenario that exceeds the available threads, descriptors or memory. With too
few cores it prints a warning and starts; incidents may then miss their deadlines. The estimate
assumes the AMD EPYC virtual cores of the table below. Each time is from one run.

| Scenario | Cores | Slowest incident limited after |
|---|---|---|
| The demo: 40 networks, 600 probes, 1 incident | 2 | 0.9 to 2.4 s (6 runs) |
| The same with 5 incidents | 2 | 1.2 s |
| The same with 10 incidents | 2 | 3.7 s |
| The same with 20 incidents | 2 | 3.7 to 6.7 s (3 runs, all passed). Deadlines are missed on a busy machine |
| The same with 20 incidents | 8 | 1.4 s |
| 1,000 networks, 5,000 probes, 100 incidents | 32 | p99 of 4.8 to 6.0 s (3 runs, all passed) |
| 1,000 networks, 15,000 probes, 100 incidents | 576, on 72 hosts | See [Scale](#scale-020) |
| GÉANT 2012 (40 networks), 600 probes, 5 incidents | 8 | 0.3 s |
| Cogent (197 networks), 1,000 probes, 5 incidents | 8 | 1.6 s |

The last two topologies are GML files from the Internet Topology Zoo (Knight et al., 2011).

The lab with 5,000 probes starts in 43 to 51 s and uses 27 GiB and 18,000 threads. It keeps 5 to 8
cores busy before the floods and 7 to 10 with them. It needs an otherwise idle machine. Seeds 11 to 13
each kept every promise, with a p99 of 6.1, 4.7 and 5.5 s to name the entries against a deadline of 10 s.
The burst saturates the cores for about 3 s. Each run therefore had 9 to 13 takeovers from healthy
drivers and 24 to 38 warnings about unreachable neighbors.

```sh
bifrost-lab generate --networks 1000 --probes 5000 --incidents 100 --seed 11 > scenario.json
bifrost-lab run scenario.json --directory lab-output
```

## Skipped probes (0.2.0)

`bifrost-bench pruning`, one run. Each direction of a synthetic link has Zipf-distributed hosts, spread
evenly over its own /16s. Cells give the share of random victims without traffic on the link for which
the manager skips the probe. Real victims are more likely than random ones to share a /16 with other traffic.

| Hosts | /16s | Victim is a /32 | /24 | /20 | /16 | Summaries of 10 s |
|---|---|---|---|---|---|---|
| 1,000 | 1,000 | 100% | 98% | 98% | 100% | 23 kB |
| 10,000 | 3,000 | 99% | 91% | 92% | 100% | 116 kB |
| 100,000 | 3,000 | 91% | 92% | 98% | 100% | 41 kB |
| 1,000,000 | 3,000 | 91% | 97% | 100% | 100% | 61 kB |
| 1,000,000 | 15,000 | 54% | 61% | 98% | 100% | 122 kB |
| 1,000,000 | All | 0 | 0 | 0 | None without traffic | 0.3 kB |

## Scale at 0.4.0

1,000 networks, with data on tmpfs. The [hosts](../docs/lab.md#several-hosts) have 8 cores, differ in speed by up to a factor of 2, and are
80 ms apart, with clocks that differ by tens of milliseconds.
Each link draws 200 pps on average from a million destinations, so a real link's [summaries](../docs/capacity.md) are fuller.

| Scenario | Runs | Limited, p50 | Target | Result | Named, p50 |
|---|---|---|---|---|---|
| A: 64 hosts, 100 alerts in 1 s, 2% of managers failed | 3 | 0.30 to 0.51 s | Slowest 1 s | **Missed:** 1.1, 3.3 and 4.2 s; 92 to 99 within 1 s | 4.3 to 6.3 s |
| B: one machine, 100 alerts in 1 s | 2 | 1.5 s | p99 2 s | **Missed:** 2.1 and 2.2 s | 4.2 s |
| C: 64 hosts, 1,000 alerts in 10 s | 1 | 0.56 s | p99 3 s | **Missed:** 8.9 s; 963 within 3 s, 8 never fully | 8.3 s |

None of these limited an innocent link. C missed many deadlines, and traces listed healthy members as unreached in C and in one run
of A. With floods of 1,500 pps, the lab's largest router delayed packets by seconds. C then left most incidents incomplete, and
[limited up to 16 innocent links](burst-diagnosis.md) whose ACKs were late. It has not been repeated since the ACK timeout
became adaptive.

```sh
generate() { bifrost-lab generate --networks 1000 --background-destinations 1000000 "$@"; }
generate --incidents 100 --round-trip-ms 0 --duration-s 25 --min-flood-pps 5000 \
  --samples-per-s 500000 --failed-manager-fraction 0.02 --seed 2  # A; also seeds 3 and 4
generate --incidents 100 --probes 5000 --duration-s 22 --seed 90417  # B
generate --incidents 1000 --round-trip-ms 0 --duration-s 35 --alert-spread-s 10 \
  --flood-pps 5000 --min-flood-pps 600  # C, with max_rules raised to 2000
```

## From alert to limit (0.4.0)

`bifrost-bench incident` plays 40 networks and 600 probes, with 20 ms round trips and waves of 20 floods. A time ends
with the rule at the last reachable entry of 1% or more. Five alternating runs had 1,000 incidents, and 395 with
killed or frozen managers. Ranges are over the runs.

| Measurement | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| Limited, p50 of the median run | 0.075 s | 0.070 s (0.061–0.196) | 0.152 s (0.146–0.157) |
| Limited, p99 of all | 0.14 s | **Missed:** 0.48 s (0.10–0.55) | 0.39 s (0.20–0.42) |
| The same with failing managers | 0.3 s | **Missed:** 1.54 s (0.19–2.12) | 1.85 s (0.94–2.51) |
| Named, p99 of the median run | | **Slower:** 0.39 s (0.18–0.78) | 0.18 s (0.17–0.38) |
| Flood removed | 98% | 99.3–99.5% | 99.1–99.3% |
| Legitimate traffic lost | Under 1% | No connection | 8.2–8.5% of packets |
| Slowest with `--fault driver`; `probe`; `transit`, one run each | 0.3 s | **0.31**; 0.24; **2.58 s** | |
| CPU steal time of a run | | 26–587 s | 1–112 s |

No run limited an innocent link or missed a reachable entry. The two runs of 0.4.0 with under 100 s of steal time had
a p99 of 0.10 and 0.11 s without faults. Of three shorter runs, two on a quiet host met the first three targets, and one
with 1,022 s of steal time missed 32 entries. The [journal](first-round-failover.md#final-runs) has every run.

The method differs between the columns, each time in favor of 0.4.0:

| | 0.4.0 | 0.3.0 |
|---|---|---|
| An unacknowledged alert goes to the second replica after | 0.1 s | 0.5 s, which decided the p99 with failing managers |
| Lost packets | Only those that a rule dropped | Offered less delivered, so also those in flight |
| Legitimate traffic | Clients that retransmit, counted by connection, and present before the probes start | Packets, sent once |

### Cost of the fixes since 0.4.0

Three alternating runs of `bifrost-bench incident --seed 510211 --labs 1 --fault-labs 1 --waves 2` on a machine that ran
nothing else. Ranges are over the runs. No run limited an innocent link or missed an entry.

| Measurement | 0.4.0, with seed 271093 on another day | 3ceab89 | Commit 79175f25 |
|---|---|---|---|
| Limited, p50 | 0.063–0.065 s | 0.070–0.075 s | **Slower:** 0.081–0.088 s |
| Limited, p99 | 0.094–0.100 s | 0.129–0.159 s | **Slower:** 0.159–0.177 s |
| The same with failing managers | 0.178–0.186 s | 0.194–0.229 s | 0.190–0.407 s |
| Named, p50 | 0.134–0.136 s | 0.145–0.149 s | **Slower:** 0.155–0.162 s |
| Named, p99 | 0.174–0.177 s | 0.183–0.193 s | 0.184–0.222 s |

## Cost of an incident at 008957a1

`bifrost-bench cost --seed 7 --first-incidents 3` plays 40 networks and 600 probe processes, with 80 ms round trips and 12 entries per flood. It subtracts
an equal interval with the floods and without incidents. The first 3 s include the lab's polls of the API; the steady state, 16 to 26 s after 20 alerts, does not.
Ranges are over three runs of commit 008957a1, each beside a run of 3ceab89 (`--program`) on 7 and 8 cores. One of the three floods is a reflection, whose rounds then
went to every member.

| Per incident | Target | Commit 008957a1 | 3ceab89 |
|---|---|---|---|
| First 3 s: managers' CPU time | A fifth | **Missed:** 0.75–0.83 s | 0.63–0.68 s |
| Bytes; frames | A fifth of the bytes | **Missed:** 16.9–17.3 MB; 7,470–7,690 | 19.2–19.9 MB; 4,140–4,410 |
| Managers' fsyncs | A fifth | 41–43 | 239–242 |
| Steady state: managers' CPU time | 2 ms/s | **Missed:** 6.9–7.3 ms/s | 32–35 ms/s |
| Bytes; frames | | 14–16 kB/s; 41–45/s | 189–191 kB/s; 309–328/s |

The benchmark understates the probes' CPU time, because a limit also spares them the flood.

The steady window of 10 s was shorter than the audit interval of 30 s. A window of 30 s, with another seed at 582e8497, gave 45 to 46 kB/s, while 3ceab89 sent about the same in both.

## Capture on a loaded host

`bifrost-bench capture` on a heavily loaded Zen 5, in ns per packet: medians of three runs, with the totals' range.

| Receiver | 1 queue: kernel + process | Total | 4 queues: kernel + process | Total |
|---|---|---|---|---|
| `af_packet` | 861 + 352 | 1,212 (797–1,244) | 1,143 + 283 | 1,426 (1,021–1,800) |
| **`xdp`** with `discard_frames` | 47 + 201 | **252** (201–266) | 24 + 173 | **187** (186–205) |
| `xdp` without it | 507 + 248 | 754 (669–780) | 565 + 233 | 797 (624–1,260) |
| AF_XDP in copy mode, parsing only | 500 + 134 | 634 (524–669) | 595 + 140 | 735 (496–814) |
| tcpdump to `/dev/null` | 557 + 96 | 653 (637–661) | 1,836 + 90 | 1,926 (1,779–1,988) |
| A bare `XDP_DROP`, above no receiver | 197 | 197 (192–214) | 253 | 253 (210–304) |
| Roofline: the probe on frames in its cache | | 19 | | 19 |

Four queues cost `af_packet` 1.18 times one (target 1.4). `xdp` costs 0.21 and 0.13 of `af_packet` (target 0.25). It **misses** that without `discard_frames` (0.6), or if veth's
own cost of XDP is added (0.37 and 0.31). Up to 0.8% of the frames were missing in the runs without `discard_frames`, for an unknown cause, and none in the others. A veth carries about 0.5 Mpps per queue, so the process's
column is mostly fixed costs.

## Before the measurements of 0.5.0

The manual's sections until they were measured again on 891aaa60 and 14f7f923.

### From alert to limit

`bifrost-bench incident --seed 730117 --labs 1 --fault-labs 1 --waves 2` plays 40 networks and 600 probes, with 20 ms round trips and waves of 20 floods. A time ends
with the rule at the last reachable entry of 1% or more. A run has 40 incidents without faults and 40 with killed or frozen managers, so its p99 is its slowest
incident. Ranges are over three alternating runs on a machine that ran nothing else, with 8 to 90 s of CPU steal time.

| Measurement | Target | Commit 582e8497 | 3ceab89 |
|---|---|---|---|
| Limited, p50; the propagation floor is 0.04 s | 0.075 s | **Missed:** 0.080–0.082 s | 0.077–0.082 s |
| Limited, p99 | 0.14 s | **Missed:** 0.17–0.19 s | 0.17–0.25 s |
| The same with failing managers | 0.3 s | 0.28, **0.32 and 0.33 s** | 0.40–0.78 s |
| Named, p50 | | 0.150–0.159 s | 0.152–0.160 s |
| Named, p99 | | 0.19–0.22 s | 0.21–0.40 s |
| Flood removed: mean; worst incident | 98% | 99.3–99.5%; **97.4**–99.2% | 99.5%; 99.1–99.2% |
| Legitimate connections lost | Under 1% | None | None |

No run limited an innocent link or missed a reachable entry. One run of 3ceab89 listed an innocent link.

Release 0.4.0 was [faster](earlier-figures.md#cost-of-the-fixes-since-040) with another seed on another day: a p50 of 0.063 to 0.065 s, and a p99 of 0.10 s.
On a [shared host](earlier-figures.md#from-alert-to-limit-040), its p99 reached 0.55 s, or 2.1 s with failing managers, and a run with 1,022 s of steal time missed 32 entries.
With `--fault driver`, `probe` and `transit`, its slowest incidents took **0.31**, 0.24 and **2.58 s** (target 0.3 s, one run each).

### Congested links and slow parts

`sudo bifrost-bench congestion --incidents 12` plays floods of four entries, 2 s apart, with 40 ms round trips. The victim reaches all other members
through one hub. A time is that of a run's slowest entry, and a range is over three runs that alternated with 3ceab89 (`--program`) on an otherwise idle machine.
The first four cases have 40 networks (commit 79175f25), and the others 20, five cases at once (5430baf6). No run had a lapse or an innocent limit.

| Case | Target | Named | Limited | 3ceab89: named | 3ceab89: limited |
|---|---|---|---|---|---|
| No loss | | 0.43–0.69 s | 0.38–0.58 s | 0.46–0.63 s | 0.37–0.56 s |
| 50% loss toward the victim | 1 s | 0.47, 0.48 and **5.2 s** | 0.34, 0.35 and **5.4 s** | 1–6 incidents never | 0.39–3.2 s |
| 90% | 5 s | 0.52–1.3 s | 0.34–0.87 s | Never | 6–12 never |
| 50% toward the hub | 1 s | 0.44–0.60 s | 0.29–0.37 s | 2–10 never | 11 s, or 3–10 never |
| 90% and a queue of 200 ms | | 1.0–1.2 s | 0.33–0.36 s | Never | 7–9 never |
| 90%, and the victim's managers restart | | 0.44–0.54 s | 0.32–0.34 s | Never | Never |
| Path MTU of 1,400 bytes without ICMP | | 0.64–0.67 s | 0.56–0.58 s | Never | Never |
| A firewall forgets the connections | | 0.39–0.50 s | 0.33–0.36 s | 5.0 s | 5.0 s |
| 10 Mbit/s | | 0.44–0.67 s | 0.38–0.56 s | 0.43–0.63 s | 0.37–0.56 s |
| 300 ms round trips | | 2.4–2.5 s | 2.0 s | 2.0–2.4 s | 1.6–2.0 s |
| One of two hubs is down for 8 s | | 0.60–0.64 s | 0.55 s | 0.62–0.63 s | 0.55 s |
| 30% of the members are down for 8 s, which their entries' times include | | 8.0 s | 7.9–8.1 s | 8.0–8.1 s | 7.9–8.0 s |
| Every `fsync` takes 500 ms; the name arrives with the alert's response | | 2.5 s | 0.55–0.56 s | 6.9 s | 0.37–0.40 s |
| 150 alerts in 1 s, and routers that change 250 rules/s | | 4.3–5.3 s | 3.7–4.6 s | 3.9–5.1 s | 3.5–4.5 s |

The run that **missed** at 50% had 451 s of CPU steal time, and the other two under 13 s. A run's first incident is usually its slowest, because TCP's window is
still small: without loss the median limit takes 0.12 s. With six networks, no lease lapsed in 10 minutes at 90% or 100% loss, and a dead victim's leases ended
after 58 s (one run each). An independently written checker gave the same times within 21 ms for six cases; on its busy host, the members' outage took 11.3 s.

In an hour with 1,800 incidents at six networks (commit 132c1558, one run on a shared host; `--incidents 1800 --usage` plays the same), all 7,200 entries were limited
within 1.1 s, and no rule or descriptor remained. The target of no growth is **missed**, because closed incidents are [kept](../docs/disk-formats.md) up to a count.
From minute 10 to 60, the victim's managers grew from 45 to 59 MiB, its enforcer from 22 to 30 MiB, and its probes from 161 to 176 MiB. With 16,000
stored closes, an incident costs an enforcer 3.3 ms of CPU time from its grant to its close (three runs of 20 incidents).

### Cost of an incident

`bifrost-bench cost --seed 730119 --first-incidents 2 --steady-window-s 30` plays 40 networks and 600 probe processes, with 80 ms round trips and 12 entries per flood. It subtracts
an equal interval with the floods and without incidents. The first 3 s include the lab's polls of the API. The steady state, 16 to 46 s after 20 alerts, does not, and has
one [audit](../docs/incidents.md#steady-incidents) per incident. Ranges are over three runs that alternated with 3ceab89 (`--program`) on a machine that ran nothing else.

| Per incident | Target | Commit 582e8497 | 3ceab89 |
|---|---|---|---|
| First 3 s: managers' CPU time | A fifth | **Missed:** 0.66–0.70 s | 0.60–0.62 s |
| Probes' CPU time | | 0.49–0.60 s | 0.49–0.52 s |
| Enforcers' CPU time | | **Slower:** 34–39 ms | 15–20 ms |
| Bytes; frames | A fifth of the bytes | **Missed:** 18.5–18.6 MB; 5,080–5,140 | 19.9–20.5 MB; 3,880–4,110 |
| Managers' fsyncs | A fifth | 41–44 | 230–255 |
| Steady state: managers' CPU time | 2 ms/s | **Missed:** 9.6–10.6 ms/s | 33–35 ms/s |
| Bytes; frames | | 45–46 kB/s; 67–69/s | 194–196 kB/s; 335–344/s |

The benchmark understates the probes' CPU time, because a limit also spares them the flood. A window under 30 s, like the default of 10 s, can omit the audit and
[understate](earlier-figures.md#cost-of-an-incident-at-008957a1) the steady state.

### Overload

`bifrost-bench overload --seed 7` gives each manager of the 4 largest of 40 members 5% of a core. Each incident has 6 entries and closes after 10 s, and
5 further ones last throughout. One run each, at commit 008957a1 on 8 cores. No innocent link was limited.

| `--rates` (alerts/s); `--duration-s` | Fully limited incidents/s | Limited entries/s | Others: listed `busy`; not | Lapses |
|---|---|---|---|---|
| 3; 20 | 3.0 | 18 | 0; 0 | 0 |
| 6; 20 | 4.65 | 32 | 18; 9 | 0 |
| 40; 15 | 2.8 | 63 | 171; 387 | 0 |
| 15; 62 | 1.2 | 32 | 333; 524 | 15 |

The targets of 80% of the peak, `busy` for the rest and no lapse are **missed**. The [journal](admission.md#a-queue-behind-the-sockets) has the causes.

### Clients on a flooded link

`sudo bifrost-bench clients` runs two members on Linux routers in network namespaces. A flood of 20,000 pps shares a
link with kernel TCP clients (200 connections/s, half from new networks), which succeed if they have a response within 3 s.
The victim serves 5,000 SYNs/s, and 54 to 61% succeed without limits. FlowSpec and socket rules go to a test router, a *basic*
socket router having no optional feature. Ranges are over IPv4, IPv6 and the kinds of sources, in one run on a shared machine:

| Flood | Back ends | Clients with limits | Flood removed | Target |
|---|---|---|---|---|
| Fixed fingerprint | All | 100% | 99.4–99.5% | 95%, 95% |
| Copies of the clients' SYNs | nftables, XDP, socket | 100% | 99.5% | 95%, 95% |
| | FlowSpec: internal; random; clients' prefixes | 100%; 75–77%; 57–60% | 99.5%; 71–76%; 76% | No worse |
| | Basic socket | 56–59% | 76% | No worse |
| Copies from clients' addresses, each sent twice; steady or growing | nftables, XDP, socket | 59–75% | 69–82% | No worse |
| | FlowSpec, basic socket | 54–71% | 68–76% | No worse |

The cells with copied SYNs and a finite victim were repeated after other jobs had disturbed the first run.
"No worse" allows two points over all clients, about one standard error. One FlowSpec cell lost 2.3; in phases of 60 s, the six
closest cells changed by −1.8 to +1.5. With SYN cookies all clients succeeded, and a flood that no rule can separate passes.

With `--captures`, every back end removed 97.4 to 99.5% of five floods from L.F. Haaijer's DDoS Packet Capture Collection (2022),
and under 0.1% of the ordinary packets. The DNS flood has two **misses**: a basic socket router drops 35 to 52% of the ordinary DNS
packets, and if the alert comes after 14 s instead of 8 s, only 96.7 to 96.8% is removed (target 97%).

### Built-in detector

`sudo bifrost-bench clients --detector-threshold-pps N` times the flood's first packet to the first rule (target 0.5 s), with
no delay between the members. Nine floods on a shared machine took 0.24 to 0.41 s at ten times the threshold. The target
is **missed** nearer to it: 0.34 to 0.56 s at four times, and 0.58 to 0.88 s at twice.

### Traces

With `bifrost-bench trace --runs 1 --phase-s 4` (0.1.0, three runs), 40 networks trace 640,000 to 669,000 samples/s in
uploads of 4,096 packets, with no wrong path. Uploads of one packet reach 2,300 a second, and classic traceback 3,100 to
3,800. At ten times its capacity, a manager keeps its goodput and answers the rest with `busy`.

### Probes with many links

`bench/probe_links.py` sends 500,000 packets/s in all, divided among the links by Zipf's law. Medians of three runs on a shared machine:

| Links | Processes | Threads | Idle MiB | Busy MiB | Idle CPU, ms/s | CPU per packet, ns |
|---|---|---|---|---|---|---|
| 1 | 1 | 2 | 10 | 16 | 0.4 | 84 |
| 15 | 15 | 30 | 33 | 51 | 7.3 | 277 |
| 15 | 1 | 2 | 3 | 15 | 0.9 | 209 |
| 512 | 512 | 1,024 | 1,127 | 1,203 | 209 | 1,233 |
| 512 | 1 | 2 | 32 | 99 | 20 | 1,505 |

At 512 links, most batches hold a few packets, so sharing a process does not lower the cost per packet.

### Published prefixes

`bench/published_prefixes.py [--source bmp]` publishes 800,000 scattered /24s and 200,000 /48s at one member, with a ROA each from StayRTR. Times run until
a member two hops away protects them. Three runs per source on a shared host, whose load was far above its cores during the third.

| 1,000,000 prefixes | API | BMP |
|---|---|---|
| The whole list | 2.7, 3.0 and 3.9 s | 4.8, 5.6 and 13 s |
| Bytes to each neighbor | 3.5 MB | 7.1 to 13 MB |
| One more prefix, 5 per run | 0.5 to 2.4 s; 36 to 50 kB | 0.8 to 2.4 s; 36 to 50 kB |
| CPU time of that change at a hosting manager | 0.3 to 0.5 s | 0.3 to 0.5 s |
| Memory of a hosting manager; 237 MiB with the ROAs alone | 402 MiB | 408 to 443 MiB |
| Memory of the publishing manager | 493 MiB | 500 to 606 MiB |
| Further memory of a probe | 13 to 30 MiB | 17 to 37 MiB |
| Restart without a cache | 1.0 to 1.2 s | 0.9 to 2.7 s |

Idle managers exchange no publications. With `--members 40 --prefixes 10000`, a change crosses a chain of 39 hops in 2.1 to 5.8 s (one run of five changes, on loopback).

### Event log

`bifrost-bench history` stores 100 incidents and 300 hosted leases a day, which add 53 MB a year to the archive.
The database stays at 12 MB. After ten years, a manager starts in 0.16 to 0.28 s, and a replica with an empty disk catches
up in 103 to 144 s (two runs).

### Incident lists

`bifrost-bench lists` stores 10,000 incidents of 10 entries each, and repeats each request 15 times. The figures are the medians of three runs' medians, on a busy shared host.

| Request | Before the summary cache | Now |
|---|---|---|
| The latest 1,000 incidents | 251 ms | 5.2 ms; 202 ms for the first request after a start |
| Open incidents | 11 ms | 0.2 ms |
| One old day | 35 ms | 8.4 ms |
| One destination | 18 ms | 7.0 ms |
| A scoped token with many incidents | 83 ms | 8.1 ms |
| An old incident's timeline | 2.6 ms | 3.2 ms |
| The audit log of one old day | 1.8 s | 56 ms, and 0.5 s at most (one run) |

## From alert to limit at 14f7f923

`bifrost-bench incident --seed 730117 --labs 1 --fault-labs 1 --waves 2` plays 40 networks and 600 probes, with 20 ms round trips and waves of 20 floods. A time ends
with the rule at the last reachable entry of 1% or more. A run has 40 incidents without faults and 40 with killed or frozen managers, so its p99 is its slowest
incident. The runs alternated with 3ceab89.

| Measurement | Target | 0.5.0 | 3ceab89 |
|---|---|---|---|
| Limited, p50; the propagation floor is 0.04 s | 0.075 s | 0.074, **0.0752 and 0.076 s** | 0.074–0.077 s |
| Limited, p99 | 0.07 s | **Missed:** 0.14–0.15 s | 0.16–0.19 s |
| The same with failing managers | 0.15 s | **Missed:** 0.32–0.39 s | 0.38–0.40 s |
| Named, p50 | | 0.148–0.153 s | 0.149–0.151 s |
| Named, p99 | | 0.19–0.21 s | 0.18–0.24 s |
| Flood removed: mean; worst incident | 98% | 99.4–99.5%; 98.6–99.2% | 99.5%; 99.2% |
| Legitimate connections lost | Under 1% | None | None |

At about commit d21c5e75, three runs with other seeds had a p50 of 0.068 to 0.076 s and a p99 of **0.095 to 0.16 s**, or 0.13 s in one run with failing managers. The [journal](critical-path.md) shows what they wait for.

## Bursts at 25798ec6

The seeds were 61001 to 61003.

In a *burst*, 100 alerts arrive in 1 s on one machine, with 20 ms round trips and data on tmpfs. The target is a p99 of 1 s for names and limits. The columns of three
values are three seeds at commit 25798ec6, in runs that alternated with 3ceab89 (`--program`).

| Burst | Limited, p50 | Limited, p99 | Named, p50 | Named, p99 | Violations |
|---|---|---|---|---|---|
| 5,000 probes | 1.5, 1.1, 1.4 | 2.9, 2.3, 3.4 | 3.0, 2.4, 3.2 | 4.6, 3.3, 5.3 | 0, 1, 0 |
| The same, 3ceab89 | 1.6, 2.6, 2.0 | 2.3, 3.8, 2.9 | 4.3, 6.4, 5.1 | 6.9, 8.0, 8.1 | 1, 0, 0 |
| 15,000 links on shared probes; four runs of one seed | 3.0 to 6.7 | 9.6 to 14 | 3.6 to 8.4 | 9.8 to 15 | 12 to 111 |

The runs lost up to 7% of their CPU time to the host. The violations are late names, wrong shares and a member that a trace listed as unreached. In one run of the last row,
an incident was not fully limited within the 16 s that remained. No run limited an innocent link.

At about commit d21c5e75, two bursts with 5,000 probes were limited after 1.0 and 1.8 s at the median, and **2.2 and 5.3 s** at p99. Commit 923a3717 took 2.4 and 2.1 s, and 3.9 and 3.5 s, and its managers sent three times the bytes.
