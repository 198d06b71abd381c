#include "incident/target_settings_builder.h"

#include "catalog/alert_aggregation.h"
#include "lease/lease.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// The alerts of an aggregate justify the prefix rules of its first rounds.
constexpr Duration kNewAggregateAge = 4s;

// True for filters like one on a source port and one on a destination port: they have common
// packets, but may as well match two disjoint floods.
bool overlaps_partly(const TrafficFilter& first, const TrafficFilter& second) {
  return first.destination == second.destination && first.vector == second.vector &&
         !contains(first, second) && !contains(second, first);
}

}  // namespace

const IncidentReplica* TargetSettingsBuilder::find_replica(const std::string& id) const {
  const auto replica = replicas_.find(id);
  return replica == replicas_.end() ? nullptr : replica->second.get();
}

// The hosts of an aggregate with a sole member are other incidents, which lack these settings.
bool TargetSettingsBuilder::has_operator_settings(const IncidentRecord& aggregate) const {
  return catalog_.has_own_update(aggregate) || catalog_.has_own_override(aggregate);
}

// Returns the leases in force for the whole destination of `target`.
std::vector<wire::IncidentFindings::Lease> TargetSettingsBuilder::list_prefix_rules(
    const IncidentRecord& target) const {
  std::vector<wire::IncidentFindings::Lease> leases;
  const IncidentReplica* replica = find_replica(target.id);
  if (replica == nullptr) return leases;
  for (const auto& lease : replica->get_reported_findings().limits()) {
    const std::optional<LimitKey> key = parse_limit_key(lease);
    if (key && has_rule(lease.status().state()) && lease.status().expires_in_ms() > 0 &&
        key->rule.destination == target.filter.destination) {
      leases.push_back(lease);
    }
  }
  return leases;
}

std::vector<wire::IncidentFindings::Lease> TargetSettingsBuilder::list_enclosing_rules(
    const IncidentRecord& target) const {
  const Prefix& destination = target.filter.destination;
  std::vector<wire::IncidentFindings::Lease> leases;
  for (const IncidentRecord* wider : catalog_.get_prefix_targets()) {
    if (wider->filter.destination == destination || !wider->covers_traffic(target.filter)) continue;
    for (auto& lease : list_prefix_rules(*wider)) {
      const std::optional<LimitKey> key = parse_limit_key(lease);
      if (key && intersects(target.filter, key->rule)) leases.push_back(std::move(lease));
    }
  }
  return leases;
}

std::set<Asn> TargetSettingsBuilder::list_full_members(const IncidentRecord& target) const {
  std::set<Asn> members;
  if (!target.is_aggregate || target.sole_member) return members;
  for (const IncidentRecord* other : catalog_.get_targets()) {
    const IncidentReplica* replica = find_replica(other->id);
    if (other == &target || replica == nullptr) continue;
    for (const auto& lease : replica->get_reported_findings().limits()) {
      if (lease.status().refusal() == wire::REFUSAL_CAPACITY) members.insert(Asn{lease.asn()});
    }
  }
  return members;
}

std::vector<Prefix> TargetSettingsBuilder::list_hosts(const IncidentRecord& target) const {
  std::vector<Prefix> hosts;
  // An operator's rate is for the whole prefix, so host rules would multiply it.
  if (!target.is_aggregate || target.is_retired || target.is_newer_than(kNewAggregateAge, clock_) ||
      (target.sole_member ? has_operator_settings(target)
                          : catalog_.has_own_update(target) ||
                                catalog_.get_targets().size() >= kMaxTargetCountForMerge)) {
    return hosts;
  }
  const auto floods_sole_member = [&](const IncidentRecord& host) {
    const IncidentReplica* replica = find_replica(host.id);
    return replica != nullptr && catalog_.find_target(host.id) == &host &&
           std::ranges::any_of(replica->get_reported_findings().ingress(), [&](const auto& entry) {
             return Asn{entry.asn()} == target.sole_member &&
                    entry.offered_pps() > entry.ceiling_pps();
           });
  };
  for (const IncidentRecord* record : catalog_.get_open_records()) {
    const Prefix& host = record->filter.destination;
    if (!record->is_aggregate && !record->is_retired && host != target.filter.destination &&
        target.covers_traffic(record->filter) && (hosts.empty() || hosts.back() != host) &&
        (target.sole_member ? floods_sole_member(*record)
                            : record->filter == replace_destination(target.filter, host))) {
      hosts.push_back(host);
    }
  }
  return hosts;
}

// A target whose filter overlaps that of `target` counts the same packets.
TrafficRate TargetSettingsBuilder::sum_scrubbed_rates(const IncidentRecord& target,
                                                      const LinkId& link) const {
  TrafficRate sum;
  for (const IncidentRecord* other : catalog_.get_targets()) {
    const IncidentReplica* replica = find_replica(other->id);
    if (replica == nullptr) continue;
    const wire::IncidentFindings::Redirect& redirect = replica->get_reported_findings().redirect();
    const wire::LeaseStatus& status = redirect.lease().status();
    if (status.limit().link() == link.value && has_rule(status.state()) &&
        !intersects(other->filter, target.filter)) {
      sum += {redirect.offered_pps(), redirect.offered_bps()};
    }
  }
  return sum;
}

