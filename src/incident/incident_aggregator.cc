#include "incident/incident_aggregator.h"

#include <algorithm>
#include <cmath>

#include "common/protocol_limits.h"
#include "incident/limit_planner.h"
#include "lease/lease.h"
#include "packet/filter_inclusion.h"

namespace bifrost {
namespace {

// Time for an aggregate's rules to replace those of its hosts, and for refused orders to be
// repeated.
constexpr Duration kAggregateSettleTime = 4s;
// Time for the findings of concurrent orders to arrive, and for replaced rules to be withdrawn.
constexpr Duration kMinRefusalDuration = 1s;
// Time for an aggregate's driver to find its flood, pulses included.
constexpr Duration kMinAggregateLifetime = 60s;

// Host rules may again exceed a member's capacity, so another attempt to use them waits this long.
constexpr Duration kHostRuleRetryDelay = 10min;
// Two drivers count at different times, so the difference of their counts is averaged for this
// long.
constexpr Duration kCountAveragingWindow = 5s;

bool is_in_force(const wire::IncidentFindings::Lease& lease) {
  return has_rule(lease.status().state());
}

DirectedLink get_lease_link(const wire::IncidentFindings::Lease& lease) {
  const wire::Limit& limit = lease.status().limit();
  return {Asn{lease.asn()}, LinkId{limit.link()}, limit.direction()};
}

bool lacks_capacity(const wire::IncidentFindings::Lease& lease) {
  return lease.status().refusal() == wire::REFUSAL_CAPACITY;
}

// Only these refusals by policy may spare a longer prefix. Release 0.4.0 has no code for them.
bool refuses_destination(const wire::IncidentFindings::Lease& lease) {
  return lease.status().refusal() == wire::REFUSAL_POLICY &&
         lease.status().detail().starts_with("destination ");
}

}  // namespace

std::optional<TrafficFilter> IncidentAggregator::find_dense_aggregate(
    const IncidentRecord& incident) const {
  if (incident.sole_member) return std::nullopt;
  std::vector<FloodedTarget> targets;
  for (const IncidentRecord* other : find_candidates()) {
    if (!other->sole_member) targets.push_back({other->filter, other->is_aggregate});
  }
  return bifrost::find_dense_aggregate(incident.filter, targets, [this](const Prefix& prefix) {
    return is_allowed(prefix) && !is_refused(prefix, std::nullopt);
  });
}

std::vector<Aggregate> IncidentAggregator::find_capacity_aggregates() {
  const TimePoint now = clock_.now();
  auto previous_times = std::exchange(refusal_times_, {});
  std::set<Asn> full_members;
  for (const IncidentRecord* incident : catalog_.get_targets()) {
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
      const bool is_global = is_mass_refusal && !is_refused(filter.destination, std::nullopt);
      aggregates.push_back({std::move(filter), is_global ? std::nullopt : std::optional(asn)});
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
    bool lacks_rule = false;
    std::set<std::string> holder_ids;
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (lease.asn() != asn.value) continue;
      lacks_rule |= lacks_capacity(lease);
      if (lease.status().expires_in_ms() > 0) holder_ids.insert(lease.status().incident_id());
    }
    // It withdraws the rules that it replaces, and then orders again.
    if (lacks_rule && incident->is_aggregate &&
        incident->is_newer_than(kAggregateSettleTime, clock_)) {
      return {};
    }
    if (lacks_rule || !holder_ids.empty()) filters.push_back(incident->filter);
    holds_rule |= !holder_ids.empty();
    if (lacks_rule) holder_ids.erase(incident->id);
    served_count += holder_ids.size();
  }
  // If other requesters hold all of the capacity, an aggregate would be refused too.
  if (!holds_rule) return {};
  return bifrost::find_capacity_aggregates(
      std::move(filters), std::max<size_t>(served_count, 1),
      [&](const Prefix& prefix) { return is_allowed(prefix) && !is_refused(prefix, asn); });
}

std::vector<wire::IncidentEvent> IncidentAggregator::find_outlier_hosts() {
  auto previous_states = std::exchange(aggregate_states_, {});
  std::vector<wire::IncidentEvent> events;
  for (const IncidentRecord* aggregate : catalog_.get_open_aggregates()) {
    const IncidentReplica* replica = supervisor_.find_replica(aggregate->id);
    if (aggregate->sole_member || catalog_.find_target(aggregate->id) != aggregate ||
        replica == nullptr || replica->get_driver() == nullptr) {
      continue;
    }
    previous_states.try_emplace(aggregate->id, AggregateState{.window_start_time = clock_.now()});
    AggregateState& state =
        aggregate_states_.insert(previous_states.extract(aggregate->id)).position->second;
    update_covered_duration(measure_uncovered_pps(*aggregate, replica->get_reported_findings()),
                            state);
    if (state.outliers.has_new_round(replica->get_driver()->get_victim_stream())) {
      add_outlier_events(*aggregate, *replica, state.outliers, events);
    }
  }
  return events;
}

