// What an incident shows about its entries and paths. An entry that was named stays in the record
// after its flood has ended. The record is for people: no decision reads it.
#pragma once

#include "incident/limit_planner.h"

namespace bifrost {

class EntryRecord {
 public:
  // Continues from the previous driver's last report.
  void inherit_findings(const wire::IncidentFindings& findings);
  // Logs and counts each new verdict. Returns true if an entry is newly named.
  bool record_plan(const std::string& incident_id, const LimitPlan& plan,
                   const LeaseController& leases);
  // Adds the links that carried the named entries' samples, and a few of those samples.
  void record_path(const SampleStream& stream);

  bool has_named_entry() const;
  void add_to_findings(const std::function<double(const DirectedLink&)>& get_offered_pps,
                       const std::set<Asn>& silent_members, wire::IncidentFindings& findings) const;

 private:
  std::map<DirectedLink, JudgedEntry> entries_;
  std::map<DirectedLink, wire::IncidentFindings::PathLink> path_;
  std::set<Vector> vectors_;
  std::vector<std::string> sample_inputs_;
};

}  // namespace bifrost
