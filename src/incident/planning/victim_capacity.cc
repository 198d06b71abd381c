#include "incident/planning/victim_capacity.h"

#include <numeric>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

TrafficRate get_vector_rate(const std::map<Vector, TrafficRate>& rates, Vector vector) {
  const auto rate = rates.find(vector);
  return rate == rates.end() ? TrafficRate{} : rate->second;
}

TrafficRate get_dropped_rate(const OutsideTraffic& outside, LoadScope scope) {
  if (scope == LoadScope::kOffered) return outside.dropped;
  return scope == LoadScope::kNewRule ? outside.destination_dropped : TrafficRate{};
}

// Returns `rate` in packets of the mean size of `normal`, if those are more.
double get_equivalent_pps(TrafficRate rate, TrafficRate normal) {
  return std::max(rate.pps, normal.pps > 0 ? rate.line_bps * normal.pps / normal.line_bps : 0);
}

template <typename Predicate>
TrafficRate sum_group_rates(std::span<const TrafficGroup> groups,
                            std::span<const TrafficRate> rates, Predicate is_selected) {
  TrafficRate sum;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (is_selected(groups[index])) sum += rates[index];
  }
  return sum;
}

// Returns the rate of the vector of `group`, plus the other vectors' rates above their ceilings.
template <typename Predicate>
double sum_packet_load(std::span<const TrafficGroup> groups, std::span<const TrafficRate> rates,
                       const TrafficGroup& group, Predicate is_selected) {
  std::map<TrafficFilter, double> excess_pps{{group.plain_filter, 0}};
  for (size_t index = 0; index < groups.size(); ++index) {
    const TrafficGroup& each = groups[index];
    if (is_selected(each))
      excess_pps.try_emplace(each.plain_filter, -each.ceiling_pps.value_or(0)).first->second +=
          rates[index].pps;
  }
  double sum_pps = 0;
  for (const auto& [filter, pps] : excess_pps) sum_pps += std::max(0.0, pps);
  return sum_pps;
}

// Returns the load as a multiple of the declared capacity, if it alone shows whether the victim can
// serve the group.
std::optional<double> get_single_capacity_fraction(const VictimCapacity& capacity,
                                                   const TrafficGroup& group, TrafficRate rate,
                                                   std::optional<double> fraction) {
  const Vector vector = group.plain_filter.vector;
  if (capacity.line_rate && !capacity.loads_service(vector)) return fraction;
  const TrafficRate normal = capacity.sum_normal_traffic();
  if (!capacity.has_packet_rate(group) || normal.pps == 0) return std::nullopt;
  // The link carries at least `packet_rate` packets of the normal size.
  return std::max(*fraction, get_equivalent_pps(rate, normal) / capacity.packet_rate->pps);
}

}  // namespace

void add_packet_rate(const ObservedPacket& packet, RatesByVector& rates) {
  const auto rate = TrafficRate::from_packets(packet.weight_pps, packet.input.get_packet_size());
  for (int vector = 0; vector < wire::Vector_ARRAYSIZE; ++vector) {
    if (matches_vector(packet.input, static_cast<Vector>(vector)))
      rates[static_cast<Vector>(vector)] += rate;
  }
}

bool VictimCapacity::has_packet_rate(const TrafficGroup& group) const {
  return packet_rate && (group.ceiling_pps.value_or(0) - kCeilingMarginPps) / 2 < packet_rate->pps;
}

TrafficRate VictimCapacity::sum_normal_traffic() const {
  return background + get_vector_rate(normal_rates, wire::VECTOR_ANY);
}

bool VictimCapacity::loads_service(Vector vector) const {
  return vector == wire::VECTOR_TCP_SYN || (vector == wire::VECTOR_UDP && has_udp_service);
}

bool VictimCapacity::is_bounded_by_link(Vector vector) const {
  constexpr double kMinVectorFraction = 0.01;
  return !loads_service(vector) &&
         get_vector_rate(normal_rates, vector).pps >= kMinVectorFraction * sum_normal_traffic().pps;
}

const OutsideTraffic* VictimCapacity::find_link_traffic() const {
  if (!line_rate || !link_traffic) return nullptr;
  const TrafficRate normal = get_vector_rate(normal_rates, wire::VECTOR_ANY) +
                             get_vector_rate(link_traffic->normal_rates, wire::VECTOR_ANY);
  return normal.line_bps <= line_rate->bps ? &*link_traffic : nullptr;
}

const OutsideTraffic* VictimCapacity::find_packet_traffic(Vector vector) const {
  if (!packet_rate || !packet_traffic) return nullptr;
  const TrafficRate normal =
      get_vector_rate(normal_rates, vector) + get_vector_rate(packet_traffic->normal_rates, vector);
  return normal.pps <= packet_rate->pps ? &*packet_traffic : nullptr;
}

