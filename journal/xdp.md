# The XDP back end

## Problem

Admitting retransmitted SYNs needs state for every SYN of a flood. nftables spends about 2.7 µs and
a set element on each, so it covers a few hundred kpps per core. A 30 Gbps flood has 45 Mpps.

## The retransmission table

The deciding figure is the false-positive rate, not the memory. Every false positive takes a token
from the clients' class. If that class allows 1,000 pps, a 45 Mpps flood needs a rate far below 2e-5.
These were calculated, and only the last was built:

| Option, 512 MiB at 45 Mpps | False positives | When overloaded |
|---|---|---|
| Seven rotating Bloom words per cache line | About 4e-3: 180 kpps | Admits the whole flood |
| 13-bit fingerprints, 32 per line | About 4e-3 | Forgets sooner |
| 24-bit fingerprints with an 8-bit timestamp, a ring of 15 per line | At most 15 / 2^24 = 9e-7 | Forgets sooner |

The ring needs no clearing and touches one cache line. An entry survives 1 s at 45 Mpps with a
probability of 99.95%, 2.5 s with 63% and 3 s with 36%, so stacks that wait 3 s suffer at the design
rate. A unit test checks both the survival and the false positives at that load per line.

The hash is multilinear with random keys, not a PRF. Finding a collision gains an attacker nothing
over sending a SYN twice, and evicting a chosen client needs its sequence number.

The first version counted every later copy as a retransmission. A flood of identical packets then
took the whole class. Now a SYN counts at most once in 0.5 s. That made two overlapping rules
interfere, so the rule's slot is part of the hash.

The 8-bit timestamp was a mistake: it wrapped after 17 s, and only other SYNs evict an entry. Below
about 8 Mpps, a capture that was replayed every 20 s found its own entries, and 94% of it passed. An
entry is now the sum of a 32-bit hash and a 32-bit timestamp. Subtracting it from the new entry gives
the age for the same SYN and a random number for any other, so the false positives are unchanged (41
of 2^32 values) and the period is 9 years. nftables and the lab's router keep whole times, and their
tests of a replay passed unchanged.

## Speed of the first version

`bifrost-bench dataplane`, on a shared 32-core AMD EPYC VM at a load average of 15 to 25. The first
plan was to generate packets with the live-frames mode of `BPF_PROG_TEST_RUN`. The development kernel
refuses that mode, so packet sockets send them, at about 2 µs each, and a control interface gives the
cost to subtract. The first control used an unknown EtherType. That spared the sender work which IP
frames cause, and made a plain XDP rule cost 240 to 280 ns; with IP frames for another MAC address it
is 135 to 150 ns.

| ns per packet, three runs | Plain rule | With classes |
|---|---|---|
| nftables | 591 to 763 | 2,631 to 2,887 |
| tc hook | 232 to 258 | 604 to 716 |
| XDP | 135 to 150 | 542 to 685 |
| XDP, table of 1 MB | | 257 to 377 |
| XDP, 1,000 rules (one run) | 266 | 1,106 |
| One dependent random access to 512 MiB in user space, 4 KiB pages | | 349 to 397 |
| The same with huge pages | | 208 to 231 |

The profile puts over 80% of the programs' samples in the function that reads the table, and classes
add little more than one random access. That is the roofline of this design on this machine: BPF has
no prefetch instruction, and maps use small pages. Shrinking the table at low flood rates would double
the benchmark's figure and change nothing at the rates that need the speed, so it was not built.

Smaller choices, not measured alone: the coarse clock instead of the exact one; a bucket that drops
without a write; a bitmap in front of the binary search of verified sources.

## Many rules

The trie cost a flood of 1,000 rules about 60 ns more than one rule, each change sorted all rules again, and the slots ended at 1,024. These
figures are ns per packet above a bare drop, back to back in a test run, on a host whose speed varied twofold from minute to minute.

| Step | One rule | Flood of all rules | No rule matches, few and many rules |
|---|---|---|---|
| Trie, 1,000 rules, three runs | 89–114 | 152–171 | 23–28 and 74–90 |
| Hash per prefix length, one cache line per rule, no calls; 10,000 rules; one run | 29 | 50 | 9 and 13 |
| The same through veth | 59–77 | 508 | 143 and 162; the trie had 51–64 with one rule |
| With a Bloom filter of 8 KiB before the chains, through veth; one run | 109–113 | 530 | 20 and 20 |

