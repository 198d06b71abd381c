#include "incident/planning/overload.h"

#include "incident/planning/link_overrides.h"
#include "incident/planning/victim_load.h"

namespace bifrost {
namespace {

// A smaller part of the victim's traffic does not explain its overload.
constexpr double kMinCauseFraction = 0.1;

std::optional<double> measure_line_fraction(const PlanInput& input) {
  const OutsideTraffic* outside = input.capacity.find_link_traffic();
  if (outside == nullptr || outside->prefix_rate.pps == 0)
    return input.capacity.get_line_fraction(input.delivered);
  return outside->prefix_rate.line_bps / input.capacity.line_rate->bps;
}

std::optional<double> measure_capacity_fraction(const PlanInput& input) {
  const SampleStream& stream = *input.streams.front();
  std::map<TrafficFilter, double> vector_pps;
  double sampled_pps = 0;
  for (size_t index = 0; index < stream.found.totals.size(); ++index) {
    const double pps = stream.found.totals[index].delivered_pps;
    vector_pps[stream.found_groups[index].plain_filter] += pps;
    sampled_pps += pps;
  }
  std::optional<double> fraction = measure_line_fraction(input);
  for (const TrafficGroup& group : stream.found_groups) {
    // The count is newer than the samples.
    const double current_pps =
        vector_pps[group.plain_filter] * input.delivered.pps / std::max(1.0, sampled_pps);
    fraction = std::max(fraction, input.capacity.get_packet_fraction(group, current_pps));
  }
  return fraction;
}

// Returns why the victim receives the packets of `group` from `entry`.
wire::OverloadCause find_delivery_cause(const PlanInput& input, const Verdicts& verdicts,
                                        const DesiredLimits& limits, const Proposals& proposals,
                                        const ConfirmedEntry& entry, const TrafficGroup& group) {
  if (group.is_proven) return wire::OVERLOAD_CAUSE_NO_FLOOD_VERDICT;
  const DirectedLink& link = entry.key.link;
  // A back end without the signature's match gets the plain rule.
  const bool has_own_rule = verdicts.assessments.contains({link, group.filter});
  const LimitKey key{link, has_own_rule ? group.filter : group.plain_filter};
  if (const auto proposal = proposals.find(key); proposal != proposals.end()) {
    return proposal->second.reason() == wire::PROPOSAL_REASON_POSSIBLE_CROWD
               ? wire::OVERLOAD_CAUSE_POSSIBLE_CROWD
               : wire::OVERLOAD_CAUSE_OPERATOR_CHOICE;
  }
  const bool is_automatic = get_override_mode(input, key) == LinkOverride::MODE_AUTOMATIC &&
                            input.settings.mode != wire::REQUESTER_MODE_OBSERVE;
  if (input.leases.find_enforced_lease(key) != nullptr) {
    return is_automatic && !input.figures.tolerated_pps ? wire::OVERLOAD_CAUSE_INSEPARABLE_FLOOD
                                                        : wire::OVERLOAD_CAUSE_OPERATOR_CHOICE;
  }
  if (!is_automatic) return wire::OVERLOAD_CAUSE_OPERATOR_CHOICE;
  if (limits.contains(key)) return wire::OVERLOAD_CAUSE_UNENFORCED_LIMIT;
  const auto judged = verdicts.entries.find(link);
  return entry.key.kind == EntryKind::kBoundary && judged != verdicts.entries.end() &&
                 judged->second.verdict != wire::VERDICT_LEGITIMATE
             ? wire::OVERLOAD_CAUSE_UNTRACED
             : wire::OVERLOAD_CAUSE_NO_FLOOD_VERDICT;
}

}  // namespace

Overload explain_overload(const PlanInput& input, const Verdicts& verdicts,
                          const DesiredLimits& limits, const Proposals& proposals) {
  const std::optional<double> fraction = measure_capacity_fraction(input);
  if (fraction < kSaturatedFraction) return {fraction};
  const SampleStream& stream = *input.streams.front();
  const bool is_link_full = measure_line_fraction(input) >= kSaturatedFraction;
  std::map<wire::OverloadCause, double> loads;
  double traced_pps = 0;
  double total_load = 0;
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (entry.key.kind == EntryKind::kAdjacent) continue;
    for (size_t index = 0; index < entry.traffic.size(); ++index) {
      const TrafficRate rate = get_delivered_rate(entry, index);
      const double load = is_link_full ? rate.line_bps : rate.pps;
      loads[find_delivery_cause(input, verdicts, limits, proposals, entry,
                                stream.found_groups[index])] += load;
      traced_pps += rate.pps;
      total_load += load;
    }
  }
  if (traced_pps == 0) return {fraction, wire::OVERLOAD_CAUSE_UNTRACED};
  double sampled_pps = 0;
  for (const LinkTraffic& total : stream.found.totals) sampled_pps += total.delivered_pps;
  loads[wire::OVERLOAD_CAUSE_UNTRACED] += total_load * std::max(0.0, sampled_pps / traced_pps - 1);
  loads[wire::OVERLOAD_CAUSE_NO_FLOOD_VERDICT] = kMinCauseFraction * total_load;
  return {fraction,
          std::ranges::max_element(loads, {}, [](const auto& each) { return each.second; })->first};
}

}  // namespace bifrost
