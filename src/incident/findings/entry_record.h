// What an incident shows about its entries and paths. An entry that was named stays in the record
// after its flood has ended. The record is for people: no decision reads it.
#pragma once

#include "incident/planning/limit_planner.h"
#include "incident/sampling/entry_rates.h"

namespace bifrost {

struct FloodState {
  double pps = 0;
  bool is_current = false;        // It lasted during the round.
  bool has_new_name = false;      // The round has named an entry.
  bool is_fully_sampled = false;  // No traffic bypassed the victim's probes that answered.
};

class EntryRecord {
 public:
  // Continues from the previous driver's last report.
  void inherit_findings(const wire::IncidentFindings& findings);
  // Logs and counts each new verdict. Returns true if an entry is newly named.
  bool record_plan(const std::string& incident_id, const LimitPlan& plan, const LeaseSet& leases);
  // Adds the links that carried the named entries' samples, and a few of those samples.
  void record_path(const SampleStream& stream);
  // Call after record_plan().
  void record_rates(const SampleStream& stream, const RoundOutcome& outcome,
                    const CountFinder& find_count, const FloodState& flood);

  bool has_named_entry() const;
  void add_to_findings(const CountFinder& find_count, wire::IncidentFindings& findings) const;

 private:
  void add_limited_entries(const LimitPlan& plan, const LeaseSet& leases,
                           std::map<DirectedLink, EntryVerdict>& entries);
  void record_peers(const CountFinder& find_count);
  Peers list_peers(const DirectedLink& link, const CountFinder& find_count) const;
  void add_hidden_rates(const CountFinder& find_count);
  void add_unnamed_rates(const RoundOutcome& outcome, const CountFinder& find_count);
  void add_missing_rates(const SampleStream& stream, const RoundOutcome& outcome,
                         const CountFinder& find_count, double flood_pps);

  std::map<DirectedLink, EntryVerdict> entries_;
  std::set<DirectedLink> flooded_links_;    // Those that the latest plan names or limits.
  std::set<DirectedLink> uncounted_links_;  // Only their limits have shown them so far.
  LimitStates limit_states_;                // Of the latest plan, like the next.
  Proposals proposals_;
  EntryRates rates_;
  // `rates_` without the latest preliminary outcome, which the round's next one replaces.
  std::optional<EntryRates> settled_rates_;
  std::map<DirectedLink, Peers> peers_;           // Of named entries.
  TimePoint first_name_time_ = TimePoint::max();  // The start of that round.
  std::map<DirectedLink, wire::IncidentFindings::PathLink> path_;
  std::set<Vector> vectors_;
  std::vector<std::string> sample_inputs_;
};

}  // namespace bifrost
