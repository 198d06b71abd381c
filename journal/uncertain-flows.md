# Merged packets and pseudowires under default settings

Both were `not seen` unless the input declared them. A gap for every suspect frame is safe, but one packet in 65,536 has a partial checksum
by chance, so a busy link would never be covered.

## Merged packets

The packets that an offload merges belong to one flow. Each bucket therefore lists a 32-bit hash of the flow of every packet with a partial
checksum, and an unmatched sample of a listed flow is `unknown`. Other flows keep their coverage. A bucket with over 16,384 such flows is a gap.

## Pseudowires

An MPLS payload that starts like IP is recorded both as IP and, if it parses, as Ethernet. The wrong reading adds one digest that no
sample has. An unreadable payload is a gap if it cannot be the IP packet that it resembles, as with a wrong IPv4 checksum.

One case remains: an encrypted pseudowire whose destination MAC address starts with 0x6X. Its EtherType is at the offset of bytes 4 and 5 of an
IPv6 source address, and IPv6 has no header checksum. The same bytes can thus be a valid IPv6 packet from a network such as
`2001:db8:88e5::/48` and a MACsec frame. A default that makes them a gap lets any host on that network, or one that forges it, remove a link's
coverage; one that does not answers `not seen` for the hidden packet. No default is right for both, so `pseudowires = true` remains. It takes a
MAC address whose last two bytes, read as the payload length, are within `mtu_bytes`, or the frame is a gap as merged.
