# Selecting samples and handshake segments by columns

This continues [ingest-batches.md](ingest-batches.md). Figures are Mpps from `bifrost-bench ingest` on a loaded Zen 5. The
builds of one comparison ran at once on one core, so compare within a position of the lists. Two copies of nearly the same
build once differed by 8%.

## Problem

Ceilings, profiles and handshakes may cost 10% more than 7aa497a. They cost 13% at a flooded victim and 47% on a hosting
link. Three loops ran per packet: the prefix bitmap, the sample partition's skip count, and the ACK's flow rank.

The benchmark also omitted the slots of protected destinations, which every real probe now records. With them, `probe_2m`
lost about 1.4 ns a packet, and `hosting_2m` fell from 0.8 to 0.6 of 7aa497a.

## Roofline

| Work per packet on the hosting link | Floor | Before | After the columns |
|---|---|---|---|
| Transposition and tests, about 6 instructions | 0.5 ns | 3.9 | 1.1 |
| Keys of the 26% of ACKs within the budget, and their search | 0.6 | 4.5 | 1.9 |
| Keeping 1.2% of the packets | 0.2 | 1.9 | 1.2 |
| Learning 0.4% of them | 0.2 | 1.2 | 0.9 |

These are single timer profiles under different load. The rest of the pipeline has a floor of 4.0 ns and takes about 7.5.
Twice the library pipeline at 2 Mpps is 5 to 6 ns, depending on the other tenants' use of the L3 cache.

## Design

`PacketColumns` transposes a batch once. The prefix test uses two sets of 256 bits, which fit in registers. It is exact
for one prefix; otherwise the bitmap confirms the packets that pass. A sample's rank is drawn one byte first and compared
with its partition's threshold by a byte shuffle. That replaces the skip counts, their logarithms and the split by
frequent destination. No budget or sampling probability changed.

| Change | Case | Before | After |
|---|---|---|---|
| Columns in AVX2 | `hosting_2m` | 49.9, 49.7, 58.3 | 58.8, 62.2, 63.3 |
| | `probe_2m` | 85.7, 90.8, 106.4 | 100.8, 99.0, 123.9 |
| | `victim_45m` | 95.8, 100.6, 101.1 | 91.4, 96.3, 97.4 |
| Transposition and partition lookup in AVX-512 | `victim_45m` | 78.3, 75.8, 83.3 | 85.2, 80.9, 86.9 |
| Publish 256 cursors by one copy under a mutex | `probe_2m` | 95.0, 94.8, 111.9 | 96.4, 99.1, 117.7 |
| Saturate the protected slots, and sample before staging (timed together) | `hosting_2m` | 33.9, 40.3, 49.2 | 45.4, 52.8, 65.2 |
| | `victim_45m` | 77.5, 92.6, 90.7 | 82.6, 96.4, 95.3 |
| No bitmap after an exact filter, and saturation for four uses of an area (timed together) | `hosting_2m` | 59.5, 57.4, 60.1 | 63.8, 62.2, 65.2 |
| A hash index of the profile's hosts (with the gather below) | `hosting_2m` | 63.8, 62.2, 65.2 | 65.5, 65.3, 67.6 |
| Sealing prefetches three blocks ahead | `probe_45m` | 127.2, 136.0, 133.1 | 132.7, 141.1, 137.6 |
| A sorting loop per direction rule, and constant GRE flags | `erspan_45m` | 41.4, 46.8, 52.2 | 58.0, 58.5, 73.4 |
| | `vxlan_45m` | 58.9, 63.6, 65.2 | 70.7, 75.8, 74.3 |

Without AVX-512, the columns cost a flooded victim 4%: a lookup in 256 bytes takes 16 shuffles. A link that stops being
dense is pruned again up to 8 s later than before.

## Result

| Case | 7aa497a | Now | Median extra cost |
|---|---|---|---|
| `probe_2m` | 115.7, 109.2, 112.8 | 123.0, 114.7, 120.3 | −6% |
| `probe_45m` | 127.1, 114.5, 114.8 | 137.6, 124.7, 125.4 | −8% |
| `victim_4m` | 71.5, 67.6, 69.2 | 70.7, 66.1, 66.4 | 2% |
| `victim_45m` | 107.6, 101.3, 101.3 | 105.8, 95.5, 99.2 | 2% |
| `hosting_2m` | 89.3, 80.9, 91.4 | 82.1, 74.9, 82.7 | 9% |
| `victim_mixed_frames_45m` | 63.4, 74.1, 80.3 | 54.6, 68.3, 72.3 | 11%, a miss |

In alternating runs at 2 Mpps the probe had 114.9, 119.6 and 111.9, and the faster library variant 80.6, 79.5 and 86.7. The
factor of 2 is still missed there. At 45 Mpps it is 2.4.

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| Build the hosts' index anew for each learned second | No gain: iterating over the tree misses the cache as searching it does |
| Test the protected networks with a gather | No gain at 2 Mpps, and 7 to 13% slower in a flood, whose repeats it no longer skipped first |

Not built: an AVX-512 transposition of groups with IPv6, for the remaining miss. A register filter in front of the protected
networks would help the benchmark's two prefixes, but not an alliance with hundreds.

## The whole process

`bifrost-bench probe --duration-s 5`, in cores, alternating. The AF_PACKET senders fell up to 2% short, and the load caused
unknown answers or short sends in three of the six runs at 20 Mpps.

| Input | 7aa497a | Now |
|---|---|---|
| pcap streams, 2 Mpps | 0.41, 0.47, 0.46 | 0.45, 0.45, 0.44 |
| AF_PACKET, 2 Mpps | 0.38, 0.37, 0.45 | 0.45, 0.32, 0.44 |
| pcap streams, 20 Mpps | 1.04, 1.00 (at 17.3 Mpps), 1.05 | 0.87, 1.00, 1.09 |

Streams have not become more expensive. About 0.38 cores do not depend on the rate, so cores per Mpps fall as it rises.
