# Batches for every input, and staging between AES rounds

This continues [ingest-columns.md](ingest-columns.md). Machine A is a Zen 5 that other work loads, and machine B
an idle Zen 3 VM. AF_PACKET now costs what a pcap stream costs. Twice the library pipeline at 2 Mpps is still missed.

## AF_PACKET and tunnels

Frames from a ring, a tunnel or a direction rule reached the parser one at a time, so never its vector path. A
tunnel also built a whole digest input of the outer packet and hashed its addresses with `std::hash`. The
dispatcher now sorts frames into a queue per direction, reads a plain IPv4 outer header at constant offsets, and tries
the last sequence counter first. The ring reader prefetches. These were timed together, not alone.

| Machine B, alternating runs | Before | After |
|---|---|---|
| ERSPAN, Mpps per core | 6.9, 7.4, 8.1 | 37.4, 39.6, 42.2 |
| VXLAN | 8.2, 8.2, 8.3 | 47.0, 49.0, 51.6 |
| Whole probe, AF_PACKET at 8 Mpps, cores | 1.82, 1.85, 1.86, 1.91 | 1.65, 1.66, 1.66, 1.68 |
| The same with pcap streams | 1.64, 1.66, 1.71, 1.72 | 1.50, 1.57, 1.64, 1.66 |
| AF_PACKET at 2 Mpps | 1.00, 1.03, 1.05, 1.05 | 0.91, 0.94, 0.95, 1.01 |
| pcap streams at 2 Mpps | 0.92, 0.94, 0.97, 0.98 | 0.90, 0.96, 0.96, 1.01 |

The reported gap, 0.19 against 0.08 cores per Mpps, was mostly a comparison of 8 Mpps with 30. About 0.7 cores
of this benchmark do not depend on the rate: 5,000 lookups a second and 14 waking threads. At equal rates the
gap was 10% and is now 3%, within the spread. Each further Mpps costs 0.12 cores with AF_PACKET, from 0.14, and 0.11
with streams. An earlier series suggested that my changes cost 20%. It spanned other commits too, and a profile
showed the new handshake recorder at a quarter of the capture threads' time.

A tunnel still costs 9 to 14 ns a frame on machine B, about as much as the rest of the pipeline. Comparing each outer header with
the previous one under a mask would be cheaper, and was not built.

## Roofline at 2 Mpps

Nanoseconds per packet on machine A before these changes, from one timer profile; floors as in ingest.md.

| Stage | Floor | Measured |
|---|---|---|
| Parse, which the library pipeline shares | 1.1 | 1.35 |
| Hash | 0.8 | 1.0 |
| Staging | 1.1 | 1.35 |
| Seal | 1.0 | 1.5 |
| Summaries (2.1 if they never saturate) | 0 to 0.8 | 0.3 |
| Offload detection, rate sample, new pages, clocks | | 1.5 |
| Total | 4.0 to 4.8 | 7.0 |

The library pipeline takes about 10 ns, so the target is 5: every stage at its floor, and almost nothing for the work that
the library omits. On machine B the target is 7.3 ns against a floor of 4.7 to 5.6, and the probe takes 11.2.

## Each change alone

Four builds at once on one core of machine A, three runs, in Mpps. Compare within a position of the lists. No threshold changed.

| Build | 2 Mpps | 10,000 destinations | 45 Mpps |
|---|---|---|---|
| Before | 111, 128, 142 | 97, 111, 97 | 113, 145, 140 |
| Plus parsing a single packet in place, for offload detection | 112, 129, 145 | 100, 111, 99 | 114, 142, 134 |
| Plus a slot test with fewer instructions | 113, 132, 145 | 106, 114, 107 | 119, 147, 131 |
| Plus staging between the AES rounds of the next group | 117, 135, 150 | 107, 112, 109 | 123, 158, 133 |

Alternating hashing and staging by groups had gained nothing, because a group's rounds fill the scheduler. Placing four
hashes between two rounds does overlap them. Machine B, all three changes:

| Case | Before | After |
|---|---|---|
| 2 Mpps | 78.3, 80.6, 83.5 | 86.6, 89.0, 89.4 |
| 10,000 destinations | 66.8, 67.5, 73.3 | 70.0, 79.6, 79.9 |
| 45 Mpps | 75.9, 81.3, 85.6 | 86.2, 87.3, 95.4 |
| IPv6 | 56.1, 62.9, 71.5 | 67.8, 71.5, 74.1 |
| Mixed frames | 52.6, 60.1, 61.4 | 52.4, 60.5, 61.7 |
| Library, bulk insert, 2 Mpps | 67.6, 69.0, 71.4 | 59.9, 68.2, 75.5 |
| Library, bulk insert, 45 Mpps | 33.0, 45.4, 47.5 | 40.3, 42.9, 45.0 |

## Failures and wrong guesses

A scratch loop of parsing, hashing and staging on machine A, which took 3.70 ns a packet (medians of 31).

| Attempt | Result |
|---|---|
| 2, 4 or 8 hashes between two rounds | 3.32, 3.32, 3.56. Four were kept |
| Stage 2,560 hashes at once, so that open cache lines are reused | 3.39, but lookups would need a flush. It cannot be combined with the interleaving |
| Prefetch a whole block when it is allocated, not a line per packet | 3.83 |
| 64 or 128 partitions, or blocks of 64 or 240 entries | No gain in a loop of staging alone. I had expected cache set conflicts |

Not built: a first block with four AES rounds, as in Pelican MAC, would take IPv4 from 20 rounds to 14 and IPv6 from 40 to
22. It is the largest remaining gain for IPv6 and mixed frames, but needs a second stored hash version and loses OpenSSL
as the portable path.

## The probe process

`bifrost-bench probe` starts a victim's probe on four cores, which syncs to disk and answers 5,000 lookups a second.
No run lost a packet or gave a wrong or unknown answer. The machine was idle, and the senders' cores are not counted.

| Input | Release, runs | Cores used | Peak memory |
|---|---|---|---|
| pcap streams, 2 Mpps, 90 s | 0.1.0, one | 0.57 | 390 MiB |
| pcap streams, `--mpps 45 --duration-s 30` | 0.1.0, one | 2.9 | 3.2 GiB; see [sizing](../docs/digests.md#sizing) |
| pcap streams, `--threads 14 --mpps 8 --duration-s 4` | 0.4.0, four | 1.50 to 1.66 | |
| The same with `--input af_packet` | 0.4.0, four | 1.65 to 1.68 | |
