// Applies catalog/alert_aggregation.h to the incidents that are flooded now. An idle incident never
// counts, and an aggregate ends with its flood, so that it cannot widen the rule of a later one.
#pragma once

#include "catalog/alert_aggregation.h"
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
  // True for an aggregate without a flood and without a lease, and for one with a sole member
  // that covers fewer than two incidents.
  bool has_ended(const IncidentRecord& incident) const;

 private:
  std::vector<const IncidentRecord*> find_candidates() const;
  std::vector<TrafficFilter> fit_member_capacity(
      Asn asn, const std::vector<const IncidentRecord*>& candidates) const;
  bool is_allowed(const Prefix& prefix) const;

  const Clock& clock_;
  const RosterHolder& roster_;
  Asn local_asn_;
  const IncidentCatalog& catalog_;
  const IncidentSupervisor& supervisor_;
  // Since when a member has refused a rule of a locally driven incident, by incident id.
  std::map<std::string, TimePoint> refusal_times_;
  TimePoint next_capacity_check_time_ = TimePoint::min();
};

}  // namespace bifrost
