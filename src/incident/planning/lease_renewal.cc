#include "incident/planning/lease_renewal.h"

#include "incident/planning/fallbacks.h"
#include "incident/planning/flood_counts.h"
#include "incident/planning/limit_overlaps.h"
#include "incident/planning/link_overrides.h"
#include "incident/planning/observations.h"
#include "incident/planning/rate_allocation.h"
#include "incident/planning/verdict_policy.h"
#include "incident/planning/verdicts.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Leaves time for a renewal and a whole window of new handshakes before the limit would end.
constexpr Duration kProbingDelay = kLimitHoldTime - 3 * kEvidenceWindow;
// Applies when neither the link's probe nor the rule's drop counter shows whether the flood lasts.
constexpr Duration kUnobservedHoldTime = 10min;
// The hold time covers a gap of this length in the counts, and a pause of 45 s after it.
constexpr Duration kMaxShortCountGap = 20s;
// Clients whose SYNs are dropped retransmit them, up to this multiple of their normal peak.
constexpr double kMaxRetransmissionFactor = 4;

// Returns the assessment of a lease's traffic, by counts alone if the link has too few samples.
std::optional<Assessment> assess_lease(const PlanInput& input, const Verdicts& verdicts,
                                       const LimitKey& key, const TrackedLease& lease) {
  const auto known = verdicts.assessments.find(key);
  std::optional<Assessment> best;
  if (known != verdicts.assessments.end()) best = known->second;
  // Uploads have no handshakes, so their threshold is only the ceiling.
  if (best && (best->is_current || best->decision.is_flood() || !best->decision.is_provisional))
    return best;
  const std::vector<TrafficGroup>& groups = input.streams.front()->groups;
  const wire::Placement placement = lease.requested.placement();
  // A plain rule also stands in for the signatures that have no rule on the link.
  for (const TrafficGroup& group : groups) {
    if (group.is_proven || (key.rule != group.filter && key.rule != group.plain_filter)) continue;
    const double own_fraction = has_transit(input.streams, key.link, placement)
                                    ? get_own_fraction(input, key.link, group.filter)
                                    : 1;
    Assessment assessment = assess_group(
        input, key.link, groups, group, {},
        own_fraction * input.streams.front()->get_unproven_fraction(key.link, group.filter), true);
    assessment.placement = placement;
    if (assessment.decision.filter != key.rule) {
      if (input.leases.find_enforced_lease({key.link, assessment.decision.filter}) != nullptr)
        continue;
      assessment.decision.is_provisional = true;
    }
    if (assessment.traffic.offered_pps > assessment.decision.flood_threshold_pps) return assessment;
    if (!best && group.filter == key.rule) best = assessment;
  }
  return best;
}

// Clients can exceed a limit too, but then the handshakes that pass it complete.
bool passes_only_clients(const PlanInput& input, const DirectedLink& link,
                         const Assessment& assessment) {
  // A flood to closed ports fills the rule's plain rate without any failed handshake.
  if (assessment.traffic.unserved_pps > assessment.decision.rate_pps / 2) return false;
  // Few of them may pass, so that some windows lack the link.
  const auto& client_times = input.streams.front()->client_times;
  if (const auto time = client_times.find(link);
      assessment.group->uses_handshakes &&
      (!assessment.group->is_signature || assessment.decision.filter != assessment.group->filter) &&
      time != client_times.end() && time->second > input.now - kMaxShortCountGap &&
      assessment.traffic.incomplete_count == 0) {
    return true;
  }
  return assessment.decision.reason == wire::VERDICT_REASON_HANDSHAKES_COMPLETE ||
         (assessment.traffic.complete_count >= kMinClientHandshakeCount &&
          assessment.traffic.incomplete_count == 0);
}

PeakThreshold update_peak_threshold(PeakThreshold peak, double threshold_pps, TimePoint now) {
  if (peak.time < now - kLimitHoldTime) peak.pps = 0;
  if (2 * threshold_pps < peak.pps) return peak;
  return {std::max(peak.pps, threshold_pps), now};
}

