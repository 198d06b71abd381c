#include "reflection/surplus_replies.h"

#include <algorithm>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// If all of the victim's queries move to another network, their answers stay below this multiple.
constexpr double kMinSurplusReplyFactor = 2;

}  // namespace

std::vector<IpAddress> find_surplus_reflectors(const WeightedSamples& samples, uint16_t port,
                                               std::span<const TrafficGroup> groups,
                                               const NormalTraffic& normal) {
  const std::optional<NormalReplies> normal_replies = find_normal_replies(normal, port);
  if (!normal_replies || samples.duration <= Duration{}) return {};
  ReflectedReplies replies;
  double pps = 0;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const ObservedPacket packet = samples.get_packet(index, 1 / to_seconds(samples.duration));
    const auto is_matching_signature = [&](const TrafficGroup& group) {
      return group.is_signature && packet.fits(group.filter);
    };
    if (packet.is_proven() || packet.input.get_protocol() != kProtocolUdp ||
        packet.input.get_source_port() != port ||
        std::ranges::any_of(groups, is_matching_signature)) {
      continue;
    }
    replies.inputs.push_back(packet.input);
    pps += packet.weight_pps;
  }
  const bool is_surplus = replies.inputs.size() >= kMinGroupSampleCount &&
                          pps > kMinSurplusReplyFactor * normal_replies->pps + kCeilingMarginPps;
  return is_surplus ? find_reflectors(replies, port, {}, normal) : std::vector<IpAddress>();
}

}  // namespace bifrost