The lookup, the inlining and the clock were changed together and not measured alone. This kernel returns through thunks, so the six calls
of the old path probably made most of its 95 ns. The coarse clock's helper went too: the verifier inlines `bpf_jiffies64()`, and the exact time is cached per tick.

The first table had 256 KiB of chain heads with tags. That made unmatched traffic slower than the trie wherever other work evicts it, hence the filter.
Each prefix length in use is one more hash: nine lengths of IPv6 cost unmatched traffic 81 ns against 16 (one run). A trie of chains would
stop at the first hit, but must relink all inner prefixes when an outer one changes.

CPUs take 100 µs of a high rate at once, so that passing packets share no write. A rule that passes everything costs 32 ns on one CPU and on three. The
old bucket showed no contention on three CPUs either (96 against 99 ns), so this gain is unproven here; it shared its time with the calls.

## What stands in the way

**A flood of 10,000 rules** reads a chain head, the rule's line, and the counter behind its pointer: about 930 KiB in all, against 1 MiB of L2 cache that
the host shares. A dependent read of 1 MiB took 48 ns in user space here, so a ratio of 1.3, which allows 9 ns, needs state that no exact table of 10,000 rules fits.
Runs on a quieter host had about 1.7. Counters in one mapped array would save one of the three reads, and would change the pinned format.

**Classes** need one read of a random line in 512 MiB before the verdict, and BPF can neither prefetch nor see the next packet. That read
alone took 410 to 580 ns, which is over half of 3ceab89's 760 to 860. A profile of the version with huge pages had 85% of its samples on it.

| Idea | Result, in ns |
|---|---|
| A Bloom filter with three bits, in place of one, before the verified sources | Part of the 100 that the whole rewrite saves; not measured alone |
| Huge pages, through 16,384 inner arrays of 32 KiB, which the kernel takes from its direct mapping | Built. With fragmented memory, 620–730 on veth against 560–690. On a fresh machine, 240–260 back to back against 190–1,110, and 390–580 on veth against 380–790. **Removed:** Linux 6.1 waits for a grace period per array, 8.7 s for 512 under QEMU, so a first start would take minutes |
| A table of 32 MiB, or of 1 MiB | 320 and 290 on veth, which is under half. `retransmission_table_bytes` gives that to a router whose floods stay below 2.7 Mpps |
| Shrinking the table while the rate is low | Not built. It would meet the target at the benchmark's 0.15 Mpps and gain nothing at 45 |
| Dropping first and looking up in batches | Not built. Each new client would need a second retransmission |

A denser table cannot help. One second of 45 Mpps at 20 bits a SYN is 112 MB, which no cache holds. On an idle Zen 3, in three runs, classes cost 440 to 490 ns with 128 MiB, and 530 to 730 with 512 MiB, against 3ceab89's 610 to 710.
Huge pages shorten the bare read from 280–390 to 170–230 ns, which would leave a ratio of about 0.6 to 0.8. On that machine a flood of 10,000 rules cost 1.2 to 1.9 times one rule back to back, and 3.3 to 6.6 times through veth.

Debian's 6.1 verifies about 190,000 instructions for each program, of the million that it allows.

## State across restarts

| Option | Assessment |
|---|---|
| Find the attached program's maps by ID | Needs `CAP_SYS_ADMIN` |
| A file in the data directory | A restored disk would revive a revoked rule |
| Pin all maps and keep the old program | Fixes the tables' layout for every later version |
| Pin one Protocol Buffers record per rule, rebuild, and swap the program atomically | Chosen. The counters and the SYN table are pinned too |

Expiry is an absolute time on the kernel's monotonic clock, so a frozen enforcer cannot extend a rule
and the two transactions of the nftables back end are unnecessary.

## Surprises

- XDP drops packets before `AF_PACKET` sees them, so a probe on the router counts only what passes.
  Generic XDP has the same effect and is slower, so the fallback is a tc filter instead. In runs of
  170 s, leases under native XDP were renewed throughout.
- A recent kernel accepted the program at once. Debian's 6.1, under QEMU, rejected it twice: it lost
  an index's bound across a 32-bit subtraction, and derived no lower bound from `!= 0`. **Load every
  change to the BPF source on 6.1.** All unit tests pass there, and the systemd unit starts and restarts.
- Returning one of libbpf's option structures by value leaves its padding undefined, and libbpf then
  answers `EINVAL`.
- An `ingress` qdisc accepts a filter for egress and runs it on inbound packets.
