#include "incident/planning/limit_states.h"

#include "common/protocol_limits.h"
#include "incident/planning/link_overrides.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Signatures of one flood with different fields miss less than this part of it.
constexpr double kMaxUnmatchedFraction = 0.1;

using RulesByLink = std::map<DirectedLink, std::set<TrafficFilter>>;

RulesByLink collect_rules_in_force(const PlanInput& input) {
  RulesByLink rules;
  for (const auto& [link, rule] : input.counts.list_rules()) rules[link].insert(rule);
  // The answer to an order is newer than the latest report.
  for (const auto& [key, lease] : input.leases.get_leases()) {
    if (!lease.is_in_force()) rules[key.link].erase(key.rule);
  }
  for (const auto& [key, lease] : input.leases.get_leases()) {
    if (lease.is_in_force()) rules[key.link].insert(key.rule);
  }
  return rules;
}

// The samples lack what the rules drop, so the unmatched ones are compared with the link's count.
bool matches_flood(const std::set<TrafficFilter>& rules, const TrafficFilter& flood,
                   const Assessment* assessment) {
  const auto has_rule = [&](const auto& predicate) {
    return std::ranges::any_of(rules, predicate);
  };
  if (has_rule([&](const auto& rule) { return contains(rule, flood); })) return true;
  if (!has_rule([&](const auto& rule) { return intersects(rule, flood); })) return false;
  if (assessment == nullptr || assessment->evidence->samples.empty()) return true;
  const std::vector<Sample>& samples = assessment->evidence->samples;
  double unmatched_fraction =
      static_cast<double>(std::ranges::count_if(samples,
                                                [&](const Sample& sample) {
                                                  return !has_rule([&](const auto& rule) {
                                                    return rule.matches(sample.input);
                                                  });
                                                })) /
      static_cast<double>(samples.size());
  if (const LinkTraffic& traffic = assessment->traffic;
      traffic.offered_pps > traffic.delivered_pps && traffic.delivered_pps > 0) {
    unmatched_fraction *= traffic.delivered_pps / traffic.offered_pps;
  }
  return unmatched_fraction <= kMaxUnmatchedFraction;
}

bool passes_flood(const PlanInput& input, const LimitKey& key, const DesiredLimit& desired) {
  const TrackedLease* lease = input.leases.find_enforced_lease(key);
  const double flood_pps = std::max(desired.get_peak_pps(), desired.flood_pps);
  if (lease != nullptr && desired.count) {
    const double rate_bps = lease->status->limit().rate_bps();
    if (rate_bps > 0 && rate_bps < flood_pps * desired.count->bits_per_packet) return false;
  }
  return lease != nullptr && flood_pps > 0 && lease->status->limit().rate_pps() >= flood_pps &&
         (desired.is_manual || desired.flood_time > input.now - kEvidenceWindow);
}

// Returns the part of the link's count that the victim's samples since the rule's arrival show, or
// 0 unless they show over `min_pps`.
double measure_delivered_fraction(const LimitKey& key, const TrackedLease& lease,
                                  const Assessment* assessment, double min_pps) {
  constexpr Duration kRoutePropagationTime = 2s;
  if (key.link.direction != wire::DIRECTION_IN || assessment == nullptr ||
      !assessment->is_current || assessment->evidence->samples.empty() ||
      assessment->evidence->get_oldest_time() < lease.state_time + kRoutePropagationTime ||
      assessment->traffic.delivered_pps <= min_pps) {
    return 0;
  }
  const LinkTraffic& traffic = assessment->traffic;
  return traffic.delivered_pps / std::max(traffic.offered_pps, traffic.delivered_pps);
}

// True if over a quarter of the flood evades the rule. Copies match on every link that carries one,
// so their samples may have passed another link.
bool is_partly_evaded(const PlanInput& input, const LimitKey& key, const TrackedLease& lease,
                      const Assessment* assessment, double rate_pps) {
  constexpr double kMaxDeliveredFraction = 0.25;
  if (measure_delivered_fraction(key, lease, assessment, kMinEvasionFactor * rate_pps) <=
      kMaxDeliveredFraction) {
    return false;
  }
  return std::ranges::none_of(input.streams.front()->window.get_rounds(), [&](const auto& round) {
    const auto entry = round.attributions.find({key.link});
    return entry != round.attributions.end() && !entry->second.repeated_samples.empty();
  });
}

