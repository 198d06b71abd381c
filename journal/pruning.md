# Pruning lookups

## Problem

A complete query reaches every probe, and most of them carry nothing toward the victim. A round of
4,096 IPv4 samples was 131 kB for each of 600 probes. At 15,000 probes and 100 incidents, one round
each would be 200 GB. A probe may be skipped only on proof.

## Options

1. **The probe checks its own summary.** Saves the lookup (0.6 µs in place of 1.4 ms for 5,000
   samples) but neither the bytes nor the call. Probes do this as well.
2. **Ask each probe about the destination first.** Saves bytes, but calls still grow with the number
   of incidents. Not built.
3. **Probes push summaries.** Costs traffic when nothing is queried, and cannot cover the last
   50 ms, in which an incident's samples lie. Not built.
4. **The manager caches summaries and fetches the missing interval on demand**, once for all waiting
   queries. Chosen.

Slots hash the whole IPv4 address, since a transit link carries something toward most /24s. A summary
request is a search with no samples, so it waits for input and reports gaps through the same code as
a lookup.

## Two shortcuts that were wrong

The first version sent a first round straight to every probe, on the theory that with a cold cache a
summary costs the same one call and adds a round trip. It also fell back to a lookup when a summary
took over 333 ms. The first ignored that a first round has 4,096 samples. The second sent the most
data exactly when the machine was slowest, which I noticed after a lab confined to two cores collapsed.

One incident on 40 networks and 600 probes, first 16 s, one run each:

| | With the shortcuts | Without |
|---|---|---|
| Bytes received by all probes | 198 MB | 29 MB |
| By the median probe | 327 kB | 6 kB |
| By the busiest probe | 380 kB | 380 kB |
| Calls to probes | 5,909 | 6,783 |
| Alert to last rule, on a busy machine | 0.27 s | 0.20 s |

A slow probe is now awaited for as long as any probe of the member makes progress.

## No gain: keeping an incident on one replica

Each replica has its own cache, so I expected that choosing a neighbor's replica by incident and not
by request would halve the summaries. Calls fell from 6,783 to 6,718. Every round needs a new summary
for its newest samples whichever replica serves it. I dropped the change.

## Dense links and short prefixes

Lab links have a few hundred destinations. `bifrost-bench pruning` showed that hashed hosts fail much
earlier than I had assumed: a /24 has 256 slots, and one of them is nearly always set. Cells give the
share of victims without traffic that skip the probe, without / with the network summary.

| Hosts and /16s per direction | /32 | /24 | /16 |
|---|---|---|---|
| 1,000 in 1,000 | 97% / 100% | 0.1% / 98% | 0 / 100% |
| 10,000 in 3,000 | 74% / 99% | 0 / 91% | 0 / 100% |
| 100,000 in 3,000 | 0 / 91% | 0 / 92% | 0 / 100% |
| 1,000,000 in 15,000 | 0 / 54% | 0 / 61% | 0 / 100% |
| 1,000,000 in all | 0 / 0 | 0 / 0 | |

The clustering is an assumption; I had no backbone trace.

| Option | Assessment |
|---|---|
| Slots for only the roster's prefixes | Not built. It needs a prefix lookup per packet, a bucket would depend on the roster version that it was recorded with, and it does nothing for short prefixes |
| More slots, or a bit per /24 | Not built. 2 MB per open bucket means a cache miss per packet |
| A second 8 KiB bitmap with a bit per IPv4 /16 | Chosen. Traffic to other /16s cannot collide, however dense, and it needs no roster and no disk format |

A link that carries traffic to the victim's /16 and has many hosts still gets the samples.

The cost at ingest, as the summaries' percentage of a `perf` profile of `bifrost-bench ingest`, in which
the timed pipeline is about 27 (one run each, busy machine):

| Version | 2 Mpps | 45 Mpps |
|---|---|---|
| Hosts only | 4.2 | 3.4 to 3.6 |
| A scalar second pass; hosts saturate at a quarter | 5.8 for that pass | 8.6 |
| One vector pass that drops repeats of the first destination | 5.8 | 2.3 |

I had estimated 0.3 ns per packet for the scalar pass; it lowered the packet rate by 8 to 12%.

Two related faults appeared. A flood across a prefix had too many distinct slots for a survey, so its
samples went to every member; the watch already covers those slots, and one sample now suffices. And
the manager's cache could hold 32 kB per bucket, over 2 GB for the largest hub; it now has 1 MiB per probe.

## Summaries of the protected prefixes

I had rejected this above, and a link with a full table's destinations was then never skipped. Both
objections had cheap answers. A bit test on the /16 precedes the prefix lookup, and a slot that is already
set skips it. A bucket remembers its prefix set, and a summary request names the manager's: any other
bucket is summarized whole, and a manager clears its cache when the set changes.

`bifrost-bench pruning`, one run, with victims in 1,000 random /18s. Cells give the share of victims
without traffic that skip the probe, with all destinations / with the protected ones.

| Hosts and /16s per direction | /32 | /24 | Summary of 10 s |
|---|---|---|---|
| 10,000 in 3,000 | 98.8% / 100% | 91% / 99% | 117 kB / 2 kB |
| 100,000 in 3,000 | 90% / 99.9% | 92% / 94% | 47 kB / 7 kB |
| 1,000,000 in 15,000 | 55% / 98% | 61% / 62% | 94 kB / 33 kB |
| 1,000,000 in all | 0 / 90% | 0 / 0 | 0.3 kB / 52 kB |

A /24 still has 256 slots and gains little. The cost at ingest is not measured.

In the lab, with `--background-destinations 1000000` on 10 saturated cores, the p50 fell only from
1.88, 1.85 and 1.77 s to 1.08, 1.24 and 0.92 s. My explanation was that a round's scope covered 60 s, and so the
unfiltered buckets from the probes' start. Only a member with a lease needs that peak, so the others now check 10 s.

## Skipped probes by victim size

`bifrost-bench pruning`, one run. A synthetic link carries Zipf-distributed hosts, spread evenly over some /16s, and
the alliance protects 1,000 random /18s. Cells give the share of victims without traffic on the link for which the
manager skips the probe.

| Hosts | /16s | Victim is a /32 | /24 | /20 | Summaries of 10 s |
|---|---|---|---|---|---|
| 10,000 | 3,000 | 100% | 99% | 92% | 2 kB |
| 100,000 | 3,000 | 100% | 94% | 99% | 7 kB |
| 1,000,000 | 15,000 | 98% | 62% | 99% | 33 kB |
| 1,000,000 | All | 90% | 0 | 0 | 52 kB |

Buckets from before a probe's restart or a change of the protected prefixes summarize all destinations,
so a dense link is not skipped until they leave the searched interval.

## Merged summaries and shared lookups

`bifrost-bench cost --seed 7 --counters`, first 3 s of an incident, one run each on a busy machine. Bytes do not depend on that.

| Change | Measure | Before | After |
|---|---|---|---|
| Consecutive buckets share a summary while it has at most 256 slots and spans at most 20 s | Bytes that probes send, per call | 2.4 kB | 0.5 kB |
| One lookup message per probe process, with `--shared-probes` against one process per link | Bytes that probes receive | 9.2 MB | 3.5 MB |

A dense link's buckets exceed 256 slots and stay separate. Summary requests are still one frame per link, but those of one process share a write.
