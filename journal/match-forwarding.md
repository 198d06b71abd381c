# Limits before the survey

## Problem

Nothing had run on real daemons at 1,000 networks since 0.3.0, and never with dense links. Three scenarios, all with
`--background-destinations 1000000`; [docs/performance.md](../docs/performance.md#scale) has the commands.

| Scenario | Size | Target | At the start |
|---|---|---|---|
| Hosts | 15,000 probes on 64 hosts, 80 ms, 2% failed, 100 alerts in 1 s | Slowest 1 s | p50 1.36 s, slowest 3.6 s |
| One machine | 5,000 probes on 32 cores, 100 alerts in 1 s | p99 2 s | Most incidents were not fully limited in 12 s |
| Burst | As Hosts without failures, 1,000 alerts in 10 s | p99 3 s | Not run |

## Floors

- **Time.** A path has up to six hops of 40 ms. Survey, answers and samples are three such trips: 0.72 s before any lookup.
- **CPU.** A survey costs each member a verification and a signature, and the origin another verification: about 0.15 s per
  survey in libsodium, of about 0.4 s in all. One machine has 20 spare cores, so 100 surveys take 2 s by themselves.
- **Bytes.** 4,096 samples take 65 kB, or 124 kB for IPv6. About 42 members and 100 probes carry a flood with 12 entries, and
  each needs every sample: 9 MB for IPv4. The target of 5 MB is below that.

So no limit can wait for a survey, nor share the CPU with one.

## Design

A member forwards the signed query to a neighbor as soon as the link from that neighbor matches four samples or is unknown. Each
hop is an ordinary delegation with one target, so it has the usual failover. The origin derives from the signed answers which
members must still answer. The survey then accounts for all others, so P1 does not depend on the forwarding, and the probes count
trials as before, so P2 is unchanged.

Answers report how many forwarded queries their manager has seen in 2 s. Hubs see most incidents, so this tells an origin of a
burst. It then starts its survey up to 2.5 s after the query, and relays batch such surveys.

## One machine

Seed 90417, one run per row, each adding to those above. The virtual machines differed (EPYC families 25 and 26, and up to 5
cores of steal time), and other changes to the product arrived in between, so only large steps are meaningful.

| Change | Limited, p50 | p99 |
|---|---|---|
| Forwarding; batched surveys; data on tmpfs | 7.7 s | Over a tenth never |
| Summaries are refreshed lazily; the survey waits for 1.5 s of silence, not 0.4 s | 7.8 s | The same |
| Uploaded samples cannot precede the first round | 6.7 s | The same |
| Two slots per destination; no timeout on silence; hubs get CPU time by their links | 2.6 s | 4.2 s |
| Takeover thresholds grow with the alliance (takeovers per incident: 0.96 to 0.15) | 2.4 s | 6.8 s |
| A pause after a slow round | 1.9 s | 3.5 s |
| Small networks are not pinned to one CPU | 1.6 s | 2.1 s |

The p50 of the first three rows covers only the incidents that were limited. Without any pinning, the second row gave 6.9 s.

Wrong guesses:

- **Silence means failure.** It meant that the hubs were busy, and the surveys that it started kept them so. Failed hops are
  reported, so silence now waits 4 s.
- **The first round is the victim's own.** If its probe took 250 ms, 100 uploaded samples went first, without a limit request.
- **The disk does not matter.** On one virtual disk, no alert got a response in 30 s. On tmpfs all did.

## Two slots per destination

In the burst an incident caused about 400 lookups, where about 100 probes carry it. A protected destination now sets two bits.
`bifrost-bench pruning`, share of victims without traffic that skip the probe:

| 1,000,000 hosts in | /32 | /24 | Summaries of 10 s |
|---|---|---|---|
| 15,000 /16s | 98% to 99.5% | 62% to 70% | 33 to 60 kB |
| All /16s | 90% to 98.5% | 0 to 3% | 52 to 76 kB |

A trace's survey cannot use the second bit, because one of its samples stands for all destinations with the same first bit. It now
sees a fuller bitmap, as does a trace with several destinations. Neither that nor the cost at ingest was measured.

## Hosts

Costs are per incident, from 7 to 13 s, less the rates from 5 to 7 s. Bytes are those that managers sent.

| Build | Seed | Limited, p50 and slowest | Named, p50 | Managers' CPU | MB |
|---|---|---|---|---|---|
| Survey first | 2 | 1.36, 3.60 s | 2.7 s | 2.22 s | 109 |
| Second row above | 1 | 0.40, 2.91 s | 4.5 s | 1.17 s | 50 |
| Sixth row, and no needless round of uploaded samples | 2 | 0.34, 1.17 s | 6.3 s | 0.78 s | 18 |
| Final | 2 | 0.30, 3.32 s | 6.3 s | 0.73 s | 21 |
| | 3 | 0.31, 1.06 s | 6.0 s | 0.78 s | 18 |
| | 4 | 0.51, 4.22 s | 4.3 s | 0.93 s | 22 |

The first build fits two rounds into that interval and the last four fit one, so part of the saving is only later work.

**The price is naming.** A round is evaluated when the survey ends, and so the limits of the second trip wait too. Evaluating
when the forwarding ends would fix that, but would list 950 members as unreached meanwhile. Not built.

In each of the four incidents over 3 s, the last entry lay behind a frozen manager and a large hub. Probably the hub's overload
allowance stretched its ping timeout. A forwarded query could be hedged sooner, since that costs one delegation. Not built.

## Burst

| Smallest flood | Result |
|---|---|
| 1,500 pps, second and sixth rows | Most incidents were never fully limited, and 2 and 12 links without a flood were limited |
| 600 pps, final | p50 0.56 s, 963 within 3 s, 8 never fully limited, no innocent limit. Another run, with one host's history missing, had about 920 within 3 s |

At 1,500 pps nearly all missed entries lie behind the largest hub. Its lab router is one thread and delayed packets by seconds,
which also caused the innocent limits: see [burst-diagnosis.md](burst-diagnosis.md).
At 600 pps, the delay grows once the first surveys overlap the later
alerts, and the checker reports 3,582 missed deadlines and 71 violations of L1. It also reports one rule 7 ms before its alert,
which another host's clock dated.

## Several cores

| Option | Assessment |
|---|---|
| The transport on its own thread | Not built. It would answer heartbeats for a stuck protocol thread, and each message would cost a further wakeup |
| Fork and join within one callback | **Chosen.** A node with 128 peers encrypts and writes on up to four threads, and an origin verifies answers on them |

Kernel and TLS work are about 35% of a hub's profile, reads included, which bounds the gain. No manager averaged more than 0.56
cores in any run, so the gain by itself was not measured.

## Not built

- Pairwise MACs in place of a survey's signatures would save about 0.15 s per survey. Each manager would first need 1,000 key agreements.
- A flood on 1,000 hosts of one member still starts 565 drivers ([aggregation.md](aggregation.md)), each with its own survey.
