# 45 Mpps through a real probe

## Problem and roofline

The in-memory pipeline omits sockets, disk, queries and locks. Four cores at 45 Mpps allow 89 ns a
packet. The pipeline of a victim's probe took 20 to 30 ns on this machine at the time, and a pcap stream
adds a kernel copy of 76 bytes a packet, 3.4 GB/s in all. I expected about 40 ns and a wide margin. The
first version of `bifrost-bench probe` measured 74 to 80 ns and was not lossless.

## Profile

At 45 Mpps on a loaded machine, as shares of the probe's CPU time:

| Part | Share |
|---|---|
| Clearing new pages (slow on first use in this VM; includes startup) | 15% |
| Copying from the socket | 8% |
| Splitting records and parsing | 9% |
| Hashing and staging | 6% |
| Watch counts | 6% |
| Sample ring | 4% |
| Sealing | 4% |
| Searching buckets | 4% |
| Scanning trial counts | 4% |
| The rest: no symbol above 1%, the largest in the kernel's TCP code | 40% |

## Changes

Each change by itself, in three alternating runs at 30 Mpps under a load average of 40 to 70:

| Change | Cores used |
|---|---|
| Before | 3.19 to 3.24 |
| Trial counts in flat maps with integer ranges. A fast link has hundreds of buckets, and every watched lookup scanned them as trees | 2.94 to 3.00 |
| A separate lock for input progress, so that a lookup does not wait for a batch | 2.88 to 2.91 |
| Large receive buffers, and a stall only if they fill ([input-stalls.md](input-stalls.md)) | 2.80 to 2.84 |

My first comparison of these ran one binary nine times, because a build had failed. It gave 76 to 97 ns
a packet, and looked like a gain. That is the noise of this machine when its load changes.

Together, with the inlined sample partition, alternating on an idle machine for 6 s at 45 Mpps:

| | Lossless runs | Unknown answers | Worst sender lag | Cores used |
|---|---|---|---|---|
| Before | 0 of 3 | 91% to 92% | 72 to 177 ms | 3.30 to 3.58 |
| After | 3 of 3 | 0 | 1 to 3 ms | 3.28 to 3.42 |

Buffering mattered more than CPU time. Three capture threads saturate at 50 to 55 Mpps. Four read all of
60 Mpps in one run, but with senders up to 152 ms behind and 89% unknown answers.

## Longer runs and AF_PACKET

A 30 s run at 45 Mpps recorded every packet but had 19% unknown answers. The benchmark did not yet
report gap reasons. I attributed them to a reader that never found its socket empty, and added
checkpoints for that. Under a load average of 60, a 30 s run at 20 Mpps with checkpoints had 3% unknown
answers, with senders really blocked for 238 ms.

One repeat on an idle Zen 3 had no unknown answer in 150,001 at 45 Mpps, on 2.87 cores (64 ns a packet),
with a worst sender lag of 24 ms. It also had the changes of [ingest-simd.md](ingest-simd.md), so it does
not show whether the checkpoints or the lower CPU use removed the unknown answers.

AF_PACKET was lossless at 4 Mpps on 0.85 cores. The senders stop at 4.2 Mpps, so the probe's own limit
is still unknown.

That limit came from sharing three rings. With 14 rings, the senders reach 9 to 10 Mpps, and the probe
still loses no packet. Three runs of 3 s each on an idle Zen 3, with the probe on four cores:

| Variant | Probe's ns per packet at 8 Mpps | Senders' highest Mpps |
|---|---|---|
| 14 rings | 184, 190, 194 | 9.7, 9.8, 10.2 (47 unpinned senders) |
| Also a prefetch 2 KiB ahead in the ring, and 28 pinned senders | 193, 195, 211 | 9.2, 9.4. Both changes were removed |
| 28 rings, on another VM | 315, 316, 322 | Not reached |

With 28 rings no packet was lost, but 72% to 76% of the answers were unknown with the reason `busy`. The
threads' staging, 1.9 GB, exceeded the default memory limit of 1.6 GB, so every lookup went to the disk.
The default now adds the staging in use. In one run each at 2 Mpps with 28 rings, on a busy machine,
unknown answers fell from 15,603 of 19,988 to none.

## Stalls at 45 Mpps

With lookups, three readers and six senders, 35 to 95% of the answers were `stalled` in runs of 6 s on an idle Zen 5, on 6 and on 16 CPUs alike. No packet was lost, but the senders were 14 to 243 ms behind.
The gaps are right: at 570 MB/s a stream, a sender with the default `sender_buffer_bytes` of 1 MiB drops after 2 ms. Each reader is about 75% busy, so it takes three times a pause to recover from it, and
the first use of the filters' pages is slow in this virtual machine.

- The cheaper checksum test changed nothing measurable: 62 to 68 ns a packet against 65 to 69.
- A buffer of 256 MiB did not help on a loaded machine, where the senders fell a second behind. Waiting lookups then delayed the rotation of buckets until staging overflowed.
- A capture thread no longer prefaults a new staging area under the lock. The gain was not measured on an idle machine.

### A buffer in the probe

More readers did not end the gaps. With four threads on six cores of an idle Zen 3, all six runs still had a third of their answers `stalled`, although no sender was over 19 ms behind. A third is what one gap in a run's
first second gives, since later lookups keep asking about that time. A profile by 100 ms showed extra work at the flood's onset, in growing and halving the sample of SYNs. The kernel's buffer is
bounded by `tcp_rmem`, which the probe cannot raise, and holds 10 to 50 ms of such a stream.

Receiving is a quarter of a reader's time. A reader that has recorded 1 MiB of a stream and finds more now moves the rest into prefaulted memory, and records it from there with the arrival times of its read.
Lookups wait for it as for any lag. A reader that keeps up copies nothing more than before.

With the buffer, 2 of 6 runs on an idle Zen 3 had no unknown answer, against none of 13 before, on another VM. Three had a `stalled` gap, and three overflowed the staging memory, which no earlier idle run had.
A reader that catches up exceeds 45 Mpps and releases its waiting lookups at once, which probably delays the rotation of buckets; that was not traced.

Three threads on four Zen 3 cores have little headroom with or without it: the probe takes 3.1 to 3.7 cores there. The copy from the socket is 11% of the busy time, hashing 7%, and splitting
records, the checksum test and parsing 4% each. No single item is left that would free a core.

## Open

- Reusing the memory of expired buckets and writing segments with `O_DIRECT` would address the largest
  item of the profile.
- Staging drops packets if the event loop is 190 ms late at 45 Mpps. A capture thread should wait instead, now that its ring is deep. That is the next step for pcap streams.
