#include "incident/incident_aggregator.h"

#include <algorithm>

namespace bifrost {
namespace {

// Time for an aggregate's rules to replace those of its hosts, and for refused orders to be
// repeated.
constexpr Duration kAggregateSettleTime = 4s;
// Time for the findings of concurrent orders to arrive, and for replaced rules to be withdrawn.
constexpr Duration kMinRefusalDuration = 1s;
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
  const TimePoint now = clock_.now();
  auto previous_times = std::exchange(refusal_times_, {});
  std::set<Asn> full_members;
  for (const IncidentRecord* incident : catalog_.get_open_primaries()) {
    const IncidentReplica* replica = supervisor_.find_replica(incident->id);
    if (replica == nullptr || replica->get_driver() == nullptr) continue;
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (!lacks_capacity(lease) || !supervisor_.is_flooded(*incident)) continue;
      const auto refusal = previous_times.try_emplace(incident->id, now).first;
      refusal_times_.insert(*refusal);
      if (now - refusal->second >= kMinRefusalDuration) full_members.insert(Asn{lease.asn()});
    }
  }
  if (now < next_capacity_check_time_) return {};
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
  // The incidents that hold all of their rules. An aggregate takes over those of its merged ones.
  size_t served_count = 0;
  bool holds_rule = false;
  for (const IncidentRecord* incident : candidates) {
    const IncidentReplica* replica = supervisor_.find_replica(incident->id);
    const bool has_findings = replica != nullptr && replica->has_completed_round();
    // The rules that it replaces are not listed yet.
    if (incident->is_aggregate && !has_findings) return {};
    if (!has_findings) continue;
    bool is_refused = false;
    std::set<std::string> holder_ids;
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (lease.asn() != asn.value) continue;
      is_refused |= lacks_capacity(lease);
      if (lease.status().expires_in_ms() > 0) holder_ids.insert(lease.status().incident_id());
    }
    if (is_refused || !holder_ids.empty()) filters.push_back(incident->filter);
    holds_rule |= !holder_ids.empty();
    if (is_refused) holder_ids.erase(incident->id);
    served_count += holder_ids.size();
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