void IncidentAggregator::add_outlier_events(const IncidentRecord& aggregate,
                                            const IncidentReplica& replica,
                                            HostOutlierFinder& finder,
                                            std::vector<wire::IncidentEvent>& events) const {
  std::multimap<Prefix, std::string> host_ids;
  std::vector<Prefix> destinations;
  for (const IncidentRecord* record : catalog_.get_open_records()) {
    if (record->is_aggregate || catalog_.find_target(record->id) != &aggregate) continue;
    if (!host_ids.contains(record->filter.destination)) {
      destinations.push_back(record->filter.destination);
    }
    host_ids.emplace(record->filter.destination, record->id);
  }
  const IncidentDriver& driver = *replica.get_driver();
  // Earlier samples show the flood for which the aggregate was opened, before its limits.
  const TimePoint start_time = replica.get_driver_start_time() + kAggregateSettleTime;
  for (const Prefix& destination :
       finder.find_outliers({driver.get_victim_stream(), driver.get_normal_traffic(),
                             driver.get_leases(), aggregate.filter, destinations},
                            start_time)) {
    if (catalog_.get_targets().size() + events.size() >= kMaxTargetCountForMerge) return;
    while (const auto host = host_ids.extract(destination)) {
      events.emplace_back().set_incident_id(host.mapped());
      events.back().set_leaves_aggregates(true);
    }
  }
}

double IncidentAggregator::sum_host_rule_pps(const IncidentRecord& aggregate,
                                             const wire::IncidentFindings::Lease& lease) const {
  const auto rule = from_wire(lease.status().limit().filter());
  if (!rule) return 0;
  // The rules of one destination may match the same packets, so only the largest count is added.
  std::map<Prefix, double> host_rates_pps;
  for (const IncidentRecord* host : catalog_.get_targets()) {
    if (host->is_aggregate || !aggregate.covers(*host)) continue;
    const IncidentReplica* replica = supervisor_.find_replica(host->id);
    if (replica == nullptr) continue;
    for (const auto& host_lease : replica->get_reported_findings().limits()) {
      if (!is_in_force(host_lease) || get_lease_link(host_lease) != get_lease_link(lease)) continue;
      const auto host_rule = from_wire(host_lease.status().limit().filter());
      if (!host_rule || !includes_filter(*rule, *host_rule)) continue;
      double& pps = host_rates_pps[host_rule->destination];
      pps = std::max(pps, host_lease.matched_pps());
    }
  }
  double sum_pps = 0;
  for (const auto& [destination, pps] : host_rates_pps) sum_pps += pps;
  return sum_pps;
}

double IncidentAggregator::measure_uncovered_pps(const IncidentRecord& aggregate,
                                                 const wire::IncidentFindings& findings) const {
  std::optional<double> max_pps;
  for (const auto& lease : findings.limits()) {
    if (!is_in_force(lease) || 1ms * lease.flood_age_ms() > 2 * kEvidenceWindow) continue;
    const double host_pps = sum_host_rule_pps(aggregate, lease);
    if (!lease.has_matched_pps() || host_pps == 0) return INFINITY;
    const auto entry = std::ranges::find(findings.ingress(), get_lease_link(lease),
                                         get_directed_link<wire::IncidentFindings::Entry>);
    const double normal_pps = entry == findings.ingress().end() ? 0 : entry->ceiling_pps();
    const double pps = lease.matched_pps() - host_pps - normal_pps;
    max_pps = std::max(pps, max_pps.value_or(pps));
  }
  return max_pps.value_or(INFINITY);
}

void IncidentAggregator::update_covered_duration(double uncovered_pps,
                                                 AggregateState& state) const {
  const TimePoint now = clock_.now();
  state.uncovered_sum_pps += uncovered_pps;
  if (now - state.window_start_time < kCountAveragingWindow) return;
  const Duration window = now - std::exchange(state.window_start_time, now);
  const bool is_covered = std::exchange(state.uncovered_sum_pps, 0) <= 0;
  state.covered_duration = is_covered ? state.covered_duration + window : Duration{};
}

bool IncidentAggregator::has_retired_predecessor(const IncidentRecord& aggregate) const {
  return std::ranges::any_of(catalog_.get_open_aggregates(), [&](const IncidentRecord* other) {
    return other->is_retired && other->refusing_members.empty() &&
           other->opened_at > aggregate.opened_at - 2 * kHostRuleRetryDelay &&
           other->covers_filter(aggregate.filter);
  });
}

