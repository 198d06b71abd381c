# Labelling samples by their flows

## Problem

Three mechanisms estimated one fact: whether the victim had asked for a packet.

| Mechanism | Method | Limit |
|---|---|---|
| Connected hosts | Sampled the replies to up to 128 hosts for 0.3 s | A web server or NAT has thousands of flows. Each change of the list restarted its count |
| Solicited replies | Compared the rates of requests and replies, per server | Unanswered requests excused a reflection; resets and ICMP errors were excused by the rate of a flood |
| Backscatter | Compared rates per customer link | It delayed the order in the query |

Twenty `bug-*.md` entries patch them. A threefold web crowd still got all of its links limited, and a steady transfer hid an ACK flood.

## Options

| Option | Outcome |
|---|---|
| Connection tracking of both directions | Not built. Each forged packet would insert an entry, at up to 45 Mpps |
| "Who sent first", with a filter of received flows | Not built. A server answers within microseconds, but two mirrors differ by up to 50 ms, and two probes by their clocks. The error would prove forged requests |
| A table for a hash sample of the flows | Not built. The other samples would stay in the load |
| **Entries only for what own hosts send, looked up only for samples** | Chosen. A flood costs one vector test of its source per packet |

Without the order of the first packets, the role comes from what was sent: a TCP number that the sample acknowledges, a DNS query's
identifier, a client's port with one peer, or data that QUIC and WireGuard send only after a handshake. Any other flow is *answered*.

Requests, connections and answers have separate partitions, each with its own memory and packet budget, so the answers to a flood
displace only other answers. Generations of 4 s let samples of the past find the flows of their time. The bound is 2.8 million entries
of 16 bytes per direction and capture thread, at a load of 3/8 to 3/4.

The manager sends its samples to each probe that has flows of the victim. That costs one more local round trip unless all samples are
SYNs to services that answer, and it serves split routes, uploads and other members' samples alike.

## What a forger can do

| Attempt | Defense |
|---|---|
| Flood a known flow's addresses and ports | A flow may receive 64 packets for each that it sends, or 8 for a request |
| Repeat the reset or error for each of 2,000 answered SYNs, so that no flow has many samples | The pairs of samples that share a flow estimate the mean repeat count |
| Send a reflection's requests through the victim's member | Only packets that enter on a link of the victim count, or that leave without having entered elsewhere |
| The same from another customer link | That link counts only if it also carries the victim's connections or DNS responses. A customer that forges both directions of those succeeds |

## Ingest cost

`bifrost-bench ingest`, Mpps per core, ranges of three alternating runs on a host that was shared with builds:

| Case | 3ceab89 | First version | With the table |
|---|---|---|---|
| `probe_2m` | 52 to 57 | 43 to 45 | 52 to 56 |
| `probe_45m` | 55 to 66 | 48 to 49 | 58 to 60 |
| `ipv6_45m` | 47 to 52 | 41 to 42 | 48 to 50 |
| `victim_45m` | 46 to 51 | 37 to 41 | 45 to 46 |
| `hosting_2m` | 34 to 40 | 6.2 to 6.7 | 13 to 14 |

The first version was measured earlier, when 3ceab89 gave about 3% less. In one further series, two runs of the first two cases gave 38 to 40.

`hosting_2m` is the worst case: half of its packets come from own hosts, on 100,000 flows.

- I expected the table to be the cost. It was the search for ICMP errors: one scalar test per packet took 1.9 ns. The vector parser now
  tests eight or sixteen protocols at once. A group with ICMP parses its errors twice.
- Boost's flat map cannot prefetch. An own table at first gained little, because GCC removed the calls of functions that only prefetch.

A later profile put 46% of `hosting_2m` in the table, mostly in mispredicted branches. `FlowTable::add_packets` alone on that traffic, in ns per packet of the link, as the best
of two or three runs on a loaded Zen 5. Each row includes the ones above it:

