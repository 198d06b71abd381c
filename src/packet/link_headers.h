// Finds the IP packet behind the link headers of a frame. A frame is kNotIp only if its protocol is
// known to carry no IP. Every other frame that cannot be read is a coverage loss, because another
// hop may see the packet inside it. Any bytes are safe input.
#pragma once

#include "packet/packet_parser.h"

namespace bifrost {

struct IpPayload {
  ByteSpan bytes;
  bool is_ipv6 = false;
  bool follows_mpls = false;  // Only its first byte then suggests that it is IP.
};

using IpPayloadResult = tl::expected<IpPayload, SkipReason>;

// `payload` follows the EtherType or IEEE 802.3 length `type`.
IpPayloadResult remove_link_headers(uint16_t type, ByteSpan payload);

}  // namespace bifrost
