// A capturing host's offloads can show a packet that differs from those on the wire. The pcap
// format has no flag for that, but Linux's GRO and TSO leave a partial checksum, the
// pseudo-header's sum, in every merged packet. A single packet has one too under checksum offload,
// and by chance with probability 2^-16, so it is not proof.
#pragma once

#include "packet/packet_parser.h"

namespace bifrost {

// True if the checksum is partial, and the packet is a TCP segment that can consist of several, or
// is UDP, whose checksum is part of the digest input.
bool may_differ_from_wire(const ParsedPacket& packet);

}  // namespace bifrost