std::optional<CapacityScope> TargetSettingsBuilder::build_capacity_scope(
    const IncidentRecord& target, const std::optional<Prefix>& prefix) const {
  if (!prefix) return std::nullopt;
  CapacityScope scope{*prefix};
  for (const IncidentRecord* other : catalog_.get_targets()) {
    if (!prefix->contains(other->filter.destination)) continue;
    const bool is_disjoint = !intersects_by_vector(other->filter, target.filter);
    if (!is_disjoint && !overlaps_partly(other->filter, target.filter)) continue;
    scope.has_other_targets = true;
    const IncidentReplica* replica = find_replica(other->id);
    if (replica == nullptr) continue;
    const wire::IncidentFindings& findings = replica->get_reported_findings();
    const PacketRate rate{std::max(0.0, findings.offered_pps() - findings.delivered_pps())};
    const BitRate bit_rate{std::max(0.0, findings.offered_bps() - findings.delivered_bps())};
    const BitRate line_rate = compute_line_rate(rate, bit_rate);
    scope.dropped_rate.pps += rate.pps;
    scope.dropped_line_rate.bps += line_rate.bps;
    if (is_disjoint && other->filter.destination.overlaps(target.filter.destination)) {
      scope.destination_dropped_rate.pps += rate.pps;
      scope.destination_dropped_line_rate.bps += line_rate.bps;
    }
  }
  return scope;
}

IncidentSettings TargetSettingsBuilder::build_settings(const IncidentRecord& incident) const {
  PrefixSettings prefix = resolve_prefix_settings(prefix_settings_, incident.filter.destination);
  MemberScope members{incident.sole_member};
  std::vector<wire::IncidentFindings::Lease> aggregate_leases;
  for (const IncidentRecord* aggregate : catalog_.find_member_aggregates(incident)) {
    members.aggregating_members.insert(*aggregate->sole_member);
    if (has_operator_settings(*aggregate)) members.excluded_members.insert(*aggregate->sole_member);
    std::ranges::move(list_prefix_rules(*aggregate), std::back_inserter(aggregate_leases));
  }
  std::vector<wire::IncidentFindings::Lease> enclosing_signatures;
  for (const auto& lease : list_enclosing_rules(incident)) {
    if (lease.is_signature()) enclosing_signatures.push_back(lease);
    if (incident.leaves_aggregates && lease.has_min_host_rule_pps())
      aggregate_leases.push_back(lease);
  }
  std::set<std::string> served_ids = catalog_.get_served_ids(incident);
  std::map<Vector, std::string> legacy_vector_ids;
  for (const std::string& id : served_ids) {
    const IncidentRecord& record = *catalog_.find_record(id);
    if (!record.parent_id.empty()) legacy_vector_ids.emplace(record.filter.vector, id);
  }
  ToleratedRates rates = catalog_.get_tolerated_rates(incident);
  const TrafficRate scrubbed =
      prefix.scrubber ? sum_scrubbed_rates(incident, prefix.scrubber->link) : TrafficRate{};
  std::vector<LinkOverride> link_overrides;
  std::vector<LinkOverride> request_overrides;
  for (LinkOverride& choice : catalog_.get_target_overrides(incident))
    (choice.selects_requests() ? request_overrides : link_overrides).push_back(std::move(choice));
  return {.id = incident.id,
          .filter = incident.filter,
          .merged_ids = std::move(served_ids),
          .overlapping_ids = catalog_.get_overlapping_ids(incident),
          .legacy_vector_ids = std::move(legacy_vector_ids),
          .observed_rate = incident.alert->value.observed_rate,
          .tolerated_rate = rates.rate,
          .min_automatic_rate = rates.min_automatic_rate,
          .vector_rates = std::move(rates.vector_rates),
          .link_overrides = std::move(link_overrides),
          .request_overrides = std::move(request_overrides),
          .hosts = list_hosts(incident),
          .full_members = list_full_members(incident),
          .aggregate_leases = std::move(aggregate_leases),
          .enclosing_signatures = std::move(enclosing_signatures),
          .capacity = prefix.capacity,
          .link_capacity = prefix.link_capacity,
          .capacity_scope = build_capacity_scope(incident, prefix.capacity_prefix),
          .link_capacity_scope = build_capacity_scope(incident, prefix.link_capacity_prefix),
          .exempt_sources = std::move(prefix.exempt_sources),
          .mode = prefix.mode.value_or(wire::REQUESTER_MODE_AUTOMATIC),
          .verdict_policy = prefix.verdict_policy.value_or(verdict_policy_),
          .scrubber = std::move(prefix.scrubber),
          .is_multihomed = prefix.is_multihomed,
          .other_scrubbed_rate = {scrubbed.pps},
          .other_scrubbed_line_rate = {scrubbed.line_bps},
          .members = std::move(members),
          .is_known_id = [this](const auto& id) { return catalog_.find_record(id) != nullptr; }};
}

}  // namespace bifrost