| Change | ns |
|---|---|
| Before | 22 to 29 |
| A search of the own prefixes without branches | 13.5 |
| Four whole keys per cache line, compared without branches | 21.5: a loss, from the added instructions |
| Huge pages | 20 |
| A loop of its own for established segments | 11.2 |
| 16-bit tags compared in one word, and the prefix search in vectors | 7.4 |

The case then reached 28 Mpps where it had 16 to 23, but 3ceab89 has 53 to 71 on that machine. Two further changes, in Mpps over three alternating runs:

| Change | Machine | Before | After | 3ceab89 |
|---|---|---|---|---|
| Four whole hashes per line, compared in one SSE2 vector. The same idea had lost in scalar code | Idle Zen 3, which has no AVX-512 | 25 to 28 | 26 to 32 | |
| Also the keys and sequence numbers of eight packets at once, with AVX-512 | Shared Zen 5 | 30 to 32 | 35 to 47 | 54 to 73 |

On a second idle Zen 3, whose memory was slower, the result was 23 to 27 against 3ceab89's 48 to 51, so the first row's gain is within the noise between machines.
Both rows include a shortcut for IPv4 in the search for pseudowires, which changed nothing in the profile (2.2% before and after).

3ceab89's rate is **not** recovered, and the table is not the only reason. Of a profile's samples on the Zen 5, of which about 72% are timed, the table's update has 11% and its keys 3%, where both had 21%. A third of the update is the
wait for one line of a 4 MiB table. The test for partial checksums has 6% and the search for pseudowires 2%, and 3ceab89's profile shows neither. Reaching its rate
needs a table that skips most packets, which leaves their flows unproven, and `offloads = "off"`.

**ACK floods** were reported to cost many times what SYN floods do. `victim_acks_45m` does not show that: 54 to 56 Mpps against 51 to 53. Neither do IPv6, a single flow or 4 Mpps. The one path that I
found to favor SYNs is a flood that forges the member's own sources, since the table takes four times as many ACKs a second as SYNs. That was not measured before these changes. Now a
packet beyond its budget gets no key, and such floods reach 52 Mpps with ACKs and 47 with SYNs, or 34 and 37 at 4 Mpps (one run).

`bifrost-bench probe` at 2 Mpps without own hosts' flows, one run each: 0.59 cores and 124 MiB before, 0.59 and 123 after.

## Rates of links

Links count by filter, and a filter cannot express a label. A rule drops both kinds of packets alike, so the samples' unproven fraction on
the link scales its count. A pulse between two rounds has no samples; a peak above 1.25 times the proven rate still renews the rule.

The victim's baseline loses only as much proven traffic as is proven now. Otherwise a route that hides the victim's packets would turn all
usual traffic into a surplus.

A steady transfer still hid an ACK flood after this. "Length 20" matched under 15% of the normal packets, because the transfer was most of
them, and that signature then needed 8 times the clients' rate. Such a signature is now rejected.

Two errors showed only in `bifrost-bench victims`. A connection's data counted as repeats of its SYN-ACK, which got a NAT's crowd limited.
And a failed probe of the victim's link kept the other probes' flows from counting, which got all six links of a web crowd limited.

## SYNs

- **Closed ports.** Which services answer was inferred from the sampled handshakes, which needed 16 targets and few services. The table has
  an entry for each address and port that sends a SYN-ACK.
- **Hidden answers.** If nine tenths of a link's SYNs get no visible answer and are not retransmitted, its completed handshakes say nothing
  about them. Clients whose answers take another route look the same, so the verdict is `undecided`.
- **A rule that drops ACKs** makes clients fail. Only the passed fraction of the link's handshakes counts; if that leaves too few, the rate
  test decides. Meanwhile no order travels with the query, because the ingress would count them all.

## Still undecidable

One host's flood that an ephemeral port answers equals a call. A UDP service without a known handshake has only answered traffic, so its
crowds depend on the rate test, and on ceilings that do not rise within 90 s of an incident of their protocol.
