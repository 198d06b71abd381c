#include "incident/planning/rule_selection.h"

#include "lease/limit_request.h"

namespace bifrost {
namespace {

// A flood that has left this many signatures behind on a link will leave the next one too.
constexpr int kMaxAbandonedSignatureCount = 3;
// An unchanged count is pushed every 10 s.
constexpr Duration kMaxCurrentFloodAge = 15s;

// FlowSpec counts IP options in a packet's length, so a flood can evade a rule with a length.
bool is_evaded(const PlanInput& input, const DirectedLink& link, const TrafficGroup& group,
               const LinkTraffic& traffic) {
  if (!input.leases.get_rule_support(link).is_router_wide() ||
      (!group.filter.upper_layer_length && !group.filter.pattern.upper_layer_lengths)) {
    return false;
  }
  const TrackedLease* lease = input.leases.find_enforced_lease({link, group.filter});
  const bool passes_rule = lease != nullptr &&
                           lease->state_time < input.now - kEvidenceWindow - kFallbackDelay &&
                           traffic.delivered_pps > kMinEvasionFactor * lease->get_total_pps() &&
                           traffic.delivered_pps > traffic.offered_pps / 2;
  return passes_rule || input.leases.find_enforced_lease({link, group.plain_filter}) != nullptr;
}

bool is_changing_signatures(const PlanInput& input, const DirectedLink& link,
                            std::span<const TrafficGroup> groups, const TrafficGroup& group,
                            const LinkTraffic& traffic) {
  // The order in the query may just have placed this signature too.
  const TrackedLease* own_lease = input.leases.find_enforced_lease({link, group.filter});
  if ((own_lease != nullptr && own_lease->state_time < input.now - kMinComparableDuration) ||
      traffic.get_rate_pps() <= traffic.ceiling_pps.value_or(INFINITY)) {
    return false;
  }
  std::vector<const TrackedLease*> leases;
  for (const TrafficGroup& other : groups) {
    const TrackedLease* lease = input.leases.find_enforced_lease({link, other.filter});
    if (other.is_signature && other.plain_filter == group.plain_filter && lease != nullptr &&
        lease->count && lease->state_time < input.now - kMinComparableDuration) {
      leases.push_back(lease);
    }
  }
  if (leases.empty()) return false;
  // The count of the signature that the flood is leaving now may or may not have fallen yet.
  const auto latest = std::ranges::max_element(leases, {}, &TrackedLease::flood_time);
  if ((*latest)->flood_time > input.now - kMaxCurrentFloodAge &&
      (*latest)->count->peak_pps > (*latest)->requested.rate_pps()) {
    leases.erase(latest);
  }
  return std::ranges::count_if(leases, [](const TrackedLease* lease) {
           return lease->count->offered_pps < lease->requested.rate_pps();
         }) >= kMaxAbandonedSignatureCount;
}

}  // namespace

RuleLayers select_rule_layers(const PlanInput& input, const DirectedLink& link,
                              std::span<const TrafficGroup> groups, const TrafficGroup& group,
                              const LinkTraffic& traffic) {
  RuleLayers layers = get_rule_layers(group, input.leases.get_rule_support(link).features());
  if (group.is_signature && (is_evaded(input, link, group, traffic) ||
                             is_changing_signatures(input, link, groups, group, traffic))) {
    layers.has_signature = false;
  }
  return layers;
}

}  // namespace bifrost
