#include "incident/planning/verdict_policy.h"

#include "incident/planning/victim_load.h"

namespace bifrost {

LimitDecision apply_verdict_policy(const PlanInput& input, const SampleStream& stream,
                                   const TrafficGroup& group, const DirectedLink& link,
                                   LimitDecision decision) {
  if (!decision.is_flood() || decision.reason == wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE)
    return decision;
  // Only the victim's own samples show its load, and the other streams adopt its rate tests.
  const std::vector<TrafficGroup>& own_groups = input.streams.front()->found_groups;
  const auto own = std::ranges::find(own_groups, group.filter, &TrafficGroup::filter);
  const bool may_be_crowd =
      own != own_groups.end() && own->may_be_crowd && stream.source != SampleSource::kHistory;
  const bool is_spared = input.settings.verdict_policy == wire::VERDICT_POLICY_GATED &&
                         (is_within_budget(find_budget_fraction(input, stream, group)) ||
                          input.load.crowded_links.contains({link, group.filter}));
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

}  // namespace bifrost
