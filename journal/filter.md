# The filter of a sealed bucket

Machines A and B are described in [ingest.md](ingest.md).

## Problem

A link's rate can grow twentyfold within a second, and that second is the one to be traced. A filter
sized before its packets arrive is either mostly empty or saturated. The targets are at most 20 bits
per packet and a false-match rate of at most 2e-5 at any load.

So hashes are staged, and the filter is built when the count is known. What remains is its structure.

## Sorted fingerprints or split-block Bloom

`bifrost-bench filters` builds both from the same staged hashes: 8 buckets of 2 million packets,
medians of 3 runs. Ingest includes parsing and hashing. A lookup covers all 8 buckets.

| Filter | Bits per packet | False-match rate | Ingest, ns (A / B) | Absent lookup, ns (A / B) |
|---|---|---|---|---|
| Sorted fingerprints | 19.0 | 1.5e-5 | 11.7 / 21.3 | 379 / 439 |
| Split-block Bloom | 19.0 | 5.5e-4 | 13.7 / 19.0 | 91 / 188 |
| Split-block Bloom | 24.0 | 1.6e-4 | 14.6 / 19.1 | 91 / 196 |
| Split-block Bloom | 37.0 | 1.9e-5 | 15.1 / 19.0 | 93 / 189 |

Machine B used the portable hash here. I expected Bloom to build much faster. It does not, although
my Bloom builder had less tuning. Its lookups are 2 to 4 times faster, with one memory access against
three. But it needs 37 bits to meet the rate, which is 700 MB instead of 360 MB at 2 Mpps, so sorted
fingerprints won. The Bloom design is in `bench/alternatives/`.

## Choices within the design

- **32-bit staging.** The partition index supplies 8 more bits, and 40 bits are enough for 4 million
  keys at 2^-16. That halves the staging memory of 64-bit hashes, but a bucket must close at 4 million
  packets. A 45 Mpps flood then makes 11 buckets a second, and a lookup pays for each. In return, the
  open bucket that a lookup scans is never larger than 16 MB.
- **Uneven scaling.** Mapping 2^32 remainders onto a range that is not much smaller makes some values
  likelier than others, which raises the rate by up to 12%. A few extra slots cancel that, so every
  bucket can state the same bound. Of 65.5 million absent packets, 1,000 should match. The tests count
  1,021 at 2 million packets, 985 in one bucket of 45 million, and 862 at the staging limit. My test
  first expected 1,000 there too; the correction is a worst case, and the exact expectation is 895.
- **An offset every 16 slots** costs 1 bit per key, and nearly always puts a group's unary counts in
  one 64-bit load.
- **Approximate deduplication.** A surviving duplicate costs only space, so a branch-free
  direct-mapped cache is enough. One packet repeated 43 million times a second is ingested at 89 Mpps
  and stored in 0.85 bits per packet, nearly all of it background traffic.
- **The open bucket is scanned, not indexed.** An index would cost every packet a random write. A
  lookup instead puts its samples into a small table and reads each partition at most once, so 5,000
  samples cost no more than one pass.

## Not solved

A lookup in filters that are not cached costs about 47 ns per bucket, although each access is
prefetched. Independent random loads take 9 to 22 ns each on machine A, so the number of accesses is
the limit. Storing each group's unary counts next to its fingerprints would remove one of the three,
for 0.5 bits per packet. It was not built.

The lookup figures in this entry predate a change that rejects misses by scanning the group's
fingerprints. `docs/performance.md` has the current ones.

## Stored layout, format version 1

The filter is little-endian. It starts with a 32-bit partition count `P`, a power of two. Each
partition then has three 32-bit values: its offset, its slot count `S` and its key count `N`. Eight
bytes of padding follow the last partition. A partition is:

| Size | Content |
|---|---|
| `S / 16` × 16 bits | The index of the first fingerprint of every 16th slot |
| `S + N` bits, padded to 16 | For each slot, one 0 per key and then a 1, least significant bit first |
| `N` × 16 bits | The fingerprints, in slot order |

To look up a digest input, take the first 8 bytes of its AES-128 CBC-MAC, under the bucket's
key, as a little-endian number `h`. The partition is `(h >> 32) mod P`. With
`v = ((h mod 2^32) × S) >> 16`, the slot is `v >> 16` and the fingerprint is `v mod 2^16`.
