#include "incident/planning/proposals.h"

#include <ranges>

#include "common/protocol_limits.h"
#include "incident/planning/link_overrides.h"
#include "incident/planning/rate_allocation.h"
#include "incident/planning/verdict_policy.h"
#include "incident/planning/victim_load.h"
#include "lease/rule.h"

namespace bifrost {
namespace {

// A rule that passes the capacity loses what the overload would, so the estimates must differ by
// more than their errors: this factor, and this part of the destination's legitimate traffic.
constexpr double kMinHarmFactor = 1.5;
constexpr double kMinHarmFraction = 0.01;

// Returns the destination's legitimate rate in the unit of its links' peaks, whose sum exceeds its
// own peak.
double estimate_legitimate_pps(const PlanInput& input) {
  const SampleStream& stream = *input.streams.front();
  std::map<Vector, double> vector_pps;
  for (const TrafficGroup& group : stream.found_groups) {
    double link_sum_pps = 0;
    for (const ConfirmedEntry& entry : stream.found.entries) {
      if (entry.key.kind == EntryKind::kAdjacent) continue;
      link_sum_pps += get_earlier_peak_pps(input.counts.find_ceiling(entry.key.link, group.filter));
    }
    double& pps = vector_pps[group.plain_filter.vector];
    pps = std::max({pps, link_sum_pps, get_earlier_peak_pps(group.ceiling_pps)});
  }
  double total_pps = 0;
  for (const double pps : vector_pps | std::views::values) total_pps += pps;
  return total_pps;
}

// Without the rule, the victim drops the excess over its budget, clients and flood alike. The other
// rules are assumed to bring the load no lower than the budget, which errs toward ordering this
// one. Failed handshakes cost more than their rate shows.
bool loses_more_than_it_saves(const PlanInput& input, const Verdicts& verdicts,
                              double legitimate_pps, const LimitKey& key,
                              const DesiredLimit& desired) {
  const auto found = verdicts.assessments.find(key);
  if (found == verdicts.assessments.end() || input.figures.tolerated_pps ||
      found->second.decision.reason == wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE) {
    return false;
  }
  const Assessment& assessment = found->second;
  // A gap in the handshakes does not undo the failures on which a lease may rest.
  if (assessment.group->uses_handshakes && !assessment.decision.is_flood() &&
      input.leases.has_held_lease(key)) {
    return false;
  }
  const std::optional<double> load_fraction =
      find_budget_fraction(input, *assessment.stream, *assessment.group);
  if (!load_fraction || !desired.legitimate_loss) return false;
  const double lost_pps =
      *desired.legitimate_loss * get_earlier_peak_pps(assessment.traffic.ceiling_pps);
  const SampleStream& stream = *assessment.stream;
  const double group_pps =
      input.load.group_rates.at(stream.source)[assessment.group - stream.found_groups.data()].pps;
  const double dropped_fraction =
      std::max(0.0, desired.flood_pps - desired.limit.rate_pps()) / std::max(1.0, group_pps);
  const double unlimited_fraction = std::min(*load_fraction, 1 + *load_fraction * dropped_fraction);
  const double saved_pps = legitimate_pps * (1 - 1 / std::max(1.0, unlimited_fraction));
  return lost_pps > kMinHarmFactor * saved_pps + kMinHarmFraction * legitimate_pps;
}

// A new driver lacks the member's report, but an inherited dry run shows the feature too.
bool supports_dry_runs(const LeaseSet& leases, const DirectedLink& link) {
  return (leases.get_rule_support(link).features() & kFeatureCountOnly) != 0 ||
         std::ranges::any_of(leases.find_link_leases(link) | std::views::values,
                             [](const TrackedLease& lease) {
                               return lease.is_held() && lease.status->limit().is_dry_run();
                             });
}

wire::IncidentFindings::Proposal build_proposal(const LimitKey& key, const DesiredLimit& desired,
                                                wire::ProposalReason reason) {
  wire::IncidentFindings::Proposal proposal;
  proposal.set_asn(key.link.asn.value);
  *proposal.mutable_limit() = desired.limit;
  proposal.set_reason(reason);
  proposal.set_matched_pps(desired.count ? desired.count->offered_pps : desired.flood_pps);
  proposal.set_legitimate_loss_fraction(desired.legitimate_loss.value_or(0));
  return proposal;
}

}  // namespace

Proposals withhold_limits(const PlanInput& input, const Verdicts& verdicts, DesiredLimits& limits) {
  const double legitimate_pps = input.load.group_rates.empty() ? 0 : estimate_legitimate_pps(input);
  const wire::RequesterMode mode = input.settings.mode;
  const auto find_reason = [&](const LimitKey& key,
                               const DesiredLimit& desired) -> std::optional<wire::ProposalReason> {
    if (mode == wire::REQUESTER_MODE_OBSERVE) {
      if (supports_dry_runs(input.leases, key.link)) return std::nullopt;
      return wire::PROPOSAL_REASON_OBSERVE_MODE;
    }
    if (desired.is_manual) return std::nullopt;
    if (loses_more_than_it_saves(input, verdicts, legitimate_pps, key, desired))
      return wire::PROPOSAL_REASON_HARMFUL;
    if (mode == wire::REQUESTER_MODE_MANUAL) return wire::PROPOSAL_REASON_MANUAL_MODE;
    return std::nullopt;
  };
  Proposals proposals;
  for (auto& [key, desired] : limits) {
    desired.limit.set_is_dry_run(false);
    if (const auto reason = find_reason(key, desired))
      proposals[key] = build_proposal(key, desired, *reason);
    desired.limit.set_is_dry_run(mode == wire::REQUESTER_MODE_OBSERVE);
  }
  for (const LimitKey& key : proposals | std::views::keys) limits.erase(key);
  for (const auto& [key, assessment] : verdicts.assessments) {
    const std::optional<wire::ProposalReason> reason = find_proposal_reason(input, assessment);
    if (reason && !limits.contains(key) &&
        get_override_mode(input, key) != LinkOverride::MODE_LIFTED) {
      proposals.try_emplace(key, build_proposal(key, build_limit(input, key, assessment), *reason));
    }
  }
  return proposals;
}

}  // namespace bifrost
