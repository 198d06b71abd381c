// Applies catalog/alert_aggregation.h to the targets that are flooded now. An idle target never
// counts, and an aggregate ends with its flood, so that it cannot widen the rule of a later one.
#pragma once

#include "catalog/alert_aggregation.h"
#include "incident/host_outliers.h"
#include "incident/incident_supervisor.h"

namespace bifrost {

struct Aggregate {
  TrafficFilter filter;
  std::optional<Asn> sole_member;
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

  // Returns the filter of an aggregate that should cover `incident`, which has just been opened.
  std::optional<TrafficFilter> find_dense_aggregate(const IncidentRecord& incident) const;
  // Returns the aggregates that make room at a member that refused a rule of an incident
  // that this replica drives.
  std::vector<Aggregate> find_capacity_aggregates();
  // Call periodically. Returns the events that give the outliers among the hosts of the locally
  // driven aggregates their own drivers.
  std::vector<wire::IncidentEvent> find_outlier_hosts();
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
    TimePoint window_start_time;
    double uncovered_sum_pps = 0;  // Of measure_uncovered_pps() since `window_start_time`.
    Duration covered_duration{};   // Of the latest consecutive windows without a positive sum.
  };

  void add_outlier_events(const IncidentRecord& aggregate, const IncidentReplica& replica,
                          HostOutlierFinder& finder,
                          std::vector<wire::IncidentEvent>& events) const;
  // Returns the rate that the host rules within the filter of `lease` match on its link.
  double sum_host_rule_pps(const IncidentRecord& aggregate,
                           const wire::IncidentFindings::Lease& lease) const;
  // Returns the highest rate that a flooded rule of `aggregate` matches beyond its host rules and
  // its link's ceiling. It is infinite if that is unknown, or if no rule is flooded.
  double measure_uncovered_pps(const IncidentRecord& aggregate,
                               const wire::IncidentFindings& findings) const;
  void update_covered_duration(double uncovered_pps, AggregateState& state) const;
  bool has_retired_predecessor(const IncidentRecord& aggregate) const;
  std::vector<const IncidentRecord*> find_candidates() const;
  std::vector<TrafficFilter> fit_member_capacity(
      Asn asn, const std::vector<const IncidentRecord*>& candidates) const;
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
