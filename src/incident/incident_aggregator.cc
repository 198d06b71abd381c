#include "incident/incident_aggregator.h"

#include <algorithm>

#include "incident/findings/lease_lists.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Time for an aggregate's rules to replace those of its hosts, and for refused orders to be
// repeated.
constexpr Duration kAggregateSettleTime = 4s;
// The same if the replacement must wait for the counts of the host rules.
constexpr Duration kMaxReplacementDuration = 20s;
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
  // A flood can be within the budget of each host, and still exceed that of their prefix.
  const auto has_flood_within_budget = [this](const IncidentRecord& target) {
    const IncidentReplica* replica = supervisor_.find_replica(target.id);
    return replica != nullptr && std::ranges::count(replica->get_reported_findings().proposals(),
                                                    wire::PROPOSAL_REASON_WITHIN_BUDGET,
                                                    &wire::IncidentFindings::Proposal::reason) > 0;
  };
  for (const IncidentRecord* other : catalog_.get_targets()) {
    if (!other->sole_member && catalog_.is_verified(*other) &&
        (supervisor_.is_flooded(*other) || has_flood_within_budget(*other))) {
      targets.push_back({other->filter, other->is_aggregate});
    }
  }
  return bifrost::find_dense_aggregate(incident.filter, targets, [this](const Prefix& prefix) {
    return is_allowed(prefix) && !is_refused(prefix, std::nullopt);
  });
}

std::vector<Aggregate> IncidentAggregator::find_capacity_aggregates() {
  const TimePoint now = clock_.now();
  auto previous_times = std::exchange(refusal_times_, {});
  // With the result of find_enclosing_id() for the refused target.
  std::set<std::pair<Asn, std::string>> full_members;
  for (const IncidentRecord* incident : catalog_.get_targets()) {
    const IncidentReplica* replica = supervisor_.find_replica(incident->id);
    if (replica == nullptr || replica->get_driver() == nullptr) continue;
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (!lacks_capacity(lease) || !supervisor_.is_flooded(*incident) ||
          is_aggregated_at(*incident, Asn{lease.asn()})) {
        continue;
      }
      const auto refusal =
          previous_times
              .try_emplace(incident->id,
                           now + (may_free_rules(Asn{lease.asn()}) ? kAggregateSettleTime : 0s))
              .first;
      refusal_times_.insert(*refusal);
      if (now - refusal->second >= kMinRefusalDuration) {
        full_members.emplace(Asn{lease.asn()}, find_enclosing_id(*incident));
      }
    }
  }
  if (now < next_capacity_check_time_) return {};
  // In a flood of many hosts, a driver for each host and for each member's aggregates would
  // overload the alliance, so the aggregates replace the hosts' incidents at every member.
  const auto may_be_served = [&](const auto& element) {
    return !catalog_.find_record(element.first)->leaves_aggregates;
  };
  const bool is_mass_refusal = std::cmp_greater_equal(
      std::ranges::count_if(refusal_times_, may_be_served), kMinAggregatedAlertCount);
  std::vector<Aggregate> aggregates;
  for (const auto& [asn, enclosing_id] : full_members) {
    if (!aggregates.empty() && aggregates.back().sole_member == asn) continue;
    for (TrafficFilter& filter : fit_member_capacity(asn, catalog_.find_record(enclosing_id))) {
      const bool is_global =
          is_mass_refusal && enclosing_id.empty() && !is_refused(filter.destination, std::nullopt);
      aggregates.push_back({std::move(filter), is_global ? std::nullopt : std::optional(asn)});
    }
    if (is_mass_refusal && !aggregates.empty()) break;
  }
  if (!aggregates.empty()) next_capacity_check_time_ = now + kAggregateSettleTime;
  return aggregates;
}

std::set<std::string> IncidentAggregator::find_full_links(Asn asn) const {
  std::set<std::string> links;
  for (const IncidentRecord* incident : find_candidates()) {
    const IncidentReplica* replica = supervisor_.find_replica(incident->id);
    if (replica == nullptr) continue;
    const IncidentDriver* driver = replica->get_driver();
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (lease.asn() != asn.value) continue;
      if (driver != nullptr && driver->get_leases().get_free_rule_count(asn) == 0) return {};
      if (lacks_capacity(lease)) links.insert(lease.status().limit().link());
    }
  }
  return links;
}

std::vector<TrafficFilter> IncidentAggregator::fit_member_capacity(
    Asn asn, const IncidentRecord* enclosing) const {
  if (const std::set<std::string> links = find_full_links(asn); !links.empty()) {
    if (auto filters = fit_link_capacity(asn, links, enclosing); !filters.empty()) return filters;
  }
  // The full enforcer may hold its rules on other links.
  return fit_link_capacity(asn, {}, enclosing);
}