double VictimCapacity::get_outside_line_bps(LoadScope scope) const {
  const OutsideTraffic* outside = find_link_traffic();
  if (outside == nullptr) return background.line_bps;
  if (scope == LoadScope::kNormal) {
    return std::max(background.line_bps,
                    get_vector_rate(outside->normal_rates, wire::VECTOR_ANY).line_bps);
  }
  return get_vector_rate(outside->delivered_rates, wire::VECTOR_ANY).line_bps +
         get_dropped_rate(*outside, scope).line_bps;
}

double VictimCapacity::get_outside_pps(Vector vector, LoadScope scope) const {
  const OutsideTraffic* outside = find_packet_traffic(vector);
  const double background_pps = get_vector_rate(background_rates, vector).pps;
  if (outside == nullptr) return background_pps;
  if (scope == LoadScope::kNormal)
    return std::max(background_pps, get_vector_rate(outside->normal_rates, vector).pps);
  const auto sum_other_vectors = [&](const RatesByVector& rates) {
    return get_vector_rate(rates, wire::VECTOR_ANY).pps - get_vector_rate(rates, vector).pps;
  };
  const double other_flood_pps = sum_other_vectors(outside->delivered_rates) -
                                 2 * sum_other_vectors(outside->normal_rates) - kCeilingMarginPps;
  return get_vector_rate(outside->delivered_rates, vector).pps + std::max(0.0, other_flood_pps) +
         get_dropped_rate(*outside, scope).pps;
}

std::optional<double> VictimCapacity::get_line_fraction(TrafficRate rate, LoadScope scope) const {
  if (!line_rate) return std::nullopt;
  return (rate.line_bps + get_outside_line_bps(scope)) / line_rate->bps;
}

std::optional<double> VictimCapacity::get_packet_fraction(const TrafficGroup& group,
                                                          double pps) const {
  if (has_packet_rate(group)) return pps / packet_rate->pps;
  const auto service = services.find(group.plain_filter.vector);
  if (service == services.end() || !service->second.is_saturated) return std::nullopt;
  return pps / service->second.served_pps;
}

void VictimCapacity::apply_profile(const VictimProfile& profile, const TrafficFilter& filter) {
  peak_syn_answer_pps = profile.peak_answered_pps;
  normal_rates.clear();
  background_rates.clear();
  std::map<std::optional<uint16_t>, double> udp_port_pps;
  double udp_pps = 0;
  // A flood loads a service whichever sources and source ports its clients have.
  TrafficFilter service_filter = filter;
  service_filter.source_port.reset();
  service_filter.pattern.excluded_sources.clear();
  for (const ObservedPacket& packet : profile.normal.packets) {
    add_packet_rate(packet, packet.fits(filter) ? normal_rates : background_rates);
    if (packet.fits(service_filter) && matches_vector(packet.input, wire::VECTOR_UDP)) {
      udp_port_pps[packet.input.get_destination_port()] += packet.weight_pps;
      udp_pps += packet.weight_pps;
    }
  }
  background = get_vector_rate(background_rates, wire::VECTOR_ANY);
  fallback_ceilings_pps.clear();
  has_recent_profile |= profile.normal.is_recent;
  if (profile.normal.ceilings_pps) {
    for (int vector = 0; vector < wire::Vector_ARRAYSIZE; ++vector)
      fallback_ceilings_pps[static_cast<Vector>(vector)] = (*profile.normal.ceilings_pps)[vector];
  }
  has_udp_service = std::ranges::any_of(
      udp_port_pps, [&](const auto& element) { return 2 * element.second > udp_pps; });
}

std::vector<TrafficRate> measure_group_rates(std::span<const TrafficGroup> groups,
                                             const WeightedSamples& samples,
                                             std::span<const LimitedTraffic> limited) {
  const double pps_per_packet = get_pps_per_packet(std::array{&samples});
  std::vector<TrafficRate> rates(groups.size());
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const ObservedPacket packet = samples.get_packet(index, pps_per_packet);
    if (const auto group = find_group(groups, packet))
      rates[*group] += TrafficRate::from_packets(packet.weight_pps, packet.input.get_packet_size());
  }
  for (const LimitedTraffic& traffic : limited) {
    const auto group = std::ranges::find(groups, traffic.filter, &TrafficGroup::filter);
    if (group == groups.end()) continue;
    // What a rule drops is like what it passes.
    TrafficRate& rate = rates[group - groups.begin()];
    rate +=
        {traffic.dropped_pps, rate.pps > 0 ? traffic.dropped_pps * rate.line_bps / rate.pps : 0};
  }
  return rates;
}

