#include "incident/planning/rate_allocation.h"

#include <ranges>

#include "incident/planning/limit_overlaps.h"
#include "incident/planning/link_overrides.h"
#include "incident/planning/observations.h"
#include "incident/planning/victim_load.h"
#include "lease/limit_request.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

double estimate_legitimate_loss(const LinkTraffic& traffic, const TrafficGroup& group,
                                const TrafficFilter& rule, const wire::Limit& limit) {
  const double retransmitted_pps = limit.classes().retransmitted_pps();
  const double passed_pps = limit.rate_pps() + retransmitted_pps;
  if (traffic.offered_pps <= passed_pps) return 0;
  const double dropped_fraction = 1 - passed_pps / traffic.offered_pps;
  if (rule == group.filter && (group.is_signature || rule != group.plain_filter)) {
    // A ceiling is twice the normal peak.
    const double matched_pps = std::max(group.normal_pps, traffic.proven_pps);
    const double normal_pps = std::max(group.ceiling_pps.value_or(0) / 2, matched_pps);
    return normal_pps > 0 ? dropped_fraction * matched_pps / normal_pps : 0;
  }
  if (group.uses_handshakes && traffic.vector_client_pps == 0) return 0;
  // Clients get through by retransmitting, unless the flood fills that class.
  const double passed_flood_pps = traffic.delivered_pps - traffic.client_pps;
  const bool spares_clients =
      retransmitted_pps > 0 && passed_flood_pps < limit.rate_pps() + 0.75 * retransmitted_pps;
  return spares_clients ? 0 : dropped_fraction;
}

size_t measure_mean_length(std::span<const Sample> samples) {
  size_t length_sum = 0;
  for (const Sample& sample : samples) length_sum += sample.input.get_upper_layer_length();
  return length_sum / std::max<size_t>(1, samples.size());
}

// Returns the key of `vector_rates` that would apply to a rule of `vector`.
Vector get_rate_vector(const PlanInput& input, Vector vector) {
  return is_udp_part(vector) && !input.settings.vector_rates.contains(vector) ? wire::VECTOR_UDP
                                                                              : vector;
}

// True if `key` is a rule for DNS responses or fragments whose packets a UDP rule counts too.
bool is_counted_by_udp_rule(const PlanInput& input, const LeaseKey& key) {
  if (!is_udp_part(key.rule.vector)) return false;
  TrafficFilter traffic = key.rule;
  traffic.vector = wire::VECTOR_UDP;
  if (!traffic.source_port)
    traffic.source_port = get_vector_definition(key.rule.vector, false).source_port;
  return std::ranges::any_of(input.leases.find_link_leases(key.link), [&](const auto& element) {
    return element.second.count && contains(element.first.rule, traffic);
  });
}

// Returns a lower bound on the part of `count` that the link's other rules leave to that of
// `key`.
double bound_received_pps(const PlanInput& input, const LimitKey& key, const LinkCount& count) {
  double received_pps = count.offered_pps;
  for (const auto& [other, lease] : input.leases.find_link_leases(key.link)) {
    if (other.rule != key.rule && lease.is_in_force() && lease.count)
      received_pps -= lease.count->offered_pps;
  }
  return received_pps;
}

// Returns the rate of a wider rule on the link that receives all packets of `key` and no clients,
// or 0. That rule alone bounds what passes, and it passes its rate only if this one leaves it
// enough.
double find_enclosing_rate_pps(const PlanInput& input, const LimitKey& key) {
  constexpr double kMinEnclosedFraction = 0.99;
  const TrackedLease* lease = input.leases.find_counted_lease(key);
  if (lease == nullptr || !input.leases.applies_all_rules(key.link)) return 0;
  for (const auto& [other, fraction] : lease->overlaps) {
    const TrackedLease* wider = input.leases.find_enforced_lease(other);
    if (other.link == key.link && fraction >= kMinEnclosedFraction && wider != nullptr &&
        wider->legitimate_loss == 0) {
      return wider->requested.rate_pps();
    }
  }
  return 0;
}

}  // namespace