std::vector<TrafficFilter> IncidentAggregator::fit_link_capacity(
    Asn asn, const std::set<std::string>& links, const IncidentRecord* enclosing) const {
  std::vector<TrafficFilter> filters;
  // The incidents that hold all of their rules. An aggregate takes over those of its merged ones.
  size_t served_count = 0;
  bool holds_rule = false;
  for (const IncidentRecord* incident : find_candidates()) {
    const std::string enclosing_id = find_enclosing_id(*incident);
    if (is_aggregated_at(*incident, asn) || (enclosing != nullptr && enclosing->id != enclosing_id))
      continue;
    const IncidentReplica* replica = supervisor_.find_replica(incident->id);
    const bool has_findings = replica != nullptr && replica->has_completed_round();
    // The rules that it replaces are not listed yet.
    if (incident->is_aggregate && !has_findings) return {};
    if (!has_findings) continue;
    bool lacks_rule = false;
    std::set<std::string> holder_ids;
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (lease.asn() != asn.value ||
          (!links.empty() && !links.contains(lease.status().limit().link()))) {
        continue;
      }
      lacks_rule |= lacks_capacity(lease);
      if (lease.status().expires_in_ms() > 0) holder_ids.insert(lease.status().incident_id());
    }
    if (lacks_rule && enclosing == nullptr && !enclosing_id.empty()) continue;
    // It withdraws the rules that it replaces, and then orders again.
    if (lacks_rule && incident->is_aggregate &&
        incident->is_newer_than(kAggregateSettleTime, clock_)) {
      return {};
    }
    if (lacks_rule || !holder_ids.empty()) filters.push_back(incident->filter);
    holds_rule |= !holder_ids.empty();
    if (lacks_rule) holder_ids.erase(incident->id);
    // The host rules that an aggregate has not replaced by now stay beside its own.
    const bool frees_rules = incident->is_newer_than(kMaxReplacementDuration, clock_);
    served_count += incident->is_aggregate && !frees_rules ? std::min<size_t>(holder_ids.size(), 1)
                                                           : holder_ids.size();
  }
  // If other requesters hold all of the capacity, an aggregate would be refused too.
  if (!holds_rule) return {};
  return bifrost::find_capacity_aggregates(
      std::move(filters), std::max<size_t>(served_count, 1), [&](const Prefix& prefix) {
        return is_allowed(prefix) && !is_refused(prefix, asn) &&
               (enclosing == nullptr || prefix != enclosing->filter.destination);
      });
}

std::string IncidentAggregator::find_enclosing_id(const IncidentRecord& target) const {
  if (!target.leaves_aggregates && !target.sole_member) return {};
  for (const IncidentRecord* wider : catalog_.get_prefix_targets()) {
    if (wider->is_aggregate && !wider->sole_member && wider->covers(target) &&
        wider->filter.destination != target.filter.destination) {
      return wider->id;
    }
  }
  return {};
}

bool IncidentAggregator::may_free_rules(Asn asn) const {
  const auto is_host_rule = [&](const wire::IncidentFindings::Lease& lease) {
    const std::optional<LimitKey> key = parse_limit_key(lease);
    return key && key->link.asn == asn && count_addresses(key->rule.destination) == 1;
  };
  return std::ranges::any_of(catalog_.get_prefix_targets(), [&](const IncidentRecord* target) {
    const IncidentReplica* replica = supervisor_.find_replica(target->id);
    return target->is_aggregate && !target->sole_member && replica != nullptr &&
           !target->is_newer_than(kAggregateSettleTime, clock_) &&
           std::ranges::any_of(replica->get_reported_findings().limits(), is_host_rule);
  });
}

bool IncidentAggregator::is_aggregated_at(const IncidentRecord& target, Asn asn) const {
  return std::ranges::count(catalog_.find_member_aggregates(target), asn,
                            &IncidentRecord::sole_member) > 0;
}

AggregateSplit IncidentAggregator::split_aggregates() {
  auto previous_states = std::exchange(aggregate_states_, {});
  AggregateSplit split;
  for (const IncidentRecord* aggregate : catalog_.get_open_aggregates()) {
    const IncidentReplica* replica = supervisor_.find_replica(aggregate->id);
    if (aggregate->sole_member || catalog_.find_target(aggregate->id) != aggregate ||
        replica == nullptr || replica->get_driver() == nullptr) {
      continue;
    }
    previous_states.try_emplace(aggregate->id);
    AggregateState& state =
        aggregate_states_.insert(previous_states.extract(aggregate->id)).position->second;
    split_aggregate(*aggregate, *replica, state, split);
  }
  return split;
}

