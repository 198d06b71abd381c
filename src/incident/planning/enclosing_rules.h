// What the rules of wider targets mean for a target within them. Each alerted destination is judged
// by its own traffic, so a wider rule counts only as far as it matches and limits that traffic.
#pragma once

#include "incident/incident_settings.h"
#include "incident/planning/lease_set.h"

namespace bifrost {

class EnclosingRules {
 public:
  // The references are those of one driver, and must outlive this object.
  EnclosingRules(const IncidentSettings& settings, const LinkCounts& counts, const LeaseSet& leases)
      : settings_(settings), counts_(counts), leases_(leases) {}

  // Removes the new rules from `limits` for which one of `settings.aggregate_leases` stands in.
  void remove_covered_limits(DesiredLimits& limits) const;

  // Returns the filters whose counts update_signature_matches() needs.
  std::vector<TrafficFilter> list_counted_filters() const;
  // Call after new counts.
  void update_signature_matches(TimePoint now);
  // True unless counts show that none of `settings.enclosing_signatures` matches a flood of this
  // destination. Such a flood is missing from the samples.
  bool may_hide_signature() const;

 private:
  bool is_covered(const LimitKey& key, DesiredLimit& desired) const;
  std::vector<LimitKey> list_signature_parts() const;

  const IncidentSettings& settings_;
  const LinkCounts& counts_;
  const LeaseSet& leases_;
  std::set<LimitKey> unmatched_parts_;  // Of list_signature_parts(), by their latest counts.
};

}  // namespace bifrost
