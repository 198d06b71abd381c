// How an input interprets its frames.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "capture/sequence_merger.h"
#include "capture/tunnel.h"
#include "common/address.h"
#include "common/enum_names.h"
#include "common/mac_address.h"

namespace bifrost {

enum class DirectionRule {
  kInbound,
  kOutbound,
  kHost,  // The probe runs on the router: frames that its host sends are outbound.
  kMac,   // Outbound from one of `local_macs`, and inbound to one of them.
  kVlan,  // By the outer VLAN tag.
  kLink,  // By the identifier that selects the frame's link.
};

// The identifier that selects a frame's link. A frame without one has the identifier 0.
enum class SplitRule { kNone, kVlan, kTunnelId };

// Whether the host that captured the frames merges packets or leaves their checksums partial. The
// frames cannot prove either: a sender can forge a partial checksum, and one occurs by chance.
enum class OffloadState { kUnknown, kOff, kOn };

struct FrameOptions {
  DirectionRule direction_rule = DirectionRule::kInbound;
  std::vector<MacAddress> local_macs;
  std::array<std::vector<uint16_t>, 2> vlan_ids;  // Indexed by Direction.
  std::optional<TunnelOptions> tunnel;            // The direction rule sees the inner frame.
  // A longer IP packet was merged by an offload from packets that have other digests.
  size_t mtu_bytes = 1500;
  // Shorter merged packets are recognized by their partial checksums.
  OffloadState offloads = OffloadState::kUnknown;
  bool has_pseudowires = false;        // Every MPLS frame is a coverage loss.
  std::vector<Prefix> tunnel_senders;  // If not empty, other outer sources are ignored.
  // Shared by the dispatchers of a fanout group, and otherwise null.
  std::shared_ptr<SequenceMerger> sequence_merger;
  SplitRule split_rule = SplitRule::kNone;  // Any other requires a LinkSplitter as the sink.

  bool operator==(const FrameOptions&) const = default;
  bool has_direction(Direction direction) const {
    if (direction_rule == DirectionRule::kVlan) return !vlan_ids[direction].empty();
    return direction_rule !=
           (direction == wire::DIRECTION_IN ? DirectionRule::kOutbound : DirectionRule::kInbound);
  }
};

}  // namespace bifrost
