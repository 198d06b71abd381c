#include "incident/planning/shared_capacity.h"

namespace bifrost {
namespace {

bool is_recent_measurement(const PrefixTraffic& traffic, TimePoint now) {
  constexpr Duration kMaxMeasurementAge = 5s;
  return traffic.time > now - kMaxMeasurementAge;
}

}  // namespace

OutsideTraffic measure_outside_traffic(const PrefixTraffic& traffic, const TrafficFilter& filter,
                                       TimePoint now) {
  OutsideTraffic outside;
  for (const ObservedPacket& packet : traffic.normal_packets) {
    if (!packet.fits(filter)) add_packet_rate(packet, outside.normal_rates);
  }
  const bool is_recent = is_recent_measurement(traffic, now);
  if (is_recent) {
    RatesByVector own_rates;
    for (const ObservedPacket& packet : traffic.packets)
      add_packet_rate(packet, packet.fits(filter) ? own_rates : outside.delivered_rates);
    outside.prefix_rate = own_rates[wire::VECTOR_ANY] + outside.delivered_rates[wire::VECTOR_ANY];
  }
  if (is_recent && traffic.is_complete) return outside;
  // What the probes have missed is taken to be at its normal rate.
  for (const auto& [vector, normal] : outside.normal_rates) {
    TrafficRate& delivered = outside.delivered_rates[vector];
    delivered = {std::max(delivered.pps, normal.pps),
                 std::max(delivered.line_bps, normal.line_bps)};
  }
  return outside;
}

void SharedCapacity::update_capacity(const IncidentSettings& settings, TimePoint now,
                                     VictimCapacity& capacity) {
  const TrafficFilter filter = settings.get_limitable_filter();
  capacity.packet_traffic = measure_scope(settings.capacity_scope, filter, now, packet_scope_);
  capacity.link_traffic = measure_scope(settings.link_capacity_scope, filter, now, link_scope_);
}

std::optional<OutsideTraffic> SharedCapacity::measure_scope(
    const std::optional<CapacityScope>& scope, const TrafficFilter& filter, TimePoint now,
    MeasuredScope& measured) {
  const Member* member = scope ? roster_.get()->find_member(local_asn_) : nullptr;
  // The probes sample and learn only within one of the member's prefixes.
  const Prefix* prefix = member == nullptr ? nullptr
                         : member->find_protected_prefix(scope->prefix) != nullptr
                             ? &scope->prefix
                             : member->find_protected_prefix(filter.destination);
  if (pool_ == nullptr || prefix == nullptr || filter == TrafficFilter{*prefix, wire::VECTOR_ANY}) {
    measured = {};
    return std::nullopt;
  }
  if (!measured.monitor || measured.monitor->get_prefix() != *prefix)
    measured = {pool_->acquire_monitor(*prefix)};
  const PrefixTraffic& traffic = measured.monitor->get_traffic();
  if (traffic.time == TimePoint::min()) return std::nullopt;
  if (const std::tuple inputs(traffic.time, is_recent_measurement(traffic, now), filter);
      measured.inputs != inputs) {
    measured.inputs = inputs;
    measured.traffic = measure_outside_traffic(traffic, filter, now);
  }
  measured.traffic.dropped = {scope->dropped_rate.pps, scope->dropped_line_rate.bps};
  measured.traffic.destination_dropped = {scope->destination_dropped_rate.pps,
                                          scope->destination_dropped_line_rate.bps};
  measured.traffic.has_targets = scope->has_other_targets;
  return measured.traffic;
}

}  // namespace bifrost
