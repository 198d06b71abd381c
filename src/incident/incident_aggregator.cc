#include "incident/incident_aggregator.h"

#include <algorithm>

namespace bifrost {
namespace {

// Time for an aggregate's rules to replace those of its hosts, and for refused orders to be
// repeated.
constexpr Duration kAggregateSettleTime = 4s;
// Time for an aggregate's driver to find its flood, pulses included.
constexpr Duration kMinAggregateLifetime = 60s;

bool lacks_capacity(const wire::IncidentFindings::Lease& lease) {
  return lease.status().refusal() == wire::REFUSAL_CAPACITY;
}

}  // namespace

std::optional<TrafficFilter> IncidentAggregator::find_dense_aggregate(
    const IncidentRecord& incident) const {
  std::vector<FloodedTarget> targets;
  for (const IncidentRecord* other : find_candidates()) {
    targets.push_back({other->filter, other->is_aggregate});
  }
  return bifrost::find_dense_aggregate(incident.filter, targets,
                                       std::bind_front(&IncidentAggregator::is_allowed, this));
}

std::vector<TrafficFilter> IncidentAggregator::find_capacity_aggregates() {
  if (clock_.now() < next_capacity_check_time_) return {};
  std::set<Asn> full_members;
  for (const IncidentRecord* incident : catalog_.get_open_primaries()) {
    const IncidentReplica* replica = supervisor_.find_replica(incident->id);
    if (replica == nullptr || replica->get_driver() == nullptr) continue;
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (lacks_capacity(lease) && supervisor_.is_flooded(*incident))
        full_members.insert(Asn{lease.asn()});
    }
  }
  for (const Asn asn : full_members) {
    std::vector<TrafficFilter> filters = fit_member_capacity(asn, find_candidates());
    if (filters.empty()) continue;
    next_capacity_check_time_ = clock_.now() + kAggregateSettleTime;
    return filters;
  }
  return {};
}

std::vector<TrafficFilter> IncidentAggregator::fit_member_capacity(
    Asn asn, const std::vector<const IncidentRecord*>& candidates) const {
  std::vector<TrafficFilter> filters;
  size_t served_count = 0;
  bool holds_rule = false;
  for (const IncidentRecord* incident : candidates) {
    const IncidentReplica* replica = supervisor_.find_replica(incident->id);
    // Another replica's aggregate may be about to free the rules of its hosts.
    if (incident->is_aggregate && !incident->is_local &&
        incident->is_newer_than(kAggregateSettleTime, clock_)) {
      return {};
    }
    if (replica == nullptr) continue;
    bool is_refused = false;
    bool has_rule = false;
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (lease.asn() != asn.value) continue;
      is_refused |= lacks_capacity(lease);
      has_rule |= lease.status().expires_in_ms() > 0;
    }
    if (is_refused || has_rule) filters.push_back(incident->filter);
    served_count += has_rule && !is_refused;
    holds_rule |= has_rule;
  }
  // If other requesters hold all of the capacity, an aggregate would be refused too.
  if (!holds_rule) return {};
  return bifrost::find_capacity_aggregates(std::move(filters), std::max<size_t>(served_count, 1),
                                           std::bind_front(&IncidentAggregator::is_allowed, this));
}

bool IncidentAggregator::has_ended(const IncidentRecord& incident) const {
  const IncidentReplica* replica = supervisor_.find_replica(incident.id);
  return incident.is_aggregate && supervisor_.is_idle(incident) &&
         replica->get_driver() != nullptr &&
         clock_.now() - replica->get_driver_start_time() > kMinAggregateLifetime;
}

std::vector<const IncidentRecord*> IncidentAggregator::find_candidates() const {
  std::vector<const IncidentRecord*> incidents = catalog_.get_open_primaries();
  std::erase_if(incidents, [&](const IncidentRecord* incident) {
    return !catalog_.is_verified(*incident) || !supervisor_.is_flooded(*incident);
  });
  return incidents;
}

bool IncidentAggregator::is_allowed(const Prefix& prefix) const {
  return roster_.get()->may_protect(local_asn_, prefix) &&
         keeps_exempt_sources(supervisor_.get_prefix_settings(), prefix);
}

}  // namespace bifrost
