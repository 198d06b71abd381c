#include "incident/planning/limit_planner.h"

#include "common/protocol_limits.h"
#include "incident/planning/expired_leases.h"
#include "incident/planning/fallbacks.h"
#include "incident/planning/lease_renewal.h"
#include "incident/planning/link_overrides.h"
#include "incident/planning/observations.h"
#include "incident/planning/packet_sizes.h"
#include "incident/planning/rate_allocation.h"
#include "incident/planning/rule_replacement.h"
#include "incident/planning/sampled_entries.h"
#include "incident/planning/unexplained_traffic.h"
#include "incident/planning/verdict_policy.h"
#include "incident/planning/verdicts.h"
#include "incident/planning/victim_load.h"

namespace bifrost {
namespace {

// An operator's order applies to the link's groups with a proposed rule. Without any, it
// applies to the largest group, unless the link has a limit. Once it has covered a rule, it does
// not move to another group, which may be the clients that remain after a flood.
void order_limit(const PlanInput& input, const Verdicts& verdicts, DesiredLimits& limits,
                 const LinkOverride& choice) {
  const DirectedLink link = get_directed_link(choice);
  const bool is_pinned = choice.mode() == LinkOverride::MODE_PINNED;
  if (!is_pinned && choice.mode() != LinkOverride::MODE_ORDERED) return;
  const auto is_matched = [&](const auto& element) {
    return matches_override(element.first, choice);
  };
  const auto add_limit = [&](const LimitKey& key, const Assessment& assessment) {
    DesiredLimit desired = build_limit(input, key, assessment);
    if (is_pinned || assessment.traffic.get_rate_pps() > desired.limit.rate_pps())
      limits.try_emplace(key, std::move(desired));
  };
  const bool has_covered_rule = std::ranges::any_of(
      input.ordered_rules, [&](const LimitKey& key) { return matches_override(key, choice); });
  const std::pair<const LimitKey, Assessment>* largest = nullptr;
  bool has_proposal = false;
  for (auto element = verdicts.assessments.lower_bound({link});
       element != verdicts.assessments.end() && element->first.link == link; ++element) {
    if (!is_matched(*element)) continue;
    const auto& [key, assessment] = *element;
    if (find_proposal_reason(input, assessment)) {
      has_proposal = true;
      add_limit(key, assessment);
    }
    if (!is_pinned && has_covered_rule && !input.ordered_rules.contains(key)) continue;
    if (largest == nullptr ||
        assessment.traffic.sample_count > largest->second.traffic.sample_count) {
      largest = &*element;
    }
  }
  if (largest != nullptr && !has_proposal && std::ranges::none_of(limits, is_matched))
    add_limit(largest->first, largest->second);
}

std::set<LimitKey> list_ordered_rules(const PlanInput& input, const DesiredLimits& limits,
                                      const Proposals& proposals) {
  std::set<LimitKey> rules;
  const auto add_rule = [&](const LimitKey& key) {
    if (get_override_mode(input, key) == LinkOverride::MODE_ORDERED)
      rules.insert({key.link, update_exemptions(key.rule, input.settings)});
  };
  std::ranges::for_each(input.ordered_rules, add_rule);
  std::ranges::for_each(limits | std::views::keys, add_rule);
  std::ranges::for_each(proposals | std::views::keys, add_rule);
  return rules;
}

// The outbound limit that replaces such a lease drops the link's headers, so only its counts can
// show that the flood lasts.
bool is_declined_on_sampled_link(const PlanInput& input, const LeaseKey& key,
                                 const TrackedLease& lease) {
  return lease.is_declined() &&
         input.counts.find_count(key.link, key.rule, input.now).value_or(LinkCount{}).is_sampled;
}

}  // namespace

DesiredLimits reconcile_leases(const PlanInput& input, const Verdicts& verdicts,
                               const LeaseIndex& lease_index) {
  DesiredLimits limits;
  for (const auto& [key, lease] : input.leases.get_leases()) {
    if (!lease.is_held() && !is_declined_on_sampled_link(input, key, lease)) continue;
    if (auto limit = keep_limit(input, verdicts, {key.link, key.rule}, lease))
      limits.insert_or_assign({key.link, key.rule}, std::move(*limit));
  }
  for (const auto& [key, lease] : input.leases.get_leases()) {
    replace_outdated_limit(input, verdicts, limits, {key.link, key.rule}, lease);
  }
  for (const auto& [key, assessment] : verdicts.assessments) {
    if (assessment.flood_time >= input.now - kMaxFloodSampleAge)
      limits.try_emplace(key, build_limit(input, key, assessment));
  }
  for (const LinkOverride& choice : input.settings.link_overrides)
    order_limit(input, verdicts, limits, choice);
  std::erase_if(limits, [&](const auto& element) {
    const auto& [key, desired] = element;
    return get_override_mode(input, key) == LinkOverride::MODE_LIFTED ||
           is_replaced(input, verdicts, key) || blocks_signature(input, verdicts, key, desired);
  });
  for (auto& [key, desired] : limits) {
    list_replaceable_leases(input, verdicts, lease_index, key, desired);
    const LinkOverride* choice = find_override(input, key);
    desired.has_operator_rate =
        choice != nullptr && !desired.limit.has_classes() &&
        (choice->has_rate_bps() || choice->rate_pps() == desired.limit.rate_pps());
  }
  return limits;
}

LimitPlan plan_limits(PlanInput input) {
  input.load = measure_victim_load(input);
  const LeaseIndex lease_index = build_lease_index(input);
  Verdicts verdicts = assess_entries(input, lease_index);
  DesiredLimits limits = reconcile_leases(input, verdicts, lease_index);
  const std::set<DirectedLink> superseded_ports = remove_superseded_port_limits(input, limits);
  const std::set<DirectedLink> downstream_links = remove_downstream_limits(input, verdicts, limits);
  LimitPlan plan{.vectors = verdicts.vectors,
                 .flood_time = verdicts.flood_time,
                 .unexplained_pps = measure_unexplained_traffic(input, verdicts, limits)};
  plan.proposals = withhold_limits(input, verdicts, limits);
  set_mean_lengths(input, limits);
  plan.limit_states = find_limit_states(input, lease_index, verdicts, limits);
  for (const DirectedLink& port : superseded_ports)
    plan.limit_states[port] = wire::LIMIT_STATE_LIMITED;
  plan.overload = explain_overload(input, verdicts, limits, plan.proposals);
  plan.entries = std::move(verdicts.entries);
  for (const DirectedLink& link : downstream_links) {
    plan.entries.erase(link);
    plan.limit_states.erase(link);
  }
  name_expired_leases(input, plan.entries);
  plan.ordered_rules = list_ordered_rules(input, limits, plan.proposals);
  plan.limits = std::move(limits);
  return plan;
}

}  // namespace bifrost
