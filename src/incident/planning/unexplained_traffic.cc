#include "incident/planning/unexplained_traffic.h"

#include "incident/planning/verdict_policy.h"

namespace bifrost {
namespace {

// More handshakes fail than congestion explains, but too few are known to exclude chance.
bool needs_more_handshakes(const LinkTraffic& traffic) {
  constexpr uint32_t kMinIncompleteCount = 3;
  constexpr double kMinIncompleteFraction = 0.1;
  return traffic.incomplete_count >= kMinIncompleteCount &&
         traffic.incomplete_count > kMinIncompleteFraction * traffic.get_handshake_count();
}

bool has_limit(const DesiredLimits& limits, const DirectedLink& link) {
  const auto limit = limits.lower_bound({link});
  return limit != limits.end() && limit->first.link == link;
}

double get_suspect_pps(const LinkTraffic& traffic, const TrafficGroup& group) {
  const uint32_t labelled_count = traffic.complete_count + traffic.incomplete_count;
  if (group.is_signature) return traffic.delivered_pps;
  if (labelled_count > 0) return traffic.delivered_pps * traffic.incomplete_count / labelled_count;
  return group.is_outside_flood && !group.uses_handshakes && group.surplus_pps <= kCeilingMarginPps
             ? 0
             : traffic.delivered_pps;
}

}  // namespace

std::vector<double> measure_suspect_rates(const WeightedSamples& samples,
                                          std::span<const TrafficGroup> groups) {
  const double pps_per_packet = get_pps_per_packet(std::array{&samples});
  std::vector<LinkTraffic> totals(groups.size());
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const ObservedPacket packet = samples.get_packet(index, pps_per_packet);
    if (const auto group = find_group(groups, packet))
      totals[*group].add_sample(packet.handshake, packet.weight_pps, 0);
  }
  std::vector<double> rates_pps(groups.size());
  std::ranges::transform(totals, groups, rates_pps.begin(), get_suspect_pps);
  return rates_pps;
}

double measure_unexplained_traffic(const PlanInput& input, const Verdicts& verdicts,
                                   const DesiredLimits& limits) {
  double unexplained_pps = 0;
  const SampleStream& stream = *input.streams.front();
  for (size_t index = 0; index < stream.found.totals.size(); ++index) {
    const TrafficGroup& group = stream.found_groups[index];
    double suspect_pps = get_suspect_pps(stream.found.totals[index], group);
    for (const ConfirmedEntry& entry : stream.found.entries) {
      if (entry.key.kind != EntryKind::kIngress) continue;
      const auto judged = verdicts.entries.find(entry.key.link);
      // The entry's verdict may be that of another group.
      // Further samples may show that a possible crowd saturates a service.
      const bool is_decided = judged->second.reason != wire::VERDICT_REASON_POSSIBLE_CROWD &&
                              (judged->second.verdict != wire::VERDICT_UNDECIDED ||
                               find_proposal_reason(judged->second.reason)) &&
                              entry.traffic[index].sample_count >= kMinGroupSampleCount;
      if ((!is_decided || needs_more_handshakes(entry.traffic[index])) &&
          !has_limit(limits, entry.key.link)) {
        continue;
      }
      const auto plain = verdicts.assessments.find({entry.key.link, group.plain_filter});
      if (plain != verdicts.assessments.end() && plain->second.decision.is_flood() &&
          plain->second.decision.is_provisional)
        continue;
      suspect_pps -= get_suspect_pps(entry.traffic[index], group);
    }
    unexplained_pps += std::max(0.0, suspect_pps);
  }
  return unexplained_pps;
}

}  // namespace bifrost