std::optional<double> get_budget_fraction(const VictimCapacity& capacity,
                                          std::span<const TrafficGroup> groups,
                                          std::span<const TrafficRate> rates, size_t index,
                                          LoadScope scope, double client_growth) {
  const TrafficGroup& group = groups[index];
  const Vector vector = group.plain_filter.vector;
  const auto is_any = [](const TrafficGroup&) { return true; };
  const TrafficRate vector_rate = sum_group_rates(groups, rates, [&](const TrafficGroup& each) {
    return each.plain_filter == group.plain_filter;
  });
  const TrafficRate total_rate = sum_group_rates(groups, rates, is_any);
  const std::optional<double> line_fraction = capacity.get_line_fraction(total_rate, scope);
  std::optional<double> packet_fraction;
  if (capacity.has_packet_rate(group)) {
    packet_fraction =
        capacity.get_packet_fraction(group, sum_packet_load(groups, rates, group, is_any) +
                                                capacity.get_outside_pps(vector, scope));
  } else if (const auto service = capacity.services.find(vector);
             service != capacity.services.end()) {
    packet_fraction = vector_rate.pps / service->second.get_budget_pps();
  }
  const std::optional<double> fraction = std::max(line_fraction, packet_fraction);
  // One capacity does not bound the other, but an inseparable group's rule would pass it anyway.
  const bool is_passed = packet_fraction || (line_fraction && capacity.is_bounded_by_link(vector));
  if (is_separable(group) ? line_fraction && packet_fraction : is_passed) return fraction;
  std::optional<double> ceiling_pps = group.ceiling_pps;
  if (scope != LoadScope::kNormal) {
    if (const auto declared = get_single_capacity_fraction(capacity, group, vector_rate, fraction))
      return declared;
    if (const auto fallback = capacity.fallback_ceilings_pps.find(vector);
        (!ceiling_pps || capacity.has_recent_profile) &&
        fallback != capacity.fallback_ceilings_pps.end()) {
      ceiling_pps = std::min(fallback->second, ceiling_pps.value_or(INFINITY));
    }
  }
  if (!ceiling_pps) return std::nullopt;
  // A ceiling also covers the vector's ports that the incident lacks.
  const TrafficRate other_ports = get_vector_rate(capacity.background_rates, vector);
  double ceiling_fraction =
      get_equivalent_pps(vector_rate + other_ports,
                         get_vector_rate(capacity.normal_rates, vector) + other_ports) /
      std::max(1.0, *ceiling_pps);
  const bool may_include_flood = scope != LoadScope::kNormal && capacity.has_recent_profile;
  // A rare vector can rise by far more than the crowd does, as when many connections begin at once.
  const bool shares_budget =
      client_growth > 1 ? !capacity.loads_service(vector) : capacity.is_bounded_by_link(vector);
  if (const TrafficRate normal = capacity.sum_normal_traffic();
      !is_separable(group) && normal.pps > 0 && shares_budget && !may_include_flood) {
    ceiling_fraction =
        std::min(ceiling_fraction,
                 get_equivalent_pps(total_rate + capacity.background, normal) / (2 * normal.pps));
  }
  return std::max(fraction.value_or(0), ceiling_fraction / client_growth);
}

std::vector<TrafficRate> remove_separable_rates(std::span<const TrafficGroup> groups,
                                                std::span<const TrafficRate> rates) {
  std::vector<TrafficRate> rest(rates.begin(), rates.end());
  for (size_t index = 0; index < groups.size(); ++index) {
    if (is_separable(groups[index])) rest[index] = {};
  }
  return rest;
}

void enable_rate_tests(const VictimCapacity& capacity, wire::VerdictPolicy policy,
                       std::span<const TrafficRate> rates, std::span<TrafficGroup> groups) {
  const bool is_gated = policy == wire::VERDICT_POLICY_GATED;
  const std::vector<TrafficRate> rest = remove_separable_rates(groups, rates);
  const std::optional<double> line_fraction =
      capacity.get_line_fraction(std::accumulate(rest.begin(), rest.end(), TrafficRate{}));
  for (size_t index = 0; index < groups.size(); ++index) {
    TrafficGroup& group = groups[index];
    if (!group.is_outside_flood || group.is_signature || group.is_proven || !group.ceiling_pps)
      continue;
    const double pps = sum_group_rates(groups, rest, [&](const TrafficGroup& each) {
                         return each.plain_filter == group.plain_filter;
                       }).pps;
    if (pps <= *group.ceiling_pps) continue;
    // A group above its ceiling lacks a surplus only beside a flood with a header value.
    const bool is_beside_signature = group.surplus_pps == 0;
    if (std::max(line_fraction, capacity.get_packet_fraction(group, pps)) >= kSaturatedFraction) {
      group.is_outside_flood = false;
      group.may_be_crowd = is_beside_signature && !is_gated;
    } else if (is_gated && is_beside_signature && !group.uses_handshakes &&
               (capacity.services.contains(group.plain_filter.vector) ||
                !is_within_budget(get_budget_fraction(capacity, groups, rest, index)))) {
      // Behind a full link, only the entries' counts show that a service's budget is exceeded.
      group.is_outside_flood = false;
      group.may_be_crowd = true;
    }
  }
}

}  // namespace bifrost