FloodFigures get_rule_figures(const PlanInput& input, const DirectedLink& link,
                              const TrafficGroup& group, const RuleLayers& layers,
                              const LinkTraffic& traffic) {
  const Vector vector = group.filter.vector;
  FloodFigures figures = layers.has_retransmitted_class
                             ? bound_syn_class(input.figures, input.capacity)
                             : input.figures;
  const auto rate = input.settings.vector_rates.find(get_rate_vector(input, vector));
  const SampleStream& stream = *input.streams.front();
  if (rate == input.settings.vector_rates.end()) {
    const TrackedLease* lease = input.leases.find_enforced_lease(
        {link, layers.has_signature ? group.filter : group.plain_filter});
    figures = share_capacity(figures, input.capacity, input.load, stream.found_groups, group,
                             lease != nullptr && is_idle(*lease, input.now));
    return (layers.has_retransmitted_class || layers.has_verified_class) && group.uses_handshakes
               ? reserve_other_classes(figures, group)
               : figures;
  }
  double delivered_pps = 0;
  for (size_t index = 0; index < std::min(stream.found.totals.size(), stream.found_groups.size());
       ++index) {
    if (get_rate_vector(input, stream.found_groups[index].filter.vector) == rate->first)
      delivered_pps += stream.found.totals[index].delivered_pps;
  }
  const double limited_pps = input.leases.sum_peak_pps([&](const LeaseKey& key) {
    return key.rule.vector == rate->first ||
           (get_rate_vector(input, key.rule.vector) == rate->first &&
            !is_counted_by_udp_rule(input, key));
  });
  const double vector_pps =
      std::max({delivered_pps, limited_pps, traffic.get_rate_pps(), kMinFloodPps});
  figures.tolerated_pps = rate->second.pps * std::max(1.0, figures.flood_pps / vector_pps);
  return figures;
}

void add_traversing_shares(const PlanInput& input, const DirectedLink& link,
                           const FloodFigures& figures, const RuleLayers& layers,
                           Assessment& assessment) {
  if (!figures.tolerated_pps && !figures.capacity_pps) return;
  LimitDecision& decision = assessment.decision;
  LinkTraffic traffic = assessment.traffic;
  // The flood of another vector may have a signature, and then takes none of the capacity.
  traffic.peak_pps = sum_traversing_pps(input.leases, {link, decision.filter}, traffic.peak_pps,
                                        figures.tolerated_pps.has_value());
  if (traffic.peak_pps == assessment.traffic.peak_pps) return;
  const LimitDecision raised = decide_limit(traffic, *assessment.group, figures, layers);
  decision.rate_pps = raised.rate_pps;
  decision.probing_pps = raised.probing_pps;
  if (!figures.tolerated_pps) decision.retransmitted_pps = raised.retransmitted_pps;
}

DesiredLimit build_limit(const PlanInput& input, const LimitKey& key,
                         const Assessment& assessment) {
  DesiredLimit desired{.limit = build_wire_limit(key.link.id, key.link.direction,
                                                 assessment.decision, assessment.placement),
                       .evidence = assessment.evidence,
                       .flood_time = assessment.flood_time,
                       .flood_pps = assessment.traffic.get_rate_pps(),
                       .delivered_pps = assessment.traffic.delivered_pps,
                       .flood_threshold_pps = assessment.decision.flood_threshold_pps,
                       .is_manual = get_override_mode(input, key) != LinkOverride::MODE_AUTOMATIC};
  if (const auto& min_rate = input.settings.min_automatic_rate) {
    const double link_fraction =
        desired.flood_pps / std::max({input.figures.flood_pps, desired.flood_pps, kMinFloodPps});
    desired.limit.set_rate_pps(
        std::max(desired.limit.rate_pps(), std::ceil(link_fraction * min_rate->pps)));
  }
  if (input.figures.tolerated_pps) {
    desired.limit.set_rate_pps(
        std::max(desired.limit.rate_pps(), find_enclosing_rate_pps(input, key)));
  }
  if (has_transit(key.link, assessment.placement) ||
      assessment.placement == wire::PLACEMENT_REENTRY) {
    desired.limit.set_rate_pps(std::max(desired.limit.rate_pps(), kMinDownstreamLimitPps));
  }
  if (assessment.evidence != nullptr &&
      matches_only_flood(*assessment.group, assessment.decision) &&
      input.leases.get_rule_support(key.link).is_router_wide()) {
    desired.limit.set_mean_length(measure_mean_length(assessment.evidence->samples));
  }
  apply_operator_rate(input, key, desired.limit);
  desired.count = input.counts.find_count(key.link, key.rule, input.now);
  // Samples from before the rule do not show what it passes.
  LinkTraffic traffic = assessment.traffic;
  const TrackedLease* lease = input.leases.find_enforced_lease(key);
  if (lease == nullptr || (assessment.evidence != nullptr && assessment.decision.has_classes() &&
                           assessment.evidence->get_oldest_time() < lease->state_time)) {
    traffic.delivered_pps = 0;
  }
  // A rule on all traffic also receives the other groups, which its group's count lacks.
  if (is_catch_all_rule(key.rule) && desired.count)
    traffic.offered_pps =
        std::max(traffic.offered_pps, bound_received_pps(input, key, *desired.count));
  desired.legitimate_loss =
      estimate_legitimate_loss(traffic, *assessment.group, key.rule, desired.limit);
  return desired;
}

}  // namespace bifrost
