// Labels received packets by what their destination sent on the same flow. A probe's FlowTable
// supplies the matches. See journal/flow-labels.md.
#pragma once

#include <span>
#include <vector>

#include "packet/flow_key.h"
#include "packet/sample_batch.h"
#include "profile/observed_packet.h"
#include "proto/probe.pb.h"

namespace bifrost {

inline constexpr uint16_t kMinClientPort = 1024;
// Common operating systems choose no lower port for a client, but a NAT may.
inline constexpr uint16_t kMinEphemeralPort = 32768;

// What the destination of a received packet sent on that packet's flow.
struct FlowMatch {
  wire::FlowRole role = wire::FLOW_ROLE_NONE;
  double sent_pps = 0;
  bool is_forgotten = false;  // A full table may have lost a packet that would raise `role`.

  // Adds the match of another capture thread or link.
  void merge(const FlowMatch& other);
  bool operator==(const FlowMatch&) const = default;
};

struct ReceivedSamples {
  std::span<const Sample> samples;
  std::span<const FlowKey> quoted_flows;  // One per sample, or none.
  std::span<const double> packet_counts;  // That each sample stands for.
  Duration duration{};                    // In which they arrived. 0 if the counts are relative.
};

// `matches` and the result have one element per sample. A flow that receives far more than it sends
// is only answered, because a flood may forge its addresses and ports.
std::vector<FlowLabel> label_flows(const ReceivedSamples& received,
                                   std::span<const FlowMatch> matches);

wire::FlowMatches encode_flow_matches(Direction direction, std::span<const FlowMatch> matches);
Result<std::vector<FlowMatch>> decode_flow_matches(const wire::FlowMatches& message,
                                                   size_t sample_count);

}  // namespace bifrost
