#include "incident/planning/query_order.h"

#include "incident/planning/capacity_shares.h"
#include "incident/planning/unexplained_traffic.h"
#include "lease/limit_request.h"

namespace bifrost {
namespace {

// The completed handshakes stay, because they raise the link's ceiling for ACKs. No release derives
// a flood from them.
void remove_suspect_samples(const WeightedSamples& samples, wire::LimitRequest::Group& group) {
  std::vector<uint32_t> indexes = *decode_index_set(group.samples(), samples.samples.size());
  std::erase_if(indexes, [&](uint32_t index) {
    return samples.details[index].handshake != Handshake::kComplete;
  });
  *group.mutable_samples() = encode_index_set(indexes);
}

// True if a link's verdict on the group at `index` depends on other links, which an ingress does
// not see: their growth, or their failed handshakes.
bool needs_all_links(std::span<const TrafficGroup> groups, std::span<const TrafficRate> rates,
                     size_t index, wire::VerdictPolicy policy) {
  const TrafficGroup& group = groups[index];
  if (group.is_signature || group.is_proven) return false;
  if (group.may_be_crowd) return true;
  if (!group.uses_handshakes) return policy == wire::VERDICT_POLICY_GATED;
  return std::ranges::any_of(groups, is_separable) &&
         may_be_usual_clients(group, rates[index].pps, kMaxSynsPerDelayedClient);
}

// Returns the indexes of the groups that `samples` do not show to be above their budget. The rules'
// drops are of another interval. Without the victim's ceiling, the budget depends on the entries'
// ceilings, which only the round returns.
std::vector<size_t> list_spared_groups(const WeightedSamples& samples,
                                       std::span<const TrafficGroup> groups,
                                       const VictimCapacity& capacity) {
  std::vector<TrafficRate> rates = measure_group_rates(groups, samples, {});
  // A budget is for a whole second, and a shorter interval may hold a burst.
  for (TrafficRate& rate : rates) rate = rate * std::min(1.0, to_seconds(samples.duration));
  std::vector<size_t> indexes;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (!groups[index].ceiling_pps ||
        is_within_budget(get_budget_fraction(capacity, groups, rates, index, LoadScope::kNewRule)))
      indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

wire::LimitRequest build_query_order(const WeightedSamples& samples,
                                     std::span<const TrafficGroup> groups,
                                     std::span<const TrafficRate> rates, FloodFigures figures,
                                     const VictimCapacity& capacity, wire::VerdictPolicy policy) {
  // The request has one capacity, so the largest vector that needs it determines it.
  std::optional<size_t> largest;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (!is_separable(groups[index]) && !groups[index].is_outside_flood &&
        (!largest || rates[index].pps > rates[*largest].pps))
      largest = index;
  }
  if (largest) {
    const VictimLoad load{.group_rates = {{SampleSource::kVictim, {rates.begin(), rates.end()}}}};
    figures.capacity_pps =
        share_capacity(figures, capacity, load, groups, groups[*largest], false).capacity_pps;
  }
  wire::LimitRequest request =
      encode_limit_request(samples, groups, bound_syn_class(figures, capacity));
  if (policy == wire::VERDICT_POLICY_GATED) {
    for (size_t index : list_spared_groups(samples, groups, capacity))
      remove_suspect_samples(samples, *request.mutable_groups(static_cast<int>(index)));
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    if (needs_all_links(groups, rates, index, policy))
      remove_suspect_samples(samples, *request.mutable_groups(static_cast<int>(index)));
  }
  return request;
}

bool compares_links(const WeightedSamples& samples, std::span<const TrafficGroup> groups,
                    std::span<const TrafficRate> rates, wire::VerdictPolicy policy) {
  const std::vector<double> suspect_pps = measure_suspect_rates(samples, groups);
  for (size_t index = 0; index < groups.size(); ++index) {
    if (suspect_pps[index] >= kMinFloodPps && needs_all_links(groups, rates, index, policy))
      return true;
  }
  return false;
}

}  // namespace bifrost
