#include "incident/planning/verdict_policy.h"

#include "incident/sampling/victim_monitor.h"

namespace bifrost {
namespace {

// True if the victim still answers about as much of the group on `link` as that link used to carry,
// but ignores more than the ceiling. That is a flood, or a crowd that the victim cannot serve.
bool has_unanswered_surplus(const PlanInput& input, const DirectedLink& link, size_t group_index) {
  constexpr double kMinAnsweredPeakFraction = 0.7;
  const SampleStream& stream = *input.streams.front();
  const auto ceiling_pps = input.counts.find_ceiling(link, stream.found_groups[group_index].filter);
  const auto entry =
      std::ranges::lower_bound(stream.found.entries, EntryKey{link}, {}, &ConfirmedEntry::key);
  if (!ceiling_pps || entry == stream.found.entries.end() || entry->key.link != link) return false;
  const LinkTraffic& traffic = entry->traffic[group_index];
  const double answered_pps = traffic.answered_pps + traffic.proven_pps;
  return answered_pps > kMinAnsweredPeakFraction * get_earlier_peak_pps(ceiling_pps) &&
         traffic.delivered_pps - traffic.answered_pps > std::max(*ceiling_pps, answered_pps);
}

// True if the entries receive more of the group than the victim's answers allow.
bool exceeds_service_capacity(const PlanInput& input, size_t group_index) {
  const TrafficGroup& group = input.streams.front()->found_groups[group_index];
  const auto service = input.capacity.services.find(group.plain_filter.vector);
  return service != input.capacity.services.end() && !input.capacity.has_packet_rate(group) &&
         input.load.group_rates.at(SampleSource::kVictim)[group_index].pps >=
             service->second.estimate_capacity_pps();
}

// Returns the latest time at which the load called for a rule for `group` on `link`.
TimePoint get_overload_time(const PlanInput& input, const TrafficGroup& group,
                            const DirectedLink& link, bool has_rule) {
  if (input.load.crowded_links.contains({link, group.filter})) return TimePoint::min();
  const auto& times = has_rule ? input.load.overload_times : input.load.new_rule_overload_times;
  const auto time = times.find(group.filter);
  return time == times.end() ? TimePoint::max() : time->second;
}

}  // namespace

TimePoint find_renewable_time(const PlanInput& input, const TrafficGroup& group,
                              const DirectedLink& link) {
  // Failed handshakes need no budget, and a rule or a gap may hide them.
  const bool may_fail_handshakes =
      group.uses_handshakes || (group.filter.vector == wire::VECTOR_TCP_SYN &&
                                input.streams.front()->missing_outcome_duration > 0s);
  return input.has_complete_load && !may_fail_handshakes
             ? get_overload_time(input, group, link, true)
             : TimePoint::max();
}

LimitDecision apply_verdict_policy(const PlanInput& input, const SampleStream& stream,
                                   const TrafficGroup& group, const DirectedLink& link,
                                   TimePoint sample_time, LimitDecision decision) {
  if (!decision.is_flood() || decision.reason == wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE)
    return decision;
  // Only the victim's own samples show its load, and the other streams adopt its rate tests.
  const std::vector<TrafficGroup>& own_groups = input.streams.front()->found_groups;
  const auto own = std::ranges::find(own_groups, group.filter, &TrafficGroup::filter);
  const bool is_gated = input.settings.verdict_policy == wire::VERDICT_POLICY_GATED;
  const bool may_be_crowd =
      own != own_groups.end() &&
      (own->may_be_crowd || (group.may_be_crowd && own->is_outside_flood)) &&
      stream.source != SampleSource::kHistory &&
      !(is_gated && (has_unanswered_surplus(input, link, own - own_groups.begin()) ||
                     exceeds_service_capacity(input, own - own_groups.begin())));
  const bool has_rule = input.leases.has_held_lease({link, decision.filter});
  // An overload that ended before the samples were taken is no reason to limit them.
  const bool is_spared =
      get_overload_time(input, group, link, has_rule) < sample_time - kMaxSampledDuration;
  if (may_be_crowd && is_spared) {
    decision.verdict = wire::VERDICT_LEGITIMATE;
    decision.reason = wire::VERDICT_REASON_OUTSIDE_SIGNATURE;
  } else if (may_be_crowd || is_spared) {
    decision.verdict = wire::VERDICT_UNDECIDED;
    decision.reason =
        is_spared ? wire::VERDICT_REASON_WITHIN_BUDGET : wire::VERDICT_REASON_POSSIBLE_CROWD;
  }
  return decision;
}

std::optional<wire::ProposalReason> find_proposal_reason(wire::VerdictReason reason) {
  if (reason == wire::VERDICT_REASON_WITHIN_BUDGET) return wire::PROPOSAL_REASON_WITHIN_BUDGET;
  if (reason == wire::VERDICT_REASON_POSSIBLE_CROWD) return wire::PROPOSAL_REASON_POSSIBLE_CROWD;
  if (reason == wire::VERDICT_REASON_SUSPECT) return wire::PROPOSAL_REASON_SUSPECT;
  return std::nullopt;
}

std::optional<wire::ProposalReason> find_proposal_reason(const PlanInput& input,
                                                         const Assessment& assessment) {
  if (assessment.decision.reason != wire::VERDICT_REASON_NO_CEILING)
    return find_proposal_reason(assessment.decision.reason);
  const SampleStream& stream = *input.streams.front();
  if (assessment.stream != &stream || assessment.group->uses_handshakes ||
      assessment.traffic.sample_count < kMinGroupSampleCount) {
    return std::nullopt;
  }
  // Behind a rule, or after an ordered flood, the largest group may be the clients.
  std::set<TrafficFilter> rules;
  for (const LimitKey& key : input.ordered_rules) rules.insert(key.rule);
  for (const auto& [key, lease] : input.leases.get_leases()) rules.insert(key.rule);
  if (!rules.empty()) {
    if (!rules.contains(assessment.decision.filter)) return std::nullopt;
    return wire::PROPOSAL_REASON_POSSIBLE_CROWD;
  }
  const std::vector<LinkTraffic>& totals = stream.found.totals;
  const auto largest = std::ranges::max_element(totals, {}, &LinkTraffic::delivered_pps);
  if (largest - totals.begin() != assessment.group - stream.found_groups.data())
    return std::nullopt;
  return wire::PROPOSAL_REASON_POSSIBLE_CROWD;
}

}  // namespace bifrost
