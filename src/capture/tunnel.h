// Removes the tunnel in which a router sends mirrored frames to a probe. Only one level is removed,
// so that tunnels inside the mirrored traffic stay closed. Any bytes are safe input.
#pragma once

#include <optional>

#include "packet/packet_parser.h"

namespace bifrost {

enum class TunnelType {
  kErspan,  // Types I, II and III.
  kGre,     // With an IP or Ethernet payload.
  kVxlan,
};

struct TunnelOptions {
  TunnelType type = TunnelType::kErspan;
  std::optional<uint32_t> id;  // Selects one ERSPAN session, GRE key or VXLAN network identifier.
  uint16_t vxlan_port = 4789;

  bool operator==(const TunnelOptions&) const = default;
};

inline constexpr uint32_t kAllLinks = UINT32_MAX;

struct TunnelSequence {
  uint32_t session_key = 0;  // A hash of the tunnel's addresses and identifier.
  uint32_t number = 0;
  uint32_t link_identifier = kAllLinks;  // The tunnel identifier, if that selects the link.
};

struct Frame {
  ByteSpan bytes;
  LinkType link_type = LinkType::kEthernet;
  uint16_t stripped_vlan_id = 0;  // Of an outer tag that is no longer in `bytes`, or 0.
  // Not an std::optional, which the compiler would keep in memory.
  bool has_sequence = false;
  TunnelSequence sequence;
  uint32_t tunnel_id = 0;  // 0 for a tunnel without an identifier.
};

// Replaces `frame` with the mirrored frame inside it. Otherwise returns kNotIp for a frame that
// does not start a mirrored frame of this tunnel, and a reason that is a coverage loss for one that
// does, or may, but cannot be read.
std::optional<SkipReason> decapsulate_frame(Frame& frame, const TunnelOptions& options);

}  // namespace bifrost
