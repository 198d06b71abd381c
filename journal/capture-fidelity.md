# When a capture differs from the wire

**Partly superseded** by [unreadable-input.md](unreadable-input.md), for link headers and offloads.

## Problem

"Not seen" is a definite answer, so it is wrong whenever the probe's or the uploader's view of a packet
differs from the packet on the link, or the packet was lost on its way to the probe. The
[second specification review](specification-review.md#second-review) found such cases.

## Short merged packets

I sent three TCP segments with 100 bytes of payload over a veth pair with GRO on. tcpdump showed one
packet of 340 bytes, whose checksum field, 0x8d6e, was the pseudo-header's sum, as `tcp4_gro_complete`
sets it. Release 0.1.0 applied that test only above 1,500 bytes.

The test is not proof. A single packet has the same partial checksum under checksum offload, one valid
checksum in 65,536 equals it by chance, and any sender can forge it.

| Option for an upload | Result |
|---|---|
| Skip every packet with a partial checksum | Loses traceable packets, and a flood could make itself untraceable |
| Split it into its segments | The segment size is not in the capture |
| Trace it, and list it as `merged` only if nothing matches (chosen) | Neither a wrong answer nor a lost match |

The chosen rule also covers TCP packets above 1,500 bytes with a complete checksum, which may be jumbo
frames or merged in hardware, and UDP packets whose unfinished checksum is part of the digest.

| Option for a stream | Result |
|---|---|
| A gap for every partial checksum | Chance alone gives 30 a second at 2 Mpps (calculated), so the gap never ends. A router's own packets and a forger have the same effect. It also parses every packet twice |
| Verify the whole checksum first | The documented snapshot length is 256 bytes, and offloaded single packets still fail |
| Check only for an hour after an oversized packet (0.2.0) | An oversized packet cannot come from the wire, and already causes a gap and a log line. A correct setup pays one branch per batch |

That missed short packets that are merged before a stream's first oversized one, so a link with only small
segments answered "not seen" with full coverage. A wrong "not seen" on an inbound link can turn transit
into an entry. Each objection to the first option has its own remedy, and the probe now combines them:

| Objection | Remedy |
|---|---|
| Parsing every packet twice | Test at most 50,000 frames a second. A quiet link is tested completely |
| Chance | Require 7 among 1,024 frames: about 3e-19 per tested frame (calculated). The gap is extended back to the first |
| One chance match in a flood of identical packets | Count distinct digest inputs |
| The router's own packets | Ignore the TTLs 1, 64 and 255 |
| A forger | None. It costs "unknown" instead of "not seen" on links that its packets cross, and matches still count. `detect_offloads = false` removes that |

Rarer merges are still missed, as are answers given before the seventh packet: their pcap records equal
those of single packets under checksum offload. An exact design would record a per-flow marker for each
partial checksum and answer "unknown" for only that flow. It needs the test on every packet and a second
lookup per sample, and was not built. `af_packet` has the kernel's mark and is exact.

A probe that records a UDP packet before its checksum is finished has another digest than later hops.
That needs a sender on the probe's own host. Leaving the checksum out of the digest would fix it, but
would invalidate stored buckets and change the wire protocol, so the docs ask for `tx off`.

## Loss on the way to the probe

ERSPAN types II and III number their packets, and pcapng can carry drop counts. Both were ignored.

RFC 2890 keeps the last number per session and treats a lower one as out of sequence. After a router's
restart, that would hide losses until the old number is reached. Following every number instead gives a
permanent gap if a session has two counters. The tracker therefore keeps up to 256 counters, and a
packet continues the nearest one below it. Reordering gives a false gap, which is the safe error. No
hardware router was available to test against.

A fanout group may spread one session over threads, each of which would see most numbers as missing.
The check is off there; a tracker shared among threads was not built. Loss also shows only when a later
packet or statistics block arrives, so an answer before that is still "not seen". Mirror ports, VXLAN and
pcap carry no count, and no receiver can tell their loss from silence.

## Link headers that hide IP

Every unknown EtherType counted as "not IP", which is no gap. A tap on a MACsec link therefore answered
"not seen" for all traffic, with full coverage. Four types that are known to enclose IP now give a gap.
Treating every unknown type so would let any vendor's keepalive cause a permanent one.

## Skipping unmatched packets was wrong

One ordinary packet in 65,536 has a checksum that equals its pseudo-header's sum. Skipping every
unmatched packet with a partial checksum removed such packets from traces, which simulation seeds such
as 471226 found. They now stay in the result, with `may_be_merged`.

### Cost of the offload detector

`bifrost-bench ingest` on an idle VM, three alternating runs, in Mpps. The detector was not timed apart
from the probe's other changes in 0.3.0.

| Case | 0.2.0 | 0.3.0 |
|---|---|---|
| Probe, 2 Mpps | 87.1, 86.3, 86.3 | 86.0, 84.9, 84.4 |
| Probe, 45 Mpps | 89.1, 88.4, 85.2 | 80.3, 86.3, 87.1 |
| Library pipeline, 45 Mpps, which did not change | 44.7, 45.6, 44.6 | 42.8, 41.4, 44.3 |

The probe's medians fell by 2%, and the unchanged library's by 4%, so any cost is within the noise. The
cost while an offload is evident, when every frame is parsed twice, was not measured.

## Signs of a merged packet in 0.4.0

| Source | A packet counts as merged if |
|---|---|
| `af_packet` | The kernel marks it, or it exceeds `mtu_bytes` |
| A stream or tunnel | pcapng marks it, or it exceeds `mtu_bytes`. Also if it has a partial checksum (the pseudo-header's sum), once the input has shown oversized packets or many such checksums |
| An upload | pcapng marks it, or it exceeds 9,216 bytes, or 1,500 with a partial checksum. An unmatched packet with a partial checksum, or TCP above 1,500 bytes, is flagged `may_be_merged` |
