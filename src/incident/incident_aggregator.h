// Applies catalog/alert_aggregation.h to the targets that are flooded now. An idle target never
// counts, and an aggregate ends with its flood, so that it cannot widen the rule of a later one.
#pragma once

#include "catalog/alert_aggregation.h"
#include "incident/incident_supervisor.h"
#include "incident/planning/unlimited_hosts.h"

namespace bifrost {

struct Aggregate {
  TrafficFilter filter;
  std::optional<Asn> sole_member;
  bool is_part = false;  // It keeps its own driver within a wider aggregate.
};

// The parts of aggregates that need their own drivers.
struct AggregateSplit {
  std::vector<std::string> host_ids;
  std::vector<Aggregate> aggregates;
};

class IncidentAggregator {
 public:
  // The references must outlive the aggregator.
  IncidentAggregator(const Clock& clock, const RosterHolder& roster, Asn local_asn,
                     const IncidentCatalog& catalog, const IncidentSupervisor& supervisor)
      : clock_(clock),
        roster_(roster),
        local_asn_(local_asn),
        catalog_(catalog),
        supervisor_(supervisor) {}

  // Returns the filter of an aggregate that should cover `incident`, whose flood has just begun.
  std::optional<TrafficFilter> find_dense_aggregate(const IncidentRecord& incident) const;
  // Returns the aggregates that make room at a member that refused a rule of an incident
  // that this replica drives.
  std::vector<Aggregate> find_capacity_aggregates();
  // Call periodically. Returns the hosts that a locally driven aggregate misjudges.
  AggregateSplit split_aggregates();
  // Returns the events that retire the aggregates which have ended, which a member's policy
  // refuses, or which would limit what the operator has exempted.
  std::vector<wire::IncidentEvent> find_retirements() const;
  // True for an incident that only an aggregate with a sole member has formed, once that is
  // retired.
  bool has_ended(const IncidentRecord& primary) const;

 private:
  // Of an aggregate of all members that this replica drives.
  struct AggregateState {
    HostOutlierFinder outliers;
    UnlimitedHostFinder unlimited_hosts;
  };

  void split_aggregate(const IncidentRecord& aggregate, const IncidentReplica& replica,
                       AggregateState& state, AggregateSplit& split) const;
  // True if an aggregate with the sole member `asn` covers `target`.
  bool is_aggregated_at(const IncidentRecord& target, Asn asn) const;
  std::vector<const IncidentRecord*> find_candidates() const;
  // Returns the widest aggregate of all members that `target` has left, or an empty string.
  std::string find_enclosing_id(const IncidentRecord& target) const;
  // True if an aggregate has kept host rules at `asn`. See IncidentSettings::full_members.
  bool may_free_rules(Asn asn) const;
  // With `enclosing`, joins only the targets that have left it, to prefixes within it.
  std::vector<TrafficFilter> fit_member_capacity(Asn asn, const IncidentRecord* enclosing) const;
  // The same for the leases on `links`, or on all links if it is empty.
  std::vector<TrafficFilter> fit_link_capacity(Asn asn, const std::set<std::string>& links,
                                               const IncidentRecord* enclosing) const;
  // Returns the links on which `asn` has refused a rule although it reports free ones, which are
  // then another enforcer's. Empty if any local driver has a report without a free rule.
  std::set<std::string> find_full_links(Asn asn) const;
  bool is_allowed(const Prefix& prefix) const;
  // True if the policy of `asn`, or of any member, has refused `prefix` or a part of it.
  bool is_refused(const Prefix& prefix, std::optional<Asn> asn) const;
  bool is_obsolete(const IncidentRecord& target, const IncidentReplica& replica) const;

  const Clock& clock_;
  const RosterHolder& roster_;
  Asn local_asn_;
  const IncidentCatalog& catalog_;
  const IncidentSupervisor& supervisor_;
  // Since when a member has refused a rule of a locally driven incident, by incident id.
  std::map<std::string, TimePoint> refusal_times_;
  std::map<std::string, AggregateState> aggregate_states_;  // By id.
  TimePoint next_capacity_check_time_ = TimePoint::min();
};

}  // namespace bifrost
