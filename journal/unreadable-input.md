# Input that cannot be read, and uploads that crowd out alerts

## Link headers

The parser had a list of four EtherTypes that might hide IP, and called every other frame `not_ip`. Packets
behind 802.1BR, SGT, FabricPath, PBB, NSH and SNAP were therefore "not seen, complete". Extending that list
would fail again on the next vendor tag, so the default is inverted: a list of protocols without IP, and a gap
for the rest. The cost is that one proprietary keepalive a second makes unmatched samples `unknown`; the gap
gives the lost fraction, and `doctor` names the cause.

Pseudowires stay closed and are now a gap. Opening them needs a guess about the control word, and would digest
customers' private traffic. Guessing from the bytes that a pseudowire only resembles IPv6 was rejected: the test
would read the source address, which the attacker chooses.

## Refused streams

A gap at the instant of the refusal would cover packets sent at once, but not those of a sender that retries each
minute. The gap now lasts while streams hold every slot. Connections without a file header are closed first, so
idle ones no longer cause a refusal. A host outside `senders` causes no gap, or anyone could make a link `unknown`.

## Offloads

The documented setup left segmentation offload on. The managers' queries cross the probed link in merged TCP
segments, so the gaps began with the incident. The system test missed it because its veth helper turned the offloads
off; it now keeps the defaults and runs the documented command. The probe reads the interface's features, so that
`doctor` fails before any packet is merged. Letting the service change them was rejected: it alters a router's
forwarding performance unasked.

## Uploads

| Option against 2,100 stalled uploads | Verdict |
|---|---|
| Evict after 1 s without progress | A byte every 0.5 s defeats it, and an alert in the first second fails |
| Evict the transfer with the oldest progress, however recent | **Chosen** for connections |
| One memory budget with a reserve for bodies under 16 KiB | A large Alertmanager group does not fit the reserve |
| Separate budgets, in which a stalled transfer yields | **Chosen** for memory |

A 63 MiB trace took 472 MiB: the body, 88 bytes per parsed packet, 72 per sample, and the whole JSON. Packets are now
visited in place after a validating pass, each batch is encoded when it fills, outcomes refer to links by index, and
the JSON is written in chunks. The peak was 109 MiB for IPv4 and for IPv6, with three such uploads offered at once
to a manager of two members, and no packet matching. Compressed captures are named and refused: inflating one would
let a small body bypass the upload budget.

## What only the operator knows

Three pairs of situations give a probe the same bytes at the same times, and need opposite answers. No rule on the input is right for both.

| One situation | The other | Resolution |
|---|---|---|
| An offload merged a short packet and left its checksum partial: a gap | The sender forged that checksum, or 1 packet in 65,536 has it by chance: no gap | `offloads = "on"` or `"off"`. The default still needs 7 such packets in 1,024 |
| An MPLS payload is IPv6 | It is a pseudowire whose MAC address starts with 6 | `pseudowires = true` makes each a gap. Listing labels was rejected, because LDP reassigns them |
| A stream is 1 s late | Its sender's clock was set back by 1 s | `unknown`, which is true in both, until the sender reconnects |

A late ACK and a slow client's ACK are also the same packet, so a handshake may complete for 9 s, and a flood can delay its limit by that.

On GRE, SIT and PPP interfaces, a frame may or may not start with a link header. A cooked packet socket would hide that, but it
allows no `PACKET_VNET_HDR`, and so loses the offload flag. The ring therefore stays raw, and the probe reads from the kernel's
network offset with the kernel's protocol.