std::vector<wire::IncidentEvent> IncidentAggregator::find_retirements() const {
  std::vector<wire::IncidentEvent> events;
  for (const IncidentRecord* aggregate : catalog_.get_open_aggregates()) {
    const IncidentRecord* target = catalog_.find_target(aggregate->id);
    const IncidentReplica* replica = target ? supervisor_.find_replica(target->id) : nullptr;
    if (replica == nullptr || replica->get_driver() == nullptr) continue;
    const Prefix& prefix = aggregate->filter.destination;
    const auto& leases = replica->get_reported_findings().limits();
    // Release 0.4.0 does not say what was revoked. A revocation that rejects the first orders was
    // made for a part of the prefix.
    const bool is_new = aggregate->is_newer_than(kMinAggregateLifetime, clock_) &&
                        clock_.now() - replica->get_driver_start_time() < kAggregateSettleTime;
    const auto is_refusal = [&](const wire::IncidentFindings::Lease& lease) {
      const wire::LeaseStatus& status = lease.status();
      if (status.has_is_partly_revoked()) return status.is_partly_revoked();
      return refuses_destination(lease) || (is_new && status.state() == wire::LEASE_STATE_REVOKED);
    };
    // The smaller aggregates take over, unless they are refused in turn.
    const auto refusal = target->filter.destination == prefix
                             ? std::ranges::find_if(leases, is_refusal)
                             : leases.end();
    if (refusal == leases.end() && is_allowed(prefix) && !is_obsolete(*target, *replica)) continue;
    wire::IncidentEvent& event = events.emplace_back();
    event.set_incident_id(aggregate->id);
    event.mutable_retired()->set_refusing_asn(refusal == leases.end() ? 0 : refusal->asn());
  }
  return events;
}

bool IncidentAggregator::is_obsolete(const IncidentRecord& target,
                                     const IncidentReplica& replica) const {
  const auto is_covered = [&](const IncidentRecord* other) {
    return !other->sole_member && target.covers_filter(other->filter);
  };
  if (target.sole_member && std::ranges::count_if(catalog_.get_targets(), is_covered) < 2) {
    return true;
  }
  // The flood of a closed incident must not keep the aggregate's rule.
  const auto is_closed_since = [&](const IncidentRecord* other) {
    return is_covered(other) && other->closure->value.time > target.opened_at;
  };
  if (target.sole_member &&
      std::ranges::any_of(catalog_.get_closed_primaries(kMaxListedClosedIncidents),
                          is_closed_since) &&
      std::ranges::none_of(find_candidates(), is_covered)) {
    return true;
  }
  const auto state = aggregate_states_.find(target.id);
  if (state != aggregate_states_.end() && state->second.covered_duration >= kLimitHoldTime &&
      !(target.is_newer_than(kHostRuleRetryDelay, clock_) && has_retired_predecessor(target))) {
    return true;
  }
  // Its hosts are other incidents, which would not get its overrides.
  if (target.sole_member && !target.link_overrides.empty()) return false;
  return replica.has_healthy_driver() && supervisor_.is_idle(target) &&
         clock_.now() - replica.get_driver_start_time() > kMinAggregateLifetime;
}

bool IncidentAggregator::has_ended(const IncidentRecord& primary) const {
  // The record of a refusal keeps the aggregate from being opened again.
  return primary.sole_member && primary.is_retired && primary.refusing_members.empty() &&
         catalog_.get_targets(primary).empty();
}

std::vector<const IncidentRecord*> IncidentAggregator::find_candidates() const {
  std::vector<const IncidentRecord*> incidents = catalog_.get_targets();
  std::erase_if(incidents, [&](const IncidentRecord* incident) {
    return !catalog_.is_verified(*incident) || !supervisor_.is_flooded(*incident);
  });
  return incidents;
}

bool IncidentAggregator::is_allowed(const Prefix& prefix) const {
  return roster_.get()->may_protect(local_asn_, prefix) &&
         keeps_exempt_sources(supervisor_.get_prefix_settings(), prefix) &&
         !catalog_.has_override_within(prefix);
}

bool IncidentAggregator::is_refused(const Prefix& prefix, std::optional<Asn> asn) const {
  return std::ranges::any_of(catalog_.get_open_aggregates(), [&](const IncidentRecord* aggregate) {
    const std::set<Asn>& members = aggregate->refusing_members;
    return (asn ? members.contains(*asn) : !members.empty()) &&
           prefix.contains(aggregate->filter.destination);
  });
}

}  // namespace bifrost
