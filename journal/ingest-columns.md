# Transposed parsing and grouped stores

This continues [ingest-simd.md](ingest-simd.md). Machine A is a Zen 5 at about 3.0 GHz that other work
loads, and machine B a Zen 3 VM with no other work, whose host has other tenants. Each series on B ran
on a new VM. Current figures are in `docs/performance.md`.

## Problem

The probe was 1.5 times as fast as the library pipeline, against a target of 2, and mixed frames ran at
0.70 of plain IPv4.

Both targets are still missed. Machine B, three alternating runs, in Mpps:

| Case | Before | After |
|---|---|---|
| Probe, 2 Mpps | 69.6, 74.0, 75.4 | 82.0, 91.7, 92.0 |
| Probe, 2 Mpps, summaries never saturated | | 69.2, 76.3, 77.4 |
| Probe, 45 Mpps | 78.7, 80.7, 81.6 | 88.0, 89.2, 92.0 |
| IPv6 | 48.2, 66.6, 67.3 | 67.6, 72.0, 72.2 |
| Mixed | 44.5, 54.3, 55.0 | 60.4, 60.4, 60.7 |
| Library, 2 Mpps | 68.6, 69.0, 69.9 | 73.5, 76.4, 79.1 |
| Library, 45 Mpps | 45.3, 46.8, 47.5 | 48.1, 48.6, 50.9 |

The library pipeline shares the parser, so it gained too. "After" includes a second summary per bucket,
of networks, which "before" did not have. Mixed frames gained no more than plain IPv4: a group with any
IPv6 packet runs 40 AES rounds instead of 20, and the general layout takes twice the instructions to parse.

## Roofline

Cycles per untagged IPv4 packet on machine B, at an assumed 3.2 GHz; the VMs have no cycle counter. The
floors assume 4 instructions, 2 stores or 2 AES instructions per cycle. "Before" is the fastest of three
timer profiles at 2 Mpps. The other two were 1.5 times slower. B was not profiled after the last change.

| Stage | Work per packet now | Floor | Before |
|---|---|---|---|
| Parse | 15 instructions, from about 25 | 3.8 | 9.8 |
| Hash | 20 AES rounds in 2 lanes | 5.0 | 9.2 |
| Destination summary | 9 instructions; about 3 during a flood; none once saturated | 0 to 2.3 | 6.0 |
| Staging | 13 instructions | 3.3 | 6.0 |
| Seal | About 13 instructions | 3.3 | 10.6 |
| Rate sample, locks, new pages, checksum, the benchmark's clock | | | 7.4 |
| Total | | 15 to 18 (180 to 210 Mpps) | 49 |

Twice the library pipeline at 2 Mpps would be about 23 cycles, within 1.5 times the floor.

## Loads that wait for stores

The first round of changes gained 15% to 20% on machine A, and almost nothing on B at 45 Mpps (77.3 to
78.6 before, 76.9 to 80.0 after). Sealing had even become slower there, from 3.5 to 4.8 ns. Its two passes
cost 5.5 and 9 cycles a key, which are the latencies of one and two dependent loads. That suggested that
each load waited for the address of the previous store, as it does with speculative store bypass disabled.
With that setting (`prctl`) on machine A, scattering, staging and counting took 6.3, 5.0 and 3.0 ns, in
the same proportions as B's 3.0, 2.5 and 1.8. B's guest reports no such mitigation, and I cannot see its
host, so the cause there is an inference.

`run_steps_in_groups()` does each step of such a loop for eight packets before the next step. Staging
then advances a cursor before it stores the remainder, so the writer has private cursors and publishes
them after each batch.

| Mpps | One packet at a time | Groups of 8 |
|---|---|---|
| A, store bypass disabled, 2 Mpps, one run | 43.7 | 79.4 |
| A, store bypass enabled, 45 Mpps, one run | 97.0 | 96.4 |
| B, 2 Mpps | 66.6, 72.5, 72.8 | 67.7, 78.2, 79.3 |
| B, 45 Mpps | 75.0, 77.1, 78.1 | 82.5, 87.1, 88.4 |

Groups of 16 exceed the registers: 66.4 against 84.6 Mpps with store bypass disabled.

## Each vector path alone

A scratch build disabled one path at a time. Both variants ran at once on one core of machine A, so that
they had the same interference. The table includes the changes that ingest-simd.md timed only in groups.

| Path | Replaced by | Case | Gain in three runs |
|---|---|---|---|
| Vector parser | Portable parser | IPv4 flood | 6%, 14%, 15% |
| Vector parser | Portable parser | Mixed | 78%, 79%, 81% |
| 16-frame groups (AVX-512) | 8-frame groups | Mixed | 4%, 5%, 6% |
| 512-bit AES | 256-bit AES | IPv4 flood | 4%, 13%, 13% |
| AVX2 slot index | Portable index | IPv4 flood | 5%, 7%, 14% |
| AVX-512 destination slots | Scalar, with MOVBE | 2 Mpps | −2%, 5%, 5% |
| AVX2 watches | Portable watches | Victim | 14%, 14%, 17% |
| Frequent destinations in the sample ring | A test per packet | Victim | 13%, 14%, 16% |
| Dropping consecutive duplicates | Staging them | One repeated packet | 70%, 71%, 109% |

Against the earlier table-driven parser, transposed parsing took plain IPv4 from 4.7 to 3.0 ns in B's
profiles. The shared AES kernel, which folds the second block into a round key, went from 4.3 to 3.8.
Sealing without a copy, the larger deduplication cache and the second and third frequent destination
were not timed alone.

## Saturated summaries

A summary that is mostly full prunes little but costs 2 ns a packet. The host summary now sets all its
slots once a quarter are set, the network summary at half, and the bucket's later packets skip them. The
benchmark's traffic reaches both limits early in a bucket at 2 Mpps, and I knew that when I chose the
second limit. `few_hosts_2m` has 10,000 destinations and never saturates; it is reported beside the
headline. The price is that a link with more destinations than that limit is no longer pruned.

## Failures and wrong guesses

Nanoseconds per packet on machine A, from stage microbenchmarks.

| Attempt | Result |
|---|---|
| Prefetch frames, spans or inputs in the parser | 2.05 without, 2.06 to 2.40 with. Frames already in L1 took 2.02, so instructions are the limit and not the cache, as I had assumed |
| Three loops for link headers, IP headers and stores | No gain on mixed frames |
| AVX-512 for untagged IPv4 | 1.76 against 1.62 with AVX2. Only mixed frames use it |
| Alternate hashing and staging every 32 or 64 packets, to overlap vector and integer work | 5.97 and 5.83 against 5.70 |
| Remember each key's rank while counting | 0.1 faster on A, and part of the regression on B |
| A byte per destination slot, stored unconditionally | 0.87 against 1.36, for 8 times the memory. Not kept |
| Test destination slots with a gather | 0.77 against 0.91, then 0.59 against 0.53. Not kept |

Fusing parsing with hashing was not built. It would save about 4 of 70 instructions, and the watches, the
rate sample and the sample ring read the stored inputs.
