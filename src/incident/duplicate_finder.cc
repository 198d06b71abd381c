#include "incident/duplicate_finder.h"

namespace bifrost {

bool DuplicateFinder::is_in_progress(const IncidentRecord& incident) const {
  const IncidentReplica* replica = supervisor_.find_replica(incident.id);
  return clock_.wall_now() - incident.opened_at < kLimitHoldTime ||
         (replica != nullptr && !replica->get_reported_findings().limits().empty());
}

const IncidentRecord* DuplicateFinder::find_covering_incident(const Alert& alert) const {
  // An alert without a vector most likely repeats a flood that is being handled. An incident whose
  // flood is over says nothing about the vector of a new one.
  for (const IncidentRecord* incident : catalog_.get_open_primaries()) {
    if (!catalog_.is_verified(*incident) || catalog_.has_only_refused_alerts(*incident)) continue;
    if (incident->covers(alert.filter, alert.infers_vector) ||
        (alert.infers_vector && incident->alert->value.parent_id.empty() &&
         incident->get_filter().destination.contains(alert.filter.destination) &&
         (is_in_progress(*incident) ||
          sibling_opener_.has_active_sibling(*incident, kLimitHoldTime)))) {
      return &catalog_.get_root(*incident);
    }
  }
  return nullptr;
}

std::set<std::string> DuplicateFinder::find_duplicate_ids(
    const IncidentRecord& incident, const wire::IncidentFindings& findings) const {
  std::set<std::string> merged_ids = catalog_.find_dependent_ids(incident);
  for (const wire::IncidentFindings::Lease& lease : findings.limits()) {
    // A lease may have been adopted from a duplicate that never reached this replica.
    const std::string& lease_incident_id = lease.status().incident_id();
    if (!lease_incident_id.empty() && catalog_.find_primary(lease_incident_id) == nullptr) {
      merged_ids.insert(lease_incident_id);
    }
  }
  // A duplicate cannot infer its vector, and so cannot merge, while the limits hide the flood.
  for (const IncidentRecord* other : catalog_.get_open_primaries()) {
    if (other != &incident && other->is_vector_pending() &&
        other->get_filter().destination == incident.get_filter().destination) {
      merged_ids.insert(other->id);
      merged_ids.merge(catalog_.get_merged_ids(*other));
    }
  }
  return merged_ids;
}

std::vector<const IncidentRecord*> DuplicateFinder::find_duplicates_of_closed() const {
  ReplicaClocks clocks(transport_.get_local_node().name, clock_, start_time_);
  for (const NodeId& replica : known_replicas_) {
    if (const auto status = transport_.get_peer_status(replica)) {
      clocks.add_replica(replica.name, *status);
    }
  }
  return catalog_.find_duplicates_of_closed(clocks);
}

std::vector<wire::IncidentEvent> DuplicateFinder::find_shared_vectors() const {
  std::vector<wire::IncidentEvent> changes;
  const std::vector<const IncidentRecord*>& incidents = catalog_.get_open_primaries();
  for (const IncidentRecord* incident : incidents) {
    if (!incident->is_vector_pending()) continue;
    const auto source = std::ranges::find_if(incidents, [&](const IncidentRecord* other) {
      return other->inferred_vector && other->alert->value.filter == incident->get_filter() &&
             catalog_.is_verified(*other) && is_in_progress(*other);
    });
    if (source == incidents.end()) continue;
    wire::IncidentEvent change;
    change.set_inferred_vector((*source)->inferred_vector->value);
    std::set<std::string> ids = catalog_.get_merged_ids(*incident);
    ids.insert(incident->id);
    for (const std::string& id : ids) {
      change.set_incident_id(id);
      changes.push_back(change);
    }
  }
  return changes;
}

}  // namespace bifrost
