// One sampled packet toward a destination, as the destination's own probes saw it.
#pragma once

#include <optional>

#include "packet/traffic_filter.h"

namespace bifrost {

// Known only for a SYN that the destination answered.
enum class Handshake : uint8_t { kUnknown, kComplete, kIncomplete };

// What the destination's own packets show about a packet, beside the handshake of a SYN.
enum class FlowLabel : uint8_t {
  kUnknown,
  kFailed,     // A SYN to an address and port that answers none.
  kAnswered,   // The destination sends on the flow, as it also does in answer to forged packets.
  kProven,     // The packet acknowledges the destination's, or belongs to a flow that it began.
  kForgotten,  // A full flow table may have lost the proof, so the packet is no evidence.
};

struct ObservedPacket {
  DigestInput input;
  std::optional<uint8_t> ttl;  // Absent in an uploaded sample.
  Handshake handshake = Handshake::kUnknown;
  double weight_pps = 0;        // The part of the traffic's rate that it stands for.
  bool is_provisional = false;  // In a profile: so recent that it may be the start of the flood.
  FlowLabel flow = FlowLabel::kUnknown;

  bool is_proven() const { return flow == FlowLabel::kProven; }
  bool fits(const TrafficFilter& filter) const {
    return ttl ? filter.matches_with_ttl(input, *ttl)
               : !filter.pattern.ttls && filter.matches(input);
  }
};

}  // namespace bifrost
