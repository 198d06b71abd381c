// Finds the IP packet behind the link headers of a frame. A frame is kNotIp only if its protocol is
// known to carry no IP. Every other frame that cannot be read is a coverage loss, because another
// hop may see the packet inside it. Any bytes are safe input.
#pragma once

#include "packet/frame_format.h"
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

// Returns the outer VLAN identifier, which a switch's port tags may precede, or 0 for a frame
// without one. Returns nullopt if a truncated, encrypted or unknown header may hide it.
std::optional<uint16_t> find_outer_vlan_id(uint16_t type, ByteSpan payload);

bool has_valid_ipv4_checksum(ByteSpan header);

struct TypedPayload {
  uint16_t type = 0;  // An EtherType.
  ByteSpan bytes;
};

// Removes the header of `link_type` and the VLAN tags. Returns nullopt if the frame is too short or
// `link_type` has no EtherType.
[[gnu::always_inline]] inline std::optional<TypedPayload> remove_vlan_tags(ByteSpan frame,
                                                                           LinkType link_type) {
  size_t type_offset = 12;
  size_t header_size = frame_format::kEthernetHeaderSize;
  if (link_type != LinkType::kEthernet) [[unlikely]] {
    if (link_type != LinkType::kLinuxSll && link_type != LinkType::kLinuxSll2) return std::nullopt;
    type_offset = link_type == LinkType::kLinuxSll ? 14 : 0;
    header_size = link_type == LinkType::kLinuxSll ? 16 : 20;
  }
  for (; frame.size() >= header_size; type_offset = header_size + 2, header_size += 4) {
    const uint16_t type = load_big_u16(&frame[type_offset]);
    if (type == frame_format::kEtherTypeIpv4 || !frame_format::is_vlan_tag(type)) [[likely]] {
      return TypedPayload{type, frame.subspan(header_size)};
    }
  }
  return std::nullopt;
}

}  // namespace bifrost
