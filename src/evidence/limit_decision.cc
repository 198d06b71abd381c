#include "evidence/limit_decision.h"

#include <algorithm>
#include <cmath>

#include "common/protocol_limits.h"
#include "evidence/separability.h"

namespace bifrost {
namespace {

// Congestion loses some clients' ACKs, so this part of normal handshakes may look incomplete.
constexpr double kMaxNormalIncompleteFraction = 0.2;
constexpr uint32_t kMinHandshakeCount = 10;
// This many suffice if none completes and the link exceeds its ceiling.
constexpr uint32_t kFewHandshakeCount = 3;
constexpr double kSignificantDeviations = 3;
// A crowd may multiply the normal packets that a signature matches by this factor.
constexpr double kMaxCrowdFactor = 8;
// As in promise L4 (c). Without it, any retransmitting clients would exceed an idle link's crowd.
constexpr double kMinCountedPeakPps = 5;
constexpr double kNegligibleFraction = 0.001;
constexpr double kMinLimitPps = 1;
// Silence with stray packets gives a ceiling below this.
constexpr double kMaxIdleCeilingPps = 40;
// A count of this multiple of the current one may be a backlog, and raises no share.
constexpr double kMaxSharedPeakRatio = 4;
// Sampling errors put the rate of a group's clients above that of all its SYNs by less than this.
constexpr double kMaxClientRateError = 2;
// A link without a completed handshake has at most this part of the clients, unless they may hide.
constexpr double kMaxUnseenClientFraction = 0.05;

constexpr double kMaxAnsweredFraction = 0.1;  // Of SYNs that count as unanswered.

using Judgement = std::pair<wire::Verdict, wire::VerdictReason>;

double get_lower_bound(double count) {
  return std::max(0.0, count - kSignificantDeviations * std::sqrt(count));
}

std::optional<double> get_ceiling(const LinkTraffic& traffic, const TrafficGroup& group) {
  std::optional<double> ceiling_pps = traffic.ceiling_pps ? traffic.ceiling_pps : group.ceiling_pps;
  // Every completed handshake has an ACK, so new clients raise the ceiling as their SYNs would.
  if (ceiling_pps && group.filter.vector == wire::VECTOR_TCP_ACK) {
    *ceiling_pps += 2 * traffic.link_client_pps;
  }
  return ceiling_pps;
}

// The clients' mean rate lags behind the count of their ACKs, but not behind the ACKs' mean rate.
bool are_client_acks(const LinkTraffic& traffic, const TrafficGroup& group) {
  return group.filter.vector == wire::VECTOR_TCP_ACK && traffic.delivered_pps > 0 &&
         traffic.delivered_pps <= 2 * traffic.sampled_client_pps;
}

bool exceeds_ceiling(const LinkTraffic& traffic, const TrafficGroup& group) {
  const std::optional<double> ceiling_pps = get_ceiling(traffic, group);
  return ceiling_pps && traffic.get_rate_pps() > *ceiling_pps && !are_client_acks(traffic, group);
}

// Tests the whole vector, of which the group's samples give the other groups' part.
bool exceeds_earlier_peak(const LinkTraffic& traffic, double factor = 1) {
  const double other_pps = traffic.vector_sample_count > traffic.sample_count
                               ? traffic.delivered_pps *
                                     (traffic.vector_sample_count - traffic.sample_count) /
                                     std::max(1U, traffic.sample_count)
                               : 0;
  return traffic.get_rate_pps() + other_pps >
         factor * kMaxPeakRatio * (traffic.ceiling_pps.value_or(INFINITY) - kCeilingMarginPps) / 2;
}

// A few SYNs of a link with hidden answers still get an outcome, from an equal SYN on another link.
bool has_visible_answers(const LinkTraffic& traffic, uint32_t handshake_count) {
  return traffic.expected_handshake_count < kMinHandshakeCount * (handshake_count + 1.0);
}

// Such outcomes do not show that the link lacks clients.
bool has_only_stray_failures(const LinkTraffic& traffic) {
  return traffic.vector_complete_count == 0 &&
         traffic.vector_handshake_count < kFewHandshakeCount && !has_visible_answers(traffic, 0);
}

// A gap at the victim hides every link's answers, but asymmetric routes hide those of single links.
bool uses_handshakes(const LinkTraffic& traffic, const TrafficGroup& group) {
  return group.uses_handshakes && has_visible_answers(traffic, traffic.get_handshake_count());
}

bool fails_handshakes(const LinkTraffic& traffic, const TrafficGroup& group) {
  const double count = traffic.get_handshake_count();
  const double expected_count = kMaxNormalIncompleteFraction * count;
  const double deviation = std::sqrt(expected_count * (1 - kMaxNormalIncompleteFraction));
  return (traffic.incomplete_count >= kMinHandshakeCount &&
          traffic.incomplete_count > expected_count + kSignificantDeviations * deviation) ||
         (traffic.incomplete_count >= kFewHandshakeCount && traffic.complete_count == 0 &&
          exceeds_ceiling(traffic, group));
}

bool exceeds_normal_matches(const LinkTraffic& traffic, const TrafficGroup& group) {
  // The destination's matches of an inseparable signature can exceed all traffic of a small link.
  const double normal_pps =
      is_separable(group) ? group.normal_pps
                          : std::min(group.normal_pps, traffic.ceiling_pps.value_or(INFINITY) / 2);
  return get_lower_bound(traffic.sample_count) >
             group.normal_ratio * (traffic.vector_sample_count - traffic.sample_count) &&
         traffic.get_rate_pps() > kMaxCrowdFactor * normal_pps;
}

// The link has no more clients than before, and the victim's usual ones could be all of them.
bool may_have_delayed_clients(const LinkTraffic& traffic, const TrafficGroup& group) {
  const bool may_retransmit =
      !group.is_signature && (traffic.has_retransmitted_failures || traffic.has_stalled_handshakes);
  const double syns_per_client = may_retransmit ? kMaxSynsPerDelayedClient : 1;
  return !traffic.has_final_handshakes && traffic.ceiling_pps &&
         !exceeds_earlier_peak(traffic, syns_per_client) &&
         may_be_usual_clients(group, traffic.get_rate_pps(), syns_per_client);
}

double get_crowd_pps(const LinkTraffic& traffic, const TrafficGroup& group) {
  const double ceiling_pps = get_ceiling(traffic, group).value_or(INFINITY);
  return kMaxCrowdFactor * std::max(kMinCountedPeakPps, (ceiling_pps - kCeilingMarginPps) / 2);
}

bool exceeds_crowd(const LinkTraffic& traffic, const TrafficGroup& group) {
  return traffic.get_rate_pps() > get_crowd_pps(traffic, group);
}

// Nearly all SYNs lack an answer, but unlike a saturated victim's clients they are not
// retransmitted. They are forged, or their answers take another route.
bool has_unexplained_syns(const LinkTraffic& traffic, const TrafficGroup& group) {
  return traffic.answered_pps > 0 &&
         traffic.answered_pps < kMaxAnsweredFraction * traffic.delivered_pps &&
         !traffic.has_retransmissions && exceeds_crowd(traffic, group);
}

// Completed handshakes stand for such SYNs only up to a crowd, since nothing shows them to be
// clients.
double estimate_client_pps(const LinkTraffic& traffic, const TrafficGroup& group) {
  if (traffic.has_transit) return traffic.vector_client_pps;  // Its answers are other entries'.
  const double answered_pps = traffic.vector_answered_pps.value_or(INFINITY);
  return std::min(traffic.vector_client_pps,
                  std::max(answered_pps / kMaxAnsweredFraction, get_crowd_pps(traffic, group)));
}

// The link carries more than a crowd brings, and the destination has risen by half as much.
bool explains_surplus(const LinkTraffic& traffic, const TrafficGroup& group) {
  return exceeds_crowd(traffic, group) && traffic.get_rate_pps() < 2 * group.surplus_pps;
}

Judgement judge_traffic(const LinkTraffic& traffic, const TrafficGroup& group) {
  const bool has_enough_samples = traffic.sample_count >= kMinGroupSampleCount;
  if (has_enough_samples && fails_handshakes(traffic, group)) {
    if (may_have_delayed_clients(traffic, group)) {
      return {wire::VERDICT_UNDECIDED, wire::VERDICT_REASON_TOO_FEW_LABELS};
    }
    return {wire::VERDICT_FLOOD, wire::VERDICT_REASON_HANDSHAKES_INCOMPLETE};
  }
  // The handshakes of the link's clients say nothing about these SYNs.
  const LinkTraffic unserved{.offered_pps = std::min(traffic.unserved_pps, traffic.get_rate_pps()),
                             .ceiling_pps = traffic.ceiling_pps};
  if (!group.is_signature && traffic.complete_count > 0 && exceeds_ceiling(unserved, group) &&
      exceeds_crowd(unserved, group)) {
    return {wire::VERDICT_FLOOD, wire::VERDICT_REASON_ABOVE_CEILING};
  }
  if (completes_handshakes(traffic)) {
    // Censored handshakes can show a flood, but not its absence.
    if (has_unexplained_syns(traffic, group) ||
        (traffic.has_censored_syns && exceeds_ceiling(traffic, group))) {
      return {wire::VERDICT_UNDECIDED, wire::VERDICT_REASON_TOO_FEW_LABELS};
    }
    return {wire::VERDICT_LEGITIMATE, wire::VERDICT_REASON_HANDSHAKES_COMPLETE};
  }
  const bool is_above_ceiling = exceeds_ceiling(traffic, group);
  if (group.is_signature &&
      (!group.needs_link_evidence || traffic.incomplete_count > 0 || is_above_ceiling ||
       (group.accepts_rise && exceeds_earlier_peak(traffic)))) {
    if (has_enough_samples && exceeds_normal_matches(traffic, group)) {
      return {wire::VERDICT_FLOOD, wire::VERDICT_REASON_SIGNATURE_MATCHED};
    }
    return {wire::VERDICT_LEGITIMATE, wire::VERDICT_REASON_NEGLIGIBLE_SHARE};
  }
  if (!uses_handshakes(traffic, group) && traffic.complete_count == 0) {
    if (group.is_outside_flood && !explains_surplus(traffic, group)) {
      return {wire::VERDICT_LEGITIMATE, wire::VERDICT_REASON_OUTSIDE_SIGNATURE};
    }
    if (has_enough_samples && is_above_ceiling &&
        (!traffic.has_retransmissions || exceeds_crowd(traffic, group))) {
      return {wire::VERDICT_FLOOD, wire::VERDICT_REASON_ABOVE_CEILING};
    }
  }
  if (!get_ceiling(traffic, group)) {
    return {wire::VERDICT_UNDECIDED, wire::VERDICT_REASON_NO_CEILING};
  }
  if (!is_above_ceiling && traffic.get_rate_pps() > 0) {
    return {wire::VERDICT_LEGITIMATE, wire::VERDICT_REASON_WITHIN_CEILING};
  }
  return {wire::VERDICT_UNDECIDED, wire::VERDICT_REASON_TOO_FEW_LABELS};
}

// Takes the first layer that the back end supports: the signature, classes, or a plain limit.
LimitDecision choose_rule(const LinkTraffic& traffic, const TrafficGroup& group,
                          const FloodFigures& figures, const RuleLayers& layers) {
  const double ceiling_pps = get_ceiling(traffic, group).value_or(0);
  // The peak keeps a rule steady between pulses, and while XDP hides the flood from the probe.
  const double link_pps =
      std::max(traffic.peak_pps, std::min(traffic.delivered_pps, traffic.max_pps));
  const double flood_pps = std::max({figures.flood_pps, link_pps, kMinFloodPps});
  const double link_fraction = link_pps / flood_pps;
  const double shared_pps = traffic.offered_pps > 0
                                ? std::min(link_pps, kMaxSharedPeakRatio * traffic.offered_pps)
                                : link_pps;
  const double share_pps = figures.tolerated_pps ? link_fraction * *figures.tolerated_pps
                                                 : kDefaultToleratedFraction * shared_pps;
  // Chance adds to the count of the clients, but not to what the operator tolerates.
  const auto get_threshold_pps = [&](double client_pps) {
    const double varying_pps = client_pps + (figures.tolerated_pps ? 0 : share_pps);
    return std::max(kMinFloodPps,
                    client_pps + share_pps + kSignificantDeviations * std::sqrt(varying_pps));
  };
  // The link's counts leave out its proven packets, which take the rule's tokens too.
  const double capacity_share_pps =
      figures.capacity_pps && !figures.tolerated_pps
          ? traffic.proven_pps +
                *figures.capacity_pps * link_pps /
                    std::max({flood_pps - figures.signature_pps, link_pps, kMinFloodPps})
          : 0;
  if (group.is_signature && layers.has_signature) {
    // `group.normal_pps` is the destination's, of which the link had at most its earlier peak.
    const double normal_pps = std::max(
        {traffic.client_pps, traffic.proven_pps, std::min(group.normal_pps, ceiling_pps / 2)});
    const double rate_pps = 2 * normal_pps + share_pps;
    const bool spares_clients = normal_pps > 0 && layers.has_retransmitted_class &&
                                group.filter.vector == wire::VECTOR_TCP_SYN;
    return {.filter = group.filter,
            .rate_pps = spares_clients || is_separable(group)
                            ? rate_pps
                            : std::max(rate_pps, capacity_share_pps),
            .retransmitted_pps = spares_clients ? 2 * normal_pps : 0,
            .flood_threshold_pps = get_threshold_pps(2 * normal_pps)};
  }

  const bool knows_clients = group.uses_handshakes && !has_only_stray_failures(traffic) &&
                             (traffic.vector_handshake_count > 0 || traffic.sample_count == 0) &&
                             has_visible_answers(traffic, traffic.vector_handshake_count);
  const double client_pps = estimate_client_pps(traffic, group);
  const double allowance_pps = knows_clients ? 2 * client_pps : ceiling_pps;
  const bool has_sent_syns = traffic.ceiling_pps.value_or(INFINITY) > kMaxIdleCeilingPps;
  const bool assumes_clients =
      knows_clients && client_pps == 0 && has_sent_syns && group.may_hide_clients;
  // Among thousands of clients' samples, a few may match any link by chance.
  const double max_false_count =
      has_sent_syns && (traffic.ceiling_pps || group.may_hide_clients)
          ? 0
          : 1 + traffic.expected_false_matches +
                kSignificantDeviations * std::sqrt(traffic.expected_false_matches);
  const bool may_have_clients =
      !knows_clients || assumes_clients || traffic.vector_complete_count > max_false_count;
  double served_pps = 0;
  if (may_have_clients && !figures.tolerated_pps) {
    if (figures.capacity_pps) {
      served_pps = capacity_share_pps;
    } else if (uses_handshakes(traffic, group)) {
      served_pps = link_fraction * figures.answered_pps.value_or(0);
    }
  }
  // This many failures are no stray outcomes, so the link's answers are not hidden for good.
  const bool may_get_handshakes =
      uses_handshakes(traffic, group) ||
      (traffic.incomplete_count >= kMinHandshakeCount && traffic.complete_count == 0);
  LimitDecision rule{
      .filter = layers.has_signature ? group.filter : group.plain_filter,
      .rate_pps = std::max(allowance_pps + share_pps, served_pps),
      .flood_threshold_pps = get_threshold_pps(allowance_pps),
      .is_provisional = assumes_clients ||
                        (!knows_clients && (may_get_handshakes || !get_ceiling(traffic, group)))};
  if (group.plain_filter.vector != wire::VECTOR_TCP_SYN) return rule;
  if (layers.has_verified_class && !group.forges_verified_sources)
    rule.verified_pps = 2 * client_pps;
  if (!layers.has_retransmitted_class) return rule;

  // Clients that no sample shows must get through too. The ceiling bounds them, unless it includes
  // other ports or has learned the flood.
  const bool is_whole_vector = !rule.filter.source_port && !rule.filter.destination_port;
  const bool is_bounded =
      exceeds_ceiling(traffic, group) || (traffic.has_transit && client_pps > 0);
  double unseen_pps = is_whole_vector && is_bounded ? ceiling_pps : kCeilingMarginPps;
  // The destination's ceiling stands in for the link's, but its clients are seen on other links.
  if (!traffic.ceiling_pps && knows_clients && !group.may_hide_clients)
    unseen_pps = std::max<double>(kCeilingMarginPps, kMaxUnseenClientFraction * unseen_pps);
  rule.retransmitted_pps = std::max({allowance_pps, served_pps, unseen_pps});
  rule.rate_pps = allowance_pps + share_pps;
  if (knows_clients) {
    rule.probing_pps = std::exchange(rule.rate_pps, share_pps);
    // The rule makes clients retransmit.
    rule.flood_threshold_pps = get_threshold_pps(allowance_pps + client_pps);
  }
  return rule;
}

}  // namespace

bool completes_handshakes(const LinkTraffic& traffic) {
  const double count = traffic.get_handshake_count();
  return count >= kMinHandshakeCount &&
         traffic.incomplete_count <= kMaxNormalIncompleteFraction * count;
}

bool may_be_usual_clients(const TrafficGroup& group, double syn_pps, double syns_per_client) {
  return syn_pps < 2 * syns_per_client * group.usual_client_pps;
}

void LinkTraffic::add_sample(Handshake handshake, double weight_pps, double handshake_weight_pps) {
  ++sample_count;
  delivered_pps += weight_pps;
  if (handshake == Handshake::kIncomplete) ++incomplete_count;
  if (handshake != Handshake::kComplete) return;
  ++complete_count;
  client_pps += handshake_weight_pps;
}

double LinkTraffic::get_rate_pps() const {
  const double implied_pps =
      sample_count == 0 ? 0 : delivered_pps * get_lower_bound(sample_count) / sample_count;
  return std::max({peak_pps, offered_pps, std::min(implied_pps, max_pps)});
}

void sum_vector_traffic(std::span<const TrafficGroup> groups, std::span<LinkTraffic> traffic) {
  // Answered SYNs stand for the unanswered ones too, even if those are a flood with hidden answers.
  for (LinkTraffic& each : traffic) {
    each.client_pps = std::min(each.client_pps, kMaxClientRateError * each.delivered_pps) +
                      std::exchange(each.transit_client_pps, 0);
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    for (size_t other = 0; other < groups.size(); ++other) {
      traffic[index].link_client_pps += traffic[other].client_pps;
      if (traffic[other].complete_count >= kFewHandshakeCount) {
        traffic[index].sampled_client_pps += traffic[other].delivered_pps *
                                             traffic[other].complete_count /
                                             traffic[other].get_handshake_count();
      }
      if (traffic[other].sample_count == 0 ||
          groups[other].plain_filter != groups[index].plain_filter)
        continue;
      traffic[index].vector_sample_count += traffic[other].sample_count;
      traffic[index].vector_handshake_count += traffic[other].get_handshake_count();
      traffic[index].vector_complete_count += traffic[other].complete_count;
      traffic[index].vector_client_pps += traffic[other].client_pps;
    }
  }
}

void sum_vector_answers(std::span<const TrafficGroup> groups, std::span<LinkTraffic> traffic) {
  for (size_t index = 0; index < groups.size(); ++index) {
    double answered_pps = 0;
    bool has_retransmissions = false;
    for (size_t other = 0; other < groups.size(); ++other) {
      if (groups[other].plain_filter != groups[index].plain_filter) continue;
      answered_pps += traffic[other].answered_pps;
      has_retransmissions |= traffic[other].has_retransmissions;
    }
    if (answered_pps > 0 && !has_retransmissions) traffic[index].vector_answered_pps = answered_pps;
  }
}

double FloodFigures::get_negligible_pps() const {
  return std::max(kMinFloodPps, kNegligibleFraction * victim_pps);
}

LimitDecision decide_limit(const LinkTraffic& traffic, const TrafficGroup& labelled_group,
                           const FloodFigures& figures, const RuleLayers& layers) {
  // The victim's profile lacks this vector, but the ceiling shows that it is normal here: its
  // packets take another way, or the profile is younger than the flood.
  TrafficGroup group = labelled_group;
  if (group.is_signature && !group.has_normal_packets &&
      get_ceiling(traffic, group).value_or(INFINITY) >
          std::max<double>(kCeilingMarginPps, traffic.silent_ceiling_pps)) {
    group.is_signature = false;
    if (group.filter.pattern.sources.empty()) group.filter = group.plain_filter;
  }
  LimitDecision decision = choose_rule(traffic, group, figures, layers);
  decision.rate_pps = std::max(kMinLimitPps, std::ceil(decision.rate_pps));
  decision.probing_pps = std::ceil(decision.probing_pps);
  decision.verified_pps = std::ceil(decision.verified_pps);
  decision.retransmitted_pps = std::ceil(decision.retransmitted_pps);

  LinkTraffic received = traffic;
  if (traffic.is_peak_stale)
    received.peak_pps = std::min(traffic.peak_pps, traffic.recent_peak_pps);
  // A peak that the victim never received is a paused probe's backlog.
  if ((traffic.delivered_pps > 0 || traffic.reaches_victim_probes) && figures.victim_pps > 0 &&
      received.peak_pps > kMaxPeakRatio * figures.victim_pps)
    received.peak_pps = 0;
  std::tie(decision.verdict, decision.reason) = judge_traffic(received, group);
  if (decision.is_flood() && traffic.get_rate_pps() < figures.get_negligible_pps()) {
    decision.verdict = wire::VERDICT_LEGITIMATE;
    decision.reason = wire::VERDICT_REASON_NEGLIGIBLE_SHARE;
  }
  return decision;
}

}  // namespace bifrost
