#include "profile/flow_label.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <map>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// Receive offloads merge up to 45 segments, which get one acknowledgment.
constexpr double kMaxPacketsPerAcknowledgment = 64;
// Linux retransmits a SYN-ACK 5 times.
constexpr double kMaxRepliesPerSentRequest = 8;
// The receiver of a UDP transfer acknowledges at most every second packet.
constexpr double kMaxTransferReplyRatio = 0.5;
// Fewer samples that share their flow with another one may be chance.
constexpr size_t kMinRepeatedFlowSampleCount = 16;

struct ReceivedCount {
  double count = 0;
  double variance = 0;

  double get_error() const { return 3 * std::sqrt(variance); }
};

// Each DNS query of a socket has a match of its own, and so has the SYN of a connection.
FlowKey get_matched_key(const ReceivedSamples& received, size_t index, const FlowMatch& match) {
  if (!received.quoted_flows.empty() && received.quoted_flows[index] != 0)
    return received.quoted_flows[index];
  const DigestInput& input = received.samples[index].input;
  const FlowKey key = get_flow_key(input, FlowDirection::kReceived);
  return match.role == wire::FLOW_ROLE_REQUESTER ? ~get_request_key(key, input) : key;
}

// Returns the most packets that the flow of `match` can solicit during `duration`.
double bound_solicited_count(const FlowMatch& match, Duration duration) {
  const double ratio = match.role == wire::FLOW_ROLE_REQUESTER ? kMaxRepliesPerSentRequest
                                                               : kMaxPacketsPerAcknowledgment;
  return ratio * (1 + match.sent_pps * to_seconds(duration));
}

// Below the ephemeral ports, a socket that answers each packet of its only peer is a service.
bool resembles_service(const DigestInput& input, const FlowMatch& match, const ReceivedCount& flow,
                       Duration duration) {
  return match.role == wire::FLOW_ROLE_UDP_CLIENT &&
         input.get_destination_port() < kMinEphemeralPort && match.sent_pps > kCeilingMarginPps &&
         match.sent_pps * to_seconds(duration) >
             kMaxTransferReplyRatio * (flow.count + flow.get_error());
}

// A flood can repeat each of many solicited packets, so that no flow has enough samples to be
// judged alone. The other samples of a sample's flow estimate that flow's packets without bias.
struct RepeatEstimate {
  std::vector<size_t> indexes;
  size_t repeated_count = 0;
  double ratio_sum = 0;  // Of those estimates to bound_solicited_count().

  bool exceeds_bound() const {
    return repeated_count >= kMinRepeatedFlowSampleCount && ratio_sum > double(indexes.size());
  }
};

void remove_excess_proofs(const ReceivedSamples& received, std::span<const FlowMatch> matches,
                          std::span<FlowLabel> labels) {
  boost::unordered_flat_map<FlowKey, ReceivedCount> flows;
  for (size_t index = 0; index < labels.size(); ++index) {
    if (labels[index] != FlowLabel::kProven) continue;
    ReceivedCount& flow = flows[get_matched_key(received, index, matches[index])];
    flow.count += received.packet_counts[index];
    flow.variance += received.packet_counts[index] * received.packet_counts[index];
  }
  std::map<std::pair<uint16_t, wire::FlowRole>, RepeatEstimate> estimates;
  for (size_t index = 0; index < labels.size(); ++index) {
    if (labels[index] != FlowLabel::kProven) continue;
    const DigestInput& input = received.samples[index].input;
    const FlowMatch& match = matches[index];
    const ReceivedCount& flow = flows.at(get_matched_key(received, index, match));
    const double max_count = bound_solicited_count(match, received.duration);
    if (flow.count - flow.get_error() > max_count ||
        resembles_service(input, match, flow, received.duration)) {
      labels[index] = FlowLabel::kAnswered;
      continue;
    }
    RepeatEstimate& estimate = estimates[{get_vector_mask(input), match.role}];
    const double other_count = flow.count - received.packet_counts[index];
    estimate.indexes.push_back(index);
    if (other_count > 0) ++estimate.repeated_count;
    estimate.ratio_sum += other_count / max_count;
  }
  for (const auto& [key, estimate] : estimates) {
    if (!estimate.exceeds_bound()) continue;
    for (const size_t index : estimate.indexes) labels[index] = FlowLabel::kAnswered;
  }
}

}  // namespace

void FlowMatch::merge(const FlowMatch& other) {
  role = std::max(role, other.role);
  sent_pps += other.sent_pps;
  is_forgotten |= other.is_forgotten;
}

std::vector<FlowLabel> label_flows(const ReceivedSamples& received,
                                   std::span<const FlowMatch> matches) {
  std::vector<FlowLabel> labels(matches.size());
  std::ranges::transform(matches, labels.begin(), [](const FlowMatch& match) {
    if (match.is_forgotten && match.role <= wire::FLOW_ROLE_SERVER) return FlowLabel::kForgotten;
    if (match.role == wire::FLOW_ROLE_NONE) return FlowLabel::kUnknown;
    return match.role == wire::FLOW_ROLE_SERVER ? FlowLabel::kAnswered : FlowLabel::kProven;
  });
  if (received.duration > 0s) remove_excess_proofs(received, matches, labels);
  return labels;
}

wire::FlowMatches encode_flow_matches(Direction direction, std::span<const FlowMatch> matches) {
  wire::FlowMatches message;
  message.set_direction(direction);
  std::vector<uint32_t> indexes;
  std::vector<uint32_t> forgotten_indexes;
  for (uint32_t index = 0; index < matches.size(); ++index) {
    if (matches[index].is_forgotten) forgotten_indexes.push_back(index);
    if (matches[index].role == wire::FLOW_ROLE_NONE) continue;
    indexes.push_back(index);
    message.add_roles(matches[index].role);
    message.add_sent_pps(float(matches[index].sent_pps));
  }
  *message.mutable_samples() = encode_index_set(indexes);
  if (!forgotten_indexes.empty())
    *message.mutable_forgotten() = encode_index_set(forgotten_indexes);
  return message;
}

Result<std::vector<FlowMatch>> decode_flow_matches(const wire::FlowMatches& message,
                                                   size_t sample_count) {
  BIFROST_ASSIGN(const auto indexes, decode_index_set(message.samples(), sample_count));
  if (std::cmp_not_equal(message.roles_size(), indexes.size()) ||
      message.sent_pps_size() != message.roles_size()) {
    return make_input_error("flow matches have {} samples, {} roles and {} sent_pps",
                            indexes.size(), message.roles_size(), message.sent_pps_size());
  }
  std::vector<FlowMatch> matches(sample_count);
  for (int index = 0; index < message.roles_size(); ++index) {
    const double sent_pps = message.sent_pps(index);
    if (!wire::FlowRole_IsValid(message.roles(index)) || !std::isfinite(sent_pps) || sent_pps < 0)
      return make_input_error("flow match {} has an invalid role or sent_pps", index);
    matches[indexes[index]] = {message.roles(index), sent_pps};
  }
  BIFROST_ASSIGN(const auto forgotten_indexes, decode_index_set(message.forgotten(), sample_count));
  for (const uint32_t index : forgotten_indexes) matches[index].is_forgotten = true;
  return matches;
}

}  // namespace bifrost
