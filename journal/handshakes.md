# Joining handshakes under a flood

## Problem

A label needs the SYN itself, because its digest is what gets traced, and the SYN-ACK does not repeat its
identification, window or TTL. The probe must therefore keep SYNs before it knows which few are answered:
5,000 of 45 million a second. The directions arrive on different threads, in either order. Ingest may cost
10% more, which is 0.9 ns a packet.

## Options

| Option | Outcome |
|---|---|
| Keep all SYNs for 250 ms | Rejected by arithmetic: 11 million records, and 40 ns each to store and join |
| A table shared by the capture threads | Rejected: a cache miss and a lock per segment, and an ACK read before its SYN-ACK finds nothing |
| Sample all three segments by a flow hash | A hash per flood packet exceeds the budget, and a flood with one flow is all or nothing |
| Skip over SYNs at random; sample SYN-ACKs and ACKs by flow hash only beyond their budgets; join on the event loop | Chosen |

The first budget was a fixed 524,000 SYNs a second per thread. A flood of 2 Mpps on four threads then had every
SYN kept, at five times the cost of its digest. The budget is now 65,000 a second or one in 64. One thread at
45 Mpps gave 164 outcomes in 2.75 s, and an answer rate of 5,167 for a true 5,000.

## The wait

A fixed 250 ms labels every client of a distant link as a forger until its ACK corrects that. The wait therefore
covers 99% of the recent delays below 900 ms; longer ones are retransmissions. The delay is the age at which the ACK
was last known to be missing, because read times are only as fine as the drains. The bound of 900 ms
[later became 4 s](burst-diagnosis.md).

## Cost

`bifrost-bench ingest`, medians of five alternating runs on one pinned core of a loaded machine, in Mpps. The old
build has the same benchmark. The new figures include the digest path's own gains since 7aa497a.

| Case | 7aa497a | Now | Worst runs, old and new |
|---|---|---|---|
| `probe_2m` | 102.5 | 104.6 | 95, 101 |
| `probe_45m` | 116.5 | 123.1 | 111, 113 |
| `victim_4m` | 67.2 | 68.8 | 66, 66 |
| `victim_mixed_frames_45m` | 73.9 | 69.9 | 67, 64 |
| `victim_45m` | 112.1 | 99.1 | 109, 89 |
| `hosting_2m` | 79.1 | 53.9 | 75, 49 |

The last two miss the 10%. `victim_45m` lasts 3 s, so it includes the first slices' buffers and page faults.
In `hosting_2m` every packet is an ACK that passes the prefix bitmap and half go to own hosts; each needs a flow
rank, which is 3.7% of a core instead of 2.5%. Vector code for the rank and the sample partitions is the next step.

| Change | Gain |
|---|---|
| No ceiling entries for single samples, admission to a full profile by weight, an inlined ACK loop | `hosting_2m` from 25 to 51 Mpps |
| TCP flags as bit sets, by AVX2 blends, instead of an index list | From 2.9% to 1.2% of the profile of `victim_45m` |
| Two passes, so that no store has a late address | None; the sample ring got slower. I had guessed at disabled speculative store bypass, which was enabled. The loops are bound by their instruction count |

## Clients behind a downstream rule

In `early` 310004013, a rule on an outbound link dropped nine tenths of an innocent link's SYNs. Its clients retransmitted, so its count tripled and
passed its ceiling. The victim had 20 of its samples, none with an outcome and no two of one connection, so the link looked like a flood with hidden
answers. The mistake was to read "no retransmission among the samples" as "no retransmission": a pair shows only if both SYNs are samples.

When under half of a link's count reaches the victim, its SYNs now count as retransmitted, whatever dropped them. The rate test then needs 8 times the earlier
peak, which is below L4's 10. A flood below that is still found by the test for abandoned SYNs, whose samples come from before the rule.

The first version compared an entry's own delivered rate with its link's whole count. On an outbound link, transit then passed for dropped SYNs, and
`irregular` 200807555 missed its deadline. The comparison now uses the entry's part of the count.
