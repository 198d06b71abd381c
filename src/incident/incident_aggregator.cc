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
  if (incident.sole_member) return std::nullopt;
  std::vector<FloodedTarget> targets;
  for (const IncidentRecord* other : find_candidates()) {
    if (!other->sole_member) targets.push_back({other->filter, other->is_aggregate});
  }
  return bifrost::find_dense_aggregate(incident.filter, targets,
                                       std::bind_front(&IncidentAggregator::is_allowed, this));
}

std::vector<Aggregate> IncidentAggregator::find_capacity_aggregates() {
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
  // In a flood of many hosts, a driver for each host and for each member's aggregates would
  // overload the alliance, so the aggregates replace the hosts' incidents at every member.
  const bool is_mass_refusal = refusal_times_.size() >= kMinAggregatedAlertCount;
  std::vector<Aggregate> aggregates;
  for (const Asn asn : full_members) {
    for (TrafficFilter& filter : fit_member_capacity(asn, find_candidates())) {
      aggregates.push_back(
          {std::move(filter), is_mass_refusal ? std::nullopt : std::optional(asn)});
    }
    if (is_mass_refusal && !aggregates.empty()) break;
  }
  if (!aggregates.empty()) next_capacity_check_time_ = now + kAggregateSettleTime;
  return aggregates;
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
    // It withdraws the rules that it replaces, and then orders again.
    if (is_refused && incident->is_aggregate &&
        incident->is_newer_than(kAggregateSettleTime, clock_)) {
      return {};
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
  const auto is_covered = [&](const IncidentRecord* other) {
    return !other->sole_member && incident.covers_filter(other->filter);
  };
  if (incident.sole_member &&
      std::ranges::count_if(catalog_.get_open_primaries(), is_covered) < 2) {
    return true;
  }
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
