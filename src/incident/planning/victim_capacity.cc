#include "incident/planning/victim_capacity.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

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

}  // namespace

bool VictimCapacity::has_packet_rate(const TrafficGroup& group) const {
  return packet_rate && (group.ceiling_pps.value_or(0) - kCeilingMarginPps) / 2 < packet_rate->pps;
}

std::optional<double> VictimCapacity::get_line_fraction(TrafficRate rate) const {
  if (!line_rate) return std::nullopt;
  return (rate + background).line_bps / line_rate->bps;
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
  background = {};
  normal_rates.clear();
  for (const ObservedPacket& packet : profile.normal.packets) {
    const auto rate = TrafficRate::from_packets(packet.weight_pps, packet.input.get_packet_size());
    if (!packet.fits(filter)) {
      background += rate;
      continue;
    }
    for (int vector = 0; vector < wire::Vector_ARRAYSIZE; ++vector) {
      if (matches_vector(packet.input, static_cast<Vector>(vector)))
        normal_rates[static_cast<Vector>(vector)] += rate;
    }
  }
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
                                          std::span<const TrafficRate> rates, size_t index) {
  const TrafficGroup& group = groups[index];
  const Vector vector = group.plain_filter.vector;
  const auto is_any = [](const TrafficGroup&) { return true; };
  const TrafficRate vector_rate = sum_group_rates(groups, rates, [&](const TrafficGroup& each) {
    return each.plain_filter == group.plain_filter;
  });
  const std::optional<double> line_fraction =
      capacity.get_line_fraction(sum_group_rates(groups, rates, is_any));
  std::optional<double> packet_fraction;
  if (capacity.has_packet_rate(group)) {
    packet_fraction =
        capacity.get_packet_fraction(group, sum_packet_load(groups, rates, group, is_any));
  } else if (const auto service = capacity.services.find(vector);
             service != capacity.services.end()) {
    packet_fraction = vector_rate.pps / service->second.estimate_capacity_pps();
  }
  const std::optional<double> fraction = std::max(line_fraction, packet_fraction);
  // One capacity does not bound the other, but an inseparable group's rule would pass it anyway.
  const bool is_passed = packet_fraction || (line_fraction && vector != wire::VECTOR_TCP_SYN);
  if (is_separable(group) ? line_fraction && packet_fraction : is_passed) return fraction;
  if (!group.ceiling_pps) return std::nullopt;
  double equivalent_pps = vector_rate.pps;
  if (const auto normal = capacity.normal_rates.find(vector);
      normal != capacity.normal_rates.end() && normal->second.pps > 0) {
    equivalent_pps = std::max(equivalent_pps,
                              vector_rate.line_bps * normal->second.pps / normal->second.line_bps);
  }
  return std::max(fraction.value_or(0), equivalent_pps / std::max(1.0, *group.ceiling_pps));
}

void enable_rate_tests(const VictimCapacity& capacity, std::span<const TrafficRate> rates,
                       std::span<TrafficGroup> groups) {
  const std::optional<double> line_fraction =
      capacity.get_line_fraction(sum_group_rates(groups, rates, std::not_fn(is_separable)));
  for (TrafficGroup& group : groups) {
    if (group.is_signature || group.is_proven || !group.ceiling_pps) continue;
    const double pps = sum_group_rates(groups, rates, [&](const TrafficGroup& each) {
                         return each.plain_filter == group.plain_filter && !is_separable(each);
                       }).pps;
    if (pps > *group.ceiling_pps &&
        std::max(line_fraction, capacity.get_packet_fraction(group, pps)) >= kSaturatedFraction) {
      group.is_outside_flood = false;
    }
  }
}

}  // namespace bifrost