// Classes hide a pulse from the victim, so the clients that are sampled at other times do not
// explain its peak. A crowd passes the classes, and raises `peak_threshold` within seconds.
bool has_hidden_pulse(const TrackedLease& lease, const LinkCount& count, double threshold_pps,
                      const PeakThreshold& peak_threshold, TimePoint now) {
  constexpr Duration kMaxCrowdSamplingDelay = 5s;
  return lease.requested.classes().retransmitted_pps() > 0 && count.offered_pps <= threshold_pps &&
         count.peak_time < now - kMaxCrowdSamplingDelay &&
         count.peak_pps > kMaxRetransmissionFactor * peak_threshold.pps;
}

// Returns the highest count that the link's clients alone can cause behind a plain SYN rule.
// Their samples understate it, because the rule drops them too. The ceiling may have learned the
// flood, so the count must also have halved, or be near what the rule passes.
double bound_client_pps(const Assessment& assessment, const TrackedLease& lease) {
  const TrafficFilter& rule = assessment.decision.filter;
  if (assessment.group->is_signature || rule != assessment.group->plain_filter ||
      rule.vector != wire::VECTOR_TCP_SYN)
    return 0;
  const double peak_pps = (assessment.traffic.ceiling_pps.value_or(0) - kCeilingMarginPps) / 2;
  const double unsampled_pps =
      assessment.evidence == nullptr ? 2 * (lease.get_total_pps() - kCeilingMarginPps) : 0;
  return std::min(kMaxRetransmissionFactor * peak_pps,
                  std::max(lease.max_offered_pps / 2, unsampled_pps));
}

// Most of the flood is gone, and only handshakes can show whether the rest are clients.
bool may_starve_new_clients(const PlanInput& input, const Assessment& assessment,
                            const TrackedLease& lease) {
  return assessment.group->uses_handshakes && !input.figures.tolerated_pps &&
         assessment.decision.filter == assessment.group->plain_filter &&
         assessment.decision.retransmitted_pps == 0 && lease.count &&
         lease.count->offered_pps > 0 && lease.count->offered_pps < lease.max_offered_pps / 2;
}

// A limit also drops bursts of legitimate traffic, so its drops during a short gap mean nothing.
TimePoint infer_unobserved_flood_time(const PlanInput& input, const TrackedLease& lease) {
  if (lease.count_time > input.now - kMaxShortCountGap) return TimePoint::min();
  const bool was_flooding = lease.flood_time >= lease.count_time - kEvidenceWindow;
  if (!lease.status->has_dropped_packet_count() || lease.confirmed_expiry_time) {
    return was_flooding ? std::min(input.now, lease.count_time + kUnobservedHoldTime)
                        : TimePoint::min();
  }
  return was_flooding || lease.drop_time > lease.count_time + kEvidenceWindow ? lease.drop_time
                                                                              : TimePoint::min();
}

// A driver that discovers a lease assumes a flood at that time. True if no packet has matched the
// rule since well before it. The drops count too, because XDP hides them from the probe.
bool has_refuted_flood_time(const PlanInput& input, const TrackedLease& lease,
                            const std::optional<LinkCount>& count) {
  return count && count->peak_pps == 0 && count->offered_pps == 0 &&
         count->counted_duration > kMaxFloodSampleAge &&
         lease.flood_time > count->time - kMaxFloodSampleAge &&
         lease.drop_time < input.now - kMaxShortCountGap;
}

// The same for a rule that also matches clients: the counts have shown its flood, and that peak has
// left their window without a later one.
bool has_outlasted_discovered_flood(const PlanInput& input, const TrackedLease& lease,
                                    const std::optional<LinkCount>& count, double threshold_pps) {
  return count && lease.flood_time == lease.discovery_time &&
         lease.max_offered_pps > threshold_pps &&
         std::max(count->peak_pps, count->offered_pps) <= threshold_pps &&
         count->counted_duration > kMaxFloodSampleAge &&
         lease.drop_time < input.now - kMaxShortCountGap;
}

