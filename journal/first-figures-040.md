# First figures of 0.4.0

The full tables from the first release check. Current figures are in [docs/performance.md](../docs/performance.md).

## From alert to limit

`bifrost-bench incident --seed 77001 --labs 1 --fault-labs 1 --waves 3` plays two labs of 40 networks and 600 probes, with
a 20 ms round trip between neighbors. Each has three waves of 20 concurrent floods with Zipf sizes. In one lab, managers on
the floods' paths are killed or frozen during the alerts. A time runs from the alert to the rule at the last reachable entry
with 1% or more. A run measures 60 incidents, and 59 with failing managers, so its p99 is its slowest incident.

Cells give the median and range of three alternating runs with that seed on an idle machine:

| Measurement | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| Limited, p50 | 0.075 s | **Missed in two runs:** 0.076 s (0.072 to 0.078) | 0.153 s (0.147 to 0.155) |
| Limited, p99 | 0.14 s | **Missed in two runs:** 0.164 s (0.130 to 0.216) | 0.199 s (0.198 to 0.215) |
| Limited with failing managers, p50 | | 0.078 s (0.073 to 0.082) | 0.224 s (0.220 to 0.323) |
| Limited with failing managers, p99 | 0.3 s | **Missed:** 1.46 s (1.16 to 1.59) | 2.22 s (1.64 to 2.29) |
| Named, p99 | | **Slower, cause unknown:** 0.40 s (0.32 to 0.44) | 0.17 to 0.18 s |
| CPU time of a run, which is longer in 0.4.0 | | 566 to 608 s | 284 to 323 s |
| Innocent limits; reachable entries missed | 0; 0 | 0; 0 | 0; 0 |
| Flood removed | 98% | 99.4% in each run | 99.4% (99.3 to 99.4) |
| Legitimate connections failed | Under 1% | **Missed in one run:** 0.5% (0 to 1.7) | Not counted |
| Legitimate packets lost | | Not counted | 8.3% (8.2 to 8.5) |

The releases' labs generate different traffic: that of 0.4.0 floods the clients' busiest links, which carry 80% of them,
and counts failed connections; that of 0.3.0 counts lost packets. The last three rows are means over the incidents without
failing managers, from at least 1 s after the limit. The ranges of the p99 without failures overlap,
so these runs show no gain there.

`bifrost-bench decision` plays the same simulated traffic against labelled packets and against the onset rule of 0.3.0;
[journal/decision-baseline.md](decision-baseline.md) has the results.

## Clients on a flooded link

`sudo bifrost-bench clients` runs two members' daemons on Linux routers in network namespaces. A flood
of 20,000 pps shares a link with kernel TCP clients (200 connections/s, half from networks never seen
before) and with QUIC-like and DNS packets. A client succeeds if it has its response within 3 s. The
victim serves either 5,000 SYNs/s or, by SYN cookies, all of them. The alert comes 7.5 s into the flood,
and the measurement lasts from 3 to 11 s after it.

Each row gives the range over nftables and XDP, IPv4 and IPv6, and random, internal-looking and client
prefixes as sources. One run of all 66 cells on a shared machine:

| Flood | Victim | Clients without limits | With limits (target 95%) | Flood removed (target 95%) |
|---|---|---|---|---|
| Fixed fingerprint | Finite | 53 to 62% | 100% | 99.5% |
| | Cookies | 100% | 100% | 99.5% |
| Copies of the clients' SYNs | Finite | 55 to 62% | 100% | 98.6 to 99.5% |
| | Cookies | 100% | 100% | 99.2 to 99.5% |
| Copies from clients' exact addresses, each sent twice (target: no worse) | Finite | 55 to 59% | 65 to 76% | 71 to 72% |
| | Cookies | 100% | 100% | 49 to 50% |
| Four public captures (IPv4), alert without a vector (target: 97% removed) | Cookies | 100% | 100% | 98.2 to 99.5% |
| The fifth, SYN-ACK reflection | Cookies | 100% | 100% | **Missed:** 96.6% |

Against copies, a client that is not in the verified class waits 1 s for its retransmission. No
ordinary TCP, QUIC or DNS packet was lost beside the captures, which come from L.F. Haaijer's DDoS
Packet Capture Collection (2022). In the missed one, 1.9% of the packets belong to no flood vector,
and three rules each pass the policy's lowest rate of 100 pps. `--captures FILE...` replays captures.

## Kernel back ends

`sudo bifrost-bench dataplane`: CPU time per dropped SYN on veth, less that of a control interface that
discards every frame. It excludes a NIC driver's cost. Three alternating runs on a loaded machine:

| Mpps per core | nftables | XDP, `hook = "tc"` | XDP | XDP / nftables (target 3) |
|---|---|---|---|---|
| Plain rule | 1.3 to 1.7 | 3.9 to 4.3 | 6.7 to 7.4 | 4.5 |
| With classes | 0.35 to 0.38 | 1.4 to 1.7 | 1.5 to 1.8 | 4.3 |
| The same, `--ipv6` | 0.30 to 0.35 | | 1.4 to 1.6 | 5.1 |
| The same, `--cores 4` | 0.29 to 0.33 | | 1.4 to 1.7 | 5.0 |
| The same, `--rules 100` | 0.22 to 0.23 | | 1.1 to 1.4 | 5.9 |

With classes, XDP waits for one random memory access per SYN, which takes 350 to 400 ns on this VM.
A 45 Mpps flood would need about 30 such cores.

## Digest ingest and lookup

`bifrost-bench ingest` runs a whole probe on one thread, without capture and disk system calls. The traffic is 2 Mpps
toward Zipf destinations, plus a SYN flood up to 45 Mpps. Figures are Mpps per core on an idle Zen 3, which has AVX2 and
VAES: the median of three runs, and their range.

| Pipeline | At 2 Mpps | At 45 Mpps | Bits per packet | False-match rate |
|---|---|---|---|---|
| **Probe** | **89** (87–89) | **87** (86–95) | 19.06 | 1.5e-5 |
| IPv6 | | 72 (68–74) | | |
| A random mix of IPv4, IPv6, VLAN and MPLS | | 61 (52–62) | | |
| Behind ERSPAN; behind VXLAN | | 40 (37–42); 49 (47–52) | | |
| Without VAES (0.2.0) | 68 (56–71) | 67 (66–71) | | |
| XXH3 and split-block Bloom | 68 (60–76) | 43 (40–45) | 24 | 1.6e-4 |
| SPIE: MD5 and Bloom (0.2.0) | 7.5 (6.4–7.5) | 3.7 (3.6–3.8) | 5 | 9.2e-2 |

The target of twice the library pipeline is met at 45 Mpps and **missed** at 2 Mpps. The
[roofline](ingest-columns.md) is about 200 Mpps. Traffic toward the member's own hosts costs more: on a loaded
machine, a victim's probe reached 0.8 times the plain rate and one with 500,000 own hosts
[half of it](handshakes.md#cost). Stacked tags, IP options, extension headers and more than four watches take
slower paths.
