// MPLS does not name its payload. An Ethernet pseudowire without a control word looks like IP if
// its destination MAC address starts with 0x45 or 0x6X, and the parser then misses the packet
// inside it. Recording both readings of such a payload needs no decision between them.
#pragma once

#include <span>
#include <vector>

#include "packet/packet_parser.h"

namespace bifrost {

struct PseudowireFindings {
  size_t mpls_frame_count = 0;        // Those that the parser reads as IP.
  size_t unreadable_count = 0;        // Pseudowires among them whose payload cannot be read.
  std::vector<ParsedPacket> packets;  // From reading their payloads as Ethernet.
};

PseudowireFindings find_pseudowires(std::span<const ByteSpan> frames, LinkType link_type);

}  // namespace bifrost