// Classes pass clients first, so most sampled handshakes complete. A crowd also multiplies the
// count, but the SYNs that it gets through the plain rate do not fail.
bool hides_new_flood(const Assessment& assessment, const LinkCount& count, double threshold_pps) {
  constexpr uint32_t kMinIncompleteCount = 10;
  // A plain rate of 1 pps passes fewer than that in a window. Clients fail less often than this.
  constexpr uint32_t kFewIncompleteCount = 3;
  constexpr double kMinIncompleteFraction = 0.1;
  const LinkTraffic& traffic = assessment.traffic;
  const double min_count =
      std::clamp<double>(kMinIncompleteFraction * traffic.get_handshake_count(),
                         kFewIncompleteCount, kMinIncompleteCount);
  return traffic.incomplete_count >= min_count &&
         traffic.delivered_pps * traffic.incomplete_count / traffic.get_handshake_count() >
             assessment.decision.rate_pps / 4 &&
         count.offered_pps > kMaxRetransmissionFactor * threshold_pps;
}

// A member that upgrades from release 0.3.0 inherits one rule for all vectors. Its count includes
// the clients and what the vectors' own rules drop, so it would never end.
bool is_replaced_by_vector_rules(const PlanInput& input, const LimitKey& key) {
  if (!is_catch_all_rule(key.rule)) return false;
  bool has_vector_rule = false;
  for (const auto& [other, lease] : input.leases.find_link_leases(key.link)) {
    if (other.rule == key.rule || !contains(key.rule, other.rule)) continue;
    if (!lease.is_in_force() || lease.state_time > input.now - kMinComparableDuration) return false;
    has_vector_rule = true;
  }
  return has_vector_rule;
}

// True if the operator's `mode` keeps `lease`, with or without a flood.
bool is_ordered(const PlanInput& input, LinkOverride::Mode mode, const DesiredLimit& desired,
                const TrackedLease& lease) {
  if (mode != LinkOverride::MODE_ORDERED) return mode == LinkOverride::MODE_PINNED;
  return desired.count ? desired.count->peak_pps > desired.limit.rate_pps()
                       : lease.count_time > input.now - kUnobservedHoldTime;
}

}  // namespace

