# Sampling before the alert

**Partly superseded** by [handshakes.md](handshakes.md). A probe now keeps 60 s of samples, and their handshakes.

## Problem

An entry with 1% of a flood needs 16 matches, so the first round needs 1,600 samples on average and
about 4,000 to be sure. If sampling starts at the alert, a flood of 2,000 packets/s takes a second to
deliver them, which is the whole target for the time to limit.

## Options

| Option | Outcome |
|---|---|
| Sample on request | Built; it is what `sample_history_s = 0` and inbound sampling do |
| One ring of the last N packets | Rejected by arithmetic. 16,384 entries last 0.36 s beside a flood of 45,000 packets/s, which leaves 360 samples of a flood of 1,000. At 45 Mpps they span 0.4 ms: one burst of one upstream link |
| 16 rings by destination hash | Rejected: one pair of victims in 16 collides, which is enough to set a p99 |
| 256 partitions, each with its own sampling probability per 250 ms slice | Chosen |

Each retained packet has a random rank below its partition's probability. A request for a prefix takes
the lowest probability among the partitions and slices that it touches, and the packets ranked below
that, so the result is uniform although the partitions were thinned differently. The partition is the
XOR of the destination's bytes, so hosts of one /24 never collide.

A response ends one mirror delay (50 ms) before the present. Every other probe would have to wait that
long before it could answer "not seen" for a younger sample. I did not measure this separately.

## Measurements

Real daemons; two networks 20 ms apart; entries with 99% and 1%; the alert 3 s after the onset. Time
from the alert to the rule at the 1% entry, five seeds each, run side by side on a loaded machine:

| Flood | On request | With the ring |
|---|---|---|
| 2,000 packets/s | 1.01 to 1.07 s | 0.054 to 0.069 s |
| 45,000 packets/s | 0.23 to 0.35 s | 0.051 to 0.084 s |

The ring holds at most 10 MiB per capture thread, and only on probes that send traffic to their own
member's prefixes. In the first profile at 45 Mpps it took 7% of the capture threads' time, a quarter of
that in a call that folded a 128-bit address. Inlining it with an IPv4 path moved the medians of
`bifrost-bench ingest --cases victim_45m` from 34, 29 and 29 to 33, 36 and 46 Mpps. The machine was so
loaded that single runs ranged from 21 to 51, so this is weak evidence.
