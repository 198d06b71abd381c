# A first look at a quarter of the samples

## Problem

An incident's first 3 s sent 18.4 MB at 40 networks. The counters showed three rounds with 8,400 samples, not the one round that I had assumed: the first,
the history's first interval, which also had 4,096, and a small one after the limits. Each member and each probe process on the paths gets every sample.
Only an entry near 1% needs that many.

## Options

| Option | Assessment |
|---|---|
| A small first round, and ordinary rounds for the rest | Measured [earlier](early-naming.md#a-smaller-first-round). Those draw newer packets, so they miss a flood that has ended |
| A second look that repeats and replaces the first | Not built. It repeats the trials, and its first outcome may have fewer answers than the one that it replaces |
| **Two disjoint looks, each weighted to represent all packets** | Chosen. They are ordinary rounds: matches add up in the window, and P2 counts their trials and evaluations |
| A second look sized to the smallest candidate | Not built. The order in the query needs 16 matches in that look alone, which takes 2,200 to 3,072 of the remaining 3,072 |
| Forward only the matching samples | [Not built](survey.md#sending-only-the-matching-samples-not-built): a relay could withhold the clients' handshakes, and a proof of the subset is as large as the samples |

The second look depends on the first one's matches. That does not affect P2, whose union bound covers every evaluation, whatever caused it, and whose μ the probe counts.

## When the second look is due

A threshold on the unexplained rate would miss 6% of the entries with 1%. The test is per link instead: some suspect samples, fewer than 64, and no rule for them. One
sample suffices if the link's own count is 0.5% of the traffic, because a false match has no count. It does not fire for members that are silent, so lateness causes no second look.

| First look | An entry of 1% shows no sample (computed) | The generator's 12 entries need a second look (computed) |
|---|---|---|
| 512 | 6e-3 | 96% |
| 768 | 5e-4 | 24% |
| **1,024** | 4e-5 | 1.2% |

The saving depends on the flood. One with any entry under about 2% needs the second look, and then costs one round more than before, with the same samples.

## What failed

The listed schedules showed what else the samples are for. A rule that cannot separate the clients stays loose until 64 completed handshakes have located them, and
with a quarter of the samples that took 1 to 2 s longer (`floods` 200101034 and 200104732, `visibility` 200207715). Such floods now send all samples at once. A back end
without the signature's match shows only in the answer, and causes a second look.

The new timing also exposed an older fault. Behind a rule on all ACKs, 3 of a link's 300 handshakes had the chance to complete, none did, and that sufficed for a flood.
It happens to clients with probability 0.05. Ten such trials are now required.

My first second look waited for the 100 ms between evaluations. It now starts at once, and the next round makes up for it.

## Measurements

`bifrost-bench cost --seed 730119 --first-incidents 2 --steady-incidents 0 --counters`: a SYN flood and a UDP flood, both with a signature. One run per row on 8 cores
of a busy machine, not alternated, so only the counts are reliable. The last two builds also have other changes.

| Per incident, first 3 s | Samples | MB | Frames | Managers' CPU |
|---|---|---|---|---|
| Commit 923a3717 | 8,379 | 18.4 | 5,089 | 0.67 s |
| A first look for every flood | 2,530 | 6.8 | 5,086 | 0.55 s |
| Unless the rules need the handshakes (**chosen**) | 3,916 | 9.0 | 5,064 | 0.52 s |

The last row has one more whole batch in two incidents. The targets of 4 MB and 0.12 s are missed; [incident-cost.md](incident-cost.md#after-the-sequential-looks) has the profile.