std::optional<DesiredLimit> keep_limit(const PlanInput& input, const Verdicts& verdicts,
                                       const LimitKey& key, const TrackedLease& lease) {
  const std::optional<Assessment> assessment = assess_lease(input, verdicts, key, lease);
  DesiredLimit desired{.limit = lease.requested,
                       .count = input.counts.find_count(key.link, key.rule, input.now)};
  std::optional<LinkCount> count = desired.count;
  double threshold_pps = lease.get_total_pps();
  if (assessment) {
    desired = build_limit(input, key, *assessment);
    // The link may have a count of a plain rule's match, but not of the signature within it.
    if (assessment->count) {
      count = bound_flood_count(input, key.link, lease, *assessment->group, *assessment->count);
      threshold_pps =
          std::max({assessment->decision.flood_threshold_pps, bound_client_pps(*assessment, lease),
                    assessment->decision.is_provisional ? lease.requested.rate_pps() : 0});
    }
  }
  // The rule stays as it is while its link's share of the flood, transit or clients are unknown.
  const bool lacks_samples =
      assessment && assessment->evidence == nullptr && !assessment->group->is_signature &&
      (desired.limit.rate_pps() < lease.requested.rate_pps() ||
       desired.limit.classes().retransmitted_pps() < lease.requested.classes().retransmitted_pps());
  // Only an operator's order explains a lease that came into force without a flood.
  const bool lacks_flood =
      std::max(desired.flood_time, lease.flood_time) < lease.state_time - kLimitHoldTime;
  if (!count || lacks_samples ||
      (assessment &&
       (!assessment->count || (assessment->decision.is_provisional && !lacks_flood))) ||
      (desired.evidence == nullptr &&
       has_transit(input.streams, key.link, desired.limit.placement()))) {
    desired.limit = lease.requested;
    apply_operator_rate(input, key, desired.limit);
  }
  const LinkOverride::Mode mode = get_override_mode(input, key);
  desired.is_manual = mode != LinkOverride::MODE_AUTOMATIC;
  desired.hides_flood =
      lacks_flood && assessment && count && hides_new_flood(*assessment, *count, threshold_pps);
  if (desired.hides_flood) {
    desired.flood_time = count->time;
  } else if (lacks_flood ||
             (desired.flood_time < input.now - kLimitHoldTime &&
              (has_refuted_flood_time(input, lease, desired.count) ||
               has_outlasted_discovered_flood(input, lease, count, threshold_pps)))) {
    if (!is_ordered(input, mode, desired, lease)) return std::nullopt;
    return desired;
  }
  TimePoint& flood_time = desired.flood_time;
  FloodPause& pause = desired.pause = lease.pause;
  desired.peak_threshold = update_peak_threshold(lease.peak_threshold, threshold_pps, input.now);
  desired.corrects_flood_time =
      count && desired.count &&
      has_proven_rise(input, key, pause, *desired.count, *count, threshold_pps);
  flood_time =
      std::max(flood_time, desired.corrects_flood_time ? pause.flood_time : lease.flood_time);
  if (!count) {
    flood_time = std::max(flood_time, infer_unobserved_flood_time(input, lease));
  } else if (count->peak_pps > threshold_pps &&
             (!(assessment && passes_only_clients(input, key.link, *assessment)) ||
              has_hidden_pulse(lease, *count, threshold_pps, desired.peak_threshold, input.now))) {
    flood_time =
        std::max(flood_time, count->offered_pps > threshold_pps ? count->time : count->peak_time);
  } else if (assessment && count->offered_pps > threshold_pps &&
             assessment->decision.retransmitted_pps > 0) {
    // Classes pass mostly clients, so every failed handshake counts.
    flood_time = std::max(flood_time, assessment->newest_incomplete_time);
  }
  if (assessment && count && !desired.is_manual) {
    const TimePoint renewable_time = find_renewable_time(input, *assessment->group, key.link);
    flood_time = std::min(flood_time, std::max(lease.flood_time, renewable_time));
  }
  if (desired.count && desired.count->counted_duration >= kMinComparableDuration) {
    pause.max_later_pps = std::max(pause.max_later_pps, desired.count->offered_pps);
    if (desired.corrects_flood_time || desired.count->offered_pps <= threshold_pps)
      pause = {desired.count->time, flood_time};
  }
  if (assessment && flood_time < input.now - kProbingDelay) {
    desired.limit.set_rate_pps(
        std::max(desired.limit.rate_pps(), assessment->decision.probing_pps));
    apply_operator_rate(input, key, desired.limit);
  }
  if (assessment && may_starve_new_clients(input, *assessment, lease)) {
    desired.limit.set_rate_pps(std::max(desired.limit.rate_pps(), kMinDownstreamLimitPps));
    apply_operator_rate(input, key, desired.limit);
  }
  if (!desired.is_manual && (is_superseded_fallback(input, verdicts, key.link, lease) ||
                             is_lifted_fallback(input, verdicts, key, lease) ||
                             (!assessment && is_replaced_by_vector_rules(input, key)))) {
    return std::nullopt;
  }
  // An approval creates a new rule, which needs as recent a flood as any other.
  const Duration hold_time =
      lease.status->state() == wire::LEASE_STATE_AWAITING_APPROVAL || !lease.is_held()
          ? kMaxFloodSampleAge
          : kLimitHoldTime;
  if (flood_time <= input.now - hold_time && !is_ordered(input, mode, desired, lease))
    return std::nullopt;
  return desired;
}

}  // namespace bifrost
