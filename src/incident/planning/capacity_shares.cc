#include "incident/planning/capacity_shares.h"

namespace bifrost {
namespace {

// The rules' rates never add up to more than the operator tolerates, so an idle link keeps only
// this part of its share. It keeps all of its share of a capacity, which its clients need at once.
constexpr double kIdleShareFraction = 0.1;

// An estimate's error overloads the victim, which drops the clients without a rule too. Headroom
// drops the clients behind the rules instead, so it shrinks as their part grows.
constexpr double kMaxHeadroomFraction = 0.1;

// The traffic that the rules without a separable signature must reduce. It includes the rule's own
// group, whose signature the back end may lack.
struct InseparableLoad {
  TrafficRate total;
  double vector_pps = 0;
};

InseparableLoad sum_inseparable_load(const VictimLoad& load, std::span<const TrafficGroup> groups,
                                     const TrafficGroup& own) {
  InseparableLoad sum;
  const auto rates = load.group_rates.find(SampleSource::kVictim);
  if (rates == load.group_rates.end()) return sum;
  for (size_t index = 0; index < groups.size(); ++index) {
    const TrafficGroup& group = groups[index];
    if ((is_separable(group) && group.filter != own.filter) || group.is_proven ||
        (group.is_outside_flood && !group.is_signature))
      continue;
    sum.total += rates->second[index];
    if (group.plain_filter.vector == own.plain_filter.vector)
      sum.vector_pps += rates->second[index].pps;
  }
  return sum;
}

// Returns what the victim receives of the other vectors' floods. Infinite if that is unknown.
double sum_other_flood_pps(const VictimLoad& load, Vector vector) {
  if (load.delivered_pps.empty()) return INFINITY;
  double sum_pps = 0;
  for (const auto& [other, pps] : load.delivered_pps) {
    if (other == vector) continue;
    const auto unlimited = load.unlimited_rates.find(other);
    sum_pps +=
        unlimited == load.unlimited_rates.end() ? pps : std::max(0.0, pps - unlimited->second.pps);
  }
  return sum_pps;
}

// Returns what the `outside` traffic takes of the capacity `total`: at least `normal`, and all of
// its surplus, unless other incidents limit that. It then gets its share beside the incident's
// `own` flood. `get_rate` returns the outside traffic of a LoadScope, in the unit of the other
// values.
template <typename RateFunction>
double reserve_outside_traffic(const OutsideTraffic* outside, double total, double normal,
                               double own, RateFunction get_rate) {
  if (outside == nullptr) return normal;
  if (!outside->has_targets) return std::max(normal, get_rate(LoadScope::kDelivered));
  const double surplus = std::max(0.0, get_rate(LoadScope::kOffered) - normal);
  const double share = std::max(0.0, total - normal) * surplus / std::max(1.0, surplus + own);
  return std::max(normal, std::min(get_rate(LoadScope::kDelivered), normal + share));
}

}  // namespace

FloodFigures share_capacity(FloodFigures figures, const VictimCapacity& capacity,
                            const VictimLoad& load, std::span<const TrafficGroup> groups,
                            const TrafficGroup& group, bool is_idle) {
  const Vector vector = group.plain_filter.vector;
  if (figures.tolerated_pps) {
    if (load.idle_peak_pps > 0 && load.idle_peak_pps < load.limited_peak_pps) {
      *figures.tolerated_pps *= (is_idle ? kIdleShareFraction : 1) * figures.flood_pps /
                                (figures.flood_pps - (1 - kIdleShareFraction) * load.idle_peak_pps);
    }
    return figures;
  }
  const double idle_peak_pps = is_idle ? 0 : load.idle_peak_pps;
  TrafficRate unlimited;
  double unlimited_vector_pps = 0;
  for (const auto& [each, rate] : load.unlimited_rates) {
    unlimited += rate;
    if (each == vector) unlimited_vector_pps = rate.pps;
  }
  const InseparableLoad inseparable = sum_inseparable_load(load, groups, group);
  // Rules whose filters intersect count only once in the sum of all, so the difference can be low.
  const double limited_pps = std::max(
      std::max(figures.flood_pps - unlimited.pps, load.limited_peak_pps) - figures.signature_pps,
      load.inseparable_signature_pps);
  const double flood_pps = std::max(kMinFloodPps, limited_pps - idle_peak_pps);
  const LinkLoads no_loads;
  const auto found_loads = load.link_loads.find(group.filter);
  const LinkLoads& link_loads =
      found_loads == load.link_loads.end() ? no_loads : found_loads->second;
  // The clients outside the incident's filter are taken to follow those inside it.
  const double client_growth = measure_client_growth(link_loads);
  unlimited.pps += capacity.background.pps * client_growth;

  const double limited_client_pps =
      std::max(0.0, group.ceiling_pps.value_or(0) / 2 - unlimited_vector_pps);
  const double used_fraction =
      1 - kMaxHeadroomFraction * unlimited.pps / std::max(1.0, unlimited.pps + limited_client_pps);
  // A rule takes its link's part of `flood_pps`. This factor gives a rate to this vector alone.
  const double vector_pps = inseparable.vector_pps - unlimited_vector_pps - idle_peak_pps;
  const double vector_factor = vector_pps > 0 ? std::max(1.0, flood_pps / vector_pps) : 1;
  std::optional<double> available_pps;
  if (capacity.has_packet_rate(group)) {
    // The rules of another vector leave their part unused if their links have no clients, or if
    // classes separate those.
    const double total_pps = used_fraction * capacity.packet_rate->pps - unlimited_vector_pps;
    const auto get_pps = [&](LoadScope scope) { return capacity.get_outside_pps(vector, scope); };
    const double shared_pps =
        total_pps - reserve_outside_traffic(capacity.find_packet_traffic(vector), total_pps,
                                            get_pps(LoadScope::kNormal) * client_growth, flood_pps,
                                            get_pps);
    available_pps =
        std::max(shared_pps, vector_factor * (shared_pps - sum_other_flood_pps(load, vector)));
  } else if (const auto service = capacity.services.find(vector);
             service != capacity.services.end()) {
    available_pps = vector_factor * (used_fraction * service->second.estimate_capacity_pps() -
                                     unlimited_vector_pps);
  }
  if (capacity.line_rate && inseparable.total.line_bps > 0 &&
      (available_pps || capacity.is_bounded_by_link(vector))) {
    const double total_bps = used_fraction * capacity.line_rate->bps - unlimited.line_bps;
    const auto get_bps = [&](LoadScope scope) { return capacity.get_outside_line_bps(scope); };
    const double outside_bps = reserve_outside_traffic(capacity.find_link_traffic(), total_bps,
                                                       get_bps(LoadScope::kNormal) * client_growth,
                                                       inseparable.total.line_bps, get_bps);
    const double line_pps =
        (total_bps - outside_bps) * inseparable.total.pps / inseparable.total.line_bps;
    available_pps = std::min(available_pps.value_or(INFINITY), line_pps);
  }
  if (!available_pps) return figures;
  available_pps = std::max(0.0, *available_pps);
  figures.capacity_pps = *available_pps - sum_ceiling_excess_pps(link_loads, *available_pps);
  figures.flood_pps = flood_pps + figures.signature_pps;
  return figures;
}

FloodFigures bound_syn_class(FloodFigures figures, const VictimCapacity& capacity) {
  if (figures.answered_pps && capacity.peak_syn_answer_pps) {
    figures.answered_pps =
        std::min(*figures.answered_pps, kCapacityProbingFactor * *capacity.peak_syn_answer_pps);
  }
  return figures;
}

FloodFigures reserve_other_classes(FloodFigures figures, const TrafficGroup& group) {
  const double reserved_pps =
      group.usual_client_pps +
      kDefaultToleratedFraction * (figures.flood_pps - figures.signature_pps);
  for (std::optional<double>* pps : {&figures.capacity_pps, &figures.answered_pps}) {
    if (*pps) *pps = std::max(0.0, **pps - reserved_pps);
  }
  return figures;
}

}  // namespace bifrost