void IncidentAggregator::split_aggregate(const IncidentRecord& aggregate,
                                         const IncidentReplica& replica, AggregateState& state,
                                         AggregateSplit& split) const {
  const IncidentDriver& driver = *replica.get_driver();
  const std::set<Prefix>& dominant_hosts = driver.get_aggregate_scope().get_dominant_hosts();
  const bool has_new_round = state.outliers.has_new_round(driver.get_victim_stream());
  if (!has_new_round && dominant_hosts.empty()) return;
  std::multimap<Prefix, std::string> host_ids;
  std::vector<Prefix> destinations;
  for (const IncidentRecord* record : catalog_.get_open_records()) {
    if (record->is_aggregate || catalog_.find_target(record->id) != &aggregate) continue;
    if (!host_ids.contains(record->filter.destination)) {
      destinations.push_back(record->filter.destination);
    }
    host_ids.emplace(record->filter.destination, record->id);
  }
  const auto has_free_target = [&] {
    return catalog_.get_targets().size() + split.host_ids.size() + split.aggregates.size() <
           kMaxTargetCountForMerge;
  };
  // An address without an alert has no record that could become a target.
  for (const Prefix& host : dominant_hosts) {
    const TrafficFilter filter = replace_destination(aggregate.filter, host);
    const auto covers_host = [&](const IncidentRecord* target) {
      return !target->sole_member && target->covers_traffic(filter) &&
             target->filter.destination.length > aggregate.filter.destination.length;
    };
    if (!host_ids.contains(host) && has_free_target() && is_allowed(host) &&
        !is_refused(host, std::nullopt) &&
        std::ranges::none_of(catalog_.get_targets(), covers_host)) {
      split.aggregates.push_back({.filter = filter, .is_part = true});
    }
  }
  std::vector<Prefix> hosts(dominant_hosts.begin(), dominant_hosts.end());
  if (has_new_round) {
    const AggregateObservations input{
        driver.get_victim_stream(), driver.get_normal_traffic(),     driver.get_leases(),
        driver.get_settings(),      replica.get_reported_findings(), destinations};
    // Earlier samples show the flood for which the aggregate was opened, before its limits.
    const TimePoint start_time = replica.get_driver_start_time() + kAggregateSettleTime;
    std::ranges::copy(state.outliers.find_outliers(input, start_time), std::back_inserter(hosts));
    const UnlimitedHosts unlimited = state.unlimited_hosts.find_hosts(input);
    std::ranges::copy(unlimited.hosts, std::back_inserter(hosts));
    for (const Prefix& prefix : unlimited.dense_prefixes) {
      if (!has_free_target()) return;
      split.aggregates.push_back(
          {.filter = replace_destination(aggregate.filter, prefix), .is_part = true});
    }
  }
  for (const Prefix& destination : hosts) {
    if (!has_free_target()) return;
    while (const auto host = host_ids.extract(destination)) split.host_ids.push_back(host.mapped());
  }
}

std::vector<wire::IncidentEvent> IncidentAggregator::find_retirements() const {
  std::vector<wire::IncidentEvent> events;
  for (const IncidentRecord* aggregate : catalog_.get_open_aggregates()) {
    const IncidentRecord* target = catalog_.find_target(aggregate->id);
    const IncidentReplica* replica = target ? supervisor_.find_replica(target->id) : nullptr;
    if (replica == nullptr || replica->get_driver() == nullptr) continue;
    const Prefix& prefix = aggregate->filter.destination;
    const auto leases = list_all_leases(replica->get_reported_findings());
    // Only these refusals may spare a longer prefix.
    const auto is_refusal = [](const wire::IncidentFindings::Lease* lease) {
      return lease->status().is_partly_revoked() ||
             lease->status().cause() == wire::CAUSE_DESTINATION_REFUSED;
    };
    // The smaller aggregates take over, unless they are refused in turn.
    const auto refusal = target->filter.destination == prefix
                             ? std::ranges::find_if(leases, is_refusal)
                             : leases.end();
    if (refusal == leases.end() && is_allowed(prefix) && !is_obsolete(*target, *replica)) continue;
    wire::IncidentEvent& event = events.emplace_back();
    event.set_incident_id(aggregate->id);
    event.mutable_retired()->set_refusing_asn(refusal == leases.end() ? 0 : (*refusal)->asn());
  }
  return events;
}

bool IncidentAggregator::is_obsolete(const IncidentRecord& target,
                                     const IncidentReplica& replica) const {
  const auto is_covered = [&](const IncidentRecord* other) {
    return !other->sole_member && target.covers_traffic(other->filter);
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
  // Its hosts are other incidents, which would not get its overrides.
  if (target.sole_member && catalog_.has_own_override(target)) return false;
  if (replica.get_driver()->get_aggregate_scope().is_superseded()) return true;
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
         has_uniform_mode(supervisor_.get_prefix_settings(), prefix) &&
         has_uniform_scrubber(supervisor_.get_prefix_settings(), prefix) &&
         has_uniform_budget(supervisor_.get_prefix_settings(), prefix) &&
         has_uniform_multihoming(supervisor_.get_prefix_settings(), prefix) &&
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
