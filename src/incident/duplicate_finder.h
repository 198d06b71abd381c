// Senders repeat alerts, and replicas accept them independently, so several records may stand for
// one flood. The catalog merges those with equal filters. This class finds the others, which takes
// the drivers' findings and the replicas' clocks. It changes no record.
#pragma once

#include "incident/incident_supervisor.h"
#include "incident/sibling_opener.h"

namespace bifrost {

class DuplicateFinder {
 public:
  // Construct when the process starts. The arguments must outlive the finder.
  DuplicateFinder(const Clock& clock, const Transport& transport, const IncidentCatalog& catalog,
                  const IncidentSupervisor& supervisor, const SiblingOpener& sibling_opener)
      : clock_(clock),
        transport_(transport),
        catalog_(catalog),
        supervisor_(supervisor),
        sibling_opener_(sibling_opener) {}

  void add_replica(const NodeId& replica) { known_replicas_.insert(replica); }

  // Returns the open incident that `alert` repeats, or null.
  const IncidentRecord* find_covering_incident(const Alert& alert) const;
  // Returns the other incidents to which a close of `incident` applies.
  std::set<std::string> find_duplicate_ids(const IncidentRecord& incident,
                                           const wire::IncidentFindings& findings) const;
  // A sender that gets no answer repeats its alert at another replica, where the incident may be
  // closed before the first record arrives. Returns the open incidents to which such a close
  // applies.
  std::vector<const IncidentRecord*> find_duplicates_of_closed() const;
  // Alerts without a vector for one destination report the same flood. Once one incident limits it,
  // the others cannot infer its vector. Returns the changes that give it to them, so that they
  // merge.
  std::vector<wire::IncidentEvent> find_shared_vectors() const;

 private:
  bool is_in_progress(const IncidentRecord& incident) const;

  const Clock& clock_;
  const Transport& transport_;
  const IncidentCatalog& catalog_;
  const IncidentSupervisor& supervisor_;
  const SiblingOpener& sibling_opener_;
  const TimePoint start_time_ = clock_.now();
  std::set<NodeId> known_replicas_;
};

}  // namespace bifrost