// True if no rule that may receive the packets of `key` has dropped one since `start`. Another
// incident's rule has no counter here, so it may have.
bool lacks_drops_since(const PlanInput& input, const LimitKey& key,
                       const std::set<TrafficFilter>& rules, TimePoint start) {
  return std::ranges::all_of(rules, [&](const TrafficFilter& rule) {
    if (!intersects_by_vector(rule, key.rule)) return true;
    const TrackedLease* lease = input.leases.find_enforced_lease({key.link, rule});
    return lease != nullptr && lease->status->has_dropped_packet_count() &&
           std::max(lease->state_time, lease->drop_time) < start;
  });
}

// True if a measurement contradicts the rule of `key`, which is one of the link's `rules`. Nothing
// confirms an announced rule, so the victim's samples decide. An active rule also has a drop
// counter, which must rise while the link counts over twice the rule's rates.
bool is_ineffective(const PlanInput& input, const LimitKey& key,
                    const std::set<TrafficFilter>& rules, const Assessment* assessment) {
  const TrackedLease* lease = input.leases.find_enforced_lease(key);
  if (lease == nullptr) return false;
  const double rate_pps = std::max(lease->get_total_pps(), lease->status->limit().rate_pps());
  if (is_partly_evaded(input, key, *lease, assessment, rate_pps)) return true;
  constexpr double kMinDeliveredFraction = 0.75;
  const bool is_delivered =
      measure_delivered_fraction(key, *lease, assessment, 2 * rate_pps) > kMinDeliveredFraction;
  if (lease->status->state() == wire::LEASE_STATE_ANNOUNCED) return is_delivered;
  const std::optional<LinkCount> count = input.counts.find_count(key.link, key.rule, input.now);
  if (!count || count->offered_pps <= 2 * rate_pps) return false;
  const TimePoint start = count->time - kEvidenceWindow;
  if (lease->pause.time >= start || !lacks_drops_since(input, key, rules, start)) return false;
  // A counter that has stopped may be outdated. Flow records outlast their flood.
  return lease->status->dropped_packet_count() == 0 || (is_delivered && !count->is_sampled);
}

// The flood of a boundary is limited by a fallback on the next link, or upstream at a member that
// no longer answers.
bool is_limited_elsewhere(const PlanInput& input, const LeaseIndex& lease_index,
                          const DirectedLink& link, const EntryVerdict& boundary) {
  double passed_pps = 0;
  for (const auto& [key, lease] : lease_index.uncounted_leases) passed_pps += lease.get_total_pps();
  if (boundary.judged_pps < kMinEvasionFactor * passed_pps) return true;
  return std::ranges::any_of(input.streams, [&](const SampleStream* stream) {
    return std::ranges::any_of(stream->found.entries, [&](const ConfirmedEntry& entry) {
      return entry.key.kind == EntryKind::kAdjacent && entry.upstream_asn == link.asn &&
             std::ranges::any_of(input.leases.find_link_leases(entry.key.link) | std::views::values,
                                 &TrackedLease::is_in_force);
    });
  });
}

}  // namespace

LimitStates find_limit_states(const PlanInput& input, const LeaseIndex& lease_index,
                              const Verdicts& verdicts, const DesiredLimits& limits) {
  RulesByLink rules = collect_rules_in_force(input);
  LimitStates states;
  const auto add_flood = [&](const LimitKey& key, const Assessment* assessment) {
    const auto desired = limits.find(key);
    wire::LimitState state = wire::LIMIT_STATE_UNLIMITED;
    if (is_ineffective(input, key, rules[key.link], assessment)) {
      state = wire::LIMIT_STATE_INEFFECTIVE;
    } else if (matches_flood(rules[key.link], key.rule, assessment)) {
      state = desired != limits.end() && passes_flood(input, key, desired->second)
                  ? wire::LIMIT_STATE_PASSED
                  : wire::LIMIT_STATE_LIMITED;
    } else if (get_override_mode(input, key) == LinkOverride::MODE_LIFTED) {
      state = wire::LIMIT_STATE_LIFTED;
    }
    states[key.link] = std::max(states[key.link], state);
  };
  for (const auto& [key, assessment] : verdicts.assessments) {
    if (assessment.decision.is_flood() || limits.contains(key)) add_flood(key, &assessment);
  }
  for (const LimitKey& key : limits | std::views::keys) {
    if (!verdicts.assessments.contains(key)) add_flood(key, nullptr);
  }
  for (const auto& [link, entry] : verdicts.entries) {
    if (entry.verdict != wire::VERDICT_FLOOD || states.contains(link)) continue;
    if (entry.kind == EntryKind::kBoundary &&
        is_limited_elsewhere(input, lease_index, link, entry)) {
      states[link] = wire::LIMIT_STATE_LIMITED;
    } else {
      add_flood({link, input.settings.filter}, nullptr);
    }
  }
  return states;
}

}  // namespace bifrost
