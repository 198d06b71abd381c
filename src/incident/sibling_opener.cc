#include "incident/sibling_opener.h"

namespace bifrost {

void SiblingOpener::update_watchers(bool is_catching_up) {
  is_catching_up_ = is_catching_up;
  std::erase_if(watchers_,
                [&](const auto& watcher) { return find_watched_driver(watcher.first) == nullptr; });
  for (const IncidentRecord* incident : catalog_.get_open_primaries()) {
    const std::string& id = incident->id;
    const IncidentDriver* driver = find_watched_driver(id);
    if (driver == nullptr) continue;
    const TrafficFilter filter = incident->get_filter();
    VectorWatcher::Settings settings{
        .covered_vectors = {filter.vector},
        .tolerated_pps = supervisor_.find_replica(id)->get_reported_findings().tolerated_pps()};
    if (const FloodProfile* profile = driver->get_final_profile()) settings.onset = profile->onset;
    for (const IncidentRecord* sibling : catalog_.find_sibling_primaries(*incident)) {
      const TrafficFilter other = sibling->get_filter();
      if (other.destination.contains(filter.destination)) {
        settings.covered_vectors.insert(other.vector);
      }
    }
    const auto on_flood = std::bind_front(&SiblingOpener::open_sibling, this, id);
    watchers_.try_emplace(id, loop_, probes_, filter.destination, on_flood)
        .first->second.update_settings(std::move(settings));
  }
}

bool SiblingOpener::has_active_sibling(const IncidentRecord& incident, Duration max_age) const {
  const auto is_recent = [&](const wire::IncidentFindings::Entry& entry) {
    return entry.has_flood_age_ms() && 1ms * entry.flood_age_ms() < max_age;
  };
  return std::ranges::any_of(catalog_.find_sibling_primaries(incident), [&](const auto* sibling) {
    const IncidentReplica* replica = supervisor_.find_replica(sibling->id);
    if (replica == nullptr) return false;
    const wire::IncidentFindings& findings = replica->get_reported_findings();
    return !findings.limits().empty() || std::ranges::any_of(findings.ingress(), is_recent);
  });
}

const IncidentDriver* SiblingOpener::find_watched_driver(const std::string& id) const {
  const IncidentRecord& incident = *catalog_.find_primary(id);
  const IncidentReplica* replica = supervisor_.find_replica(id);
  // A pending vector is VECTOR_ANY too.
  const bool is_watched = replica != nullptr && incident.id == id && !incident.closure &&
                          incident.get_filter().vector != wire::VECTOR_ANY &&
                          incident.alert->value.parent_id.empty() &&
                          catalog_.covers_all_vectors(incident);
  return is_watched ? replica->get_driver() : nullptr;
}

void SiblingOpener::open_sibling(const std::string& parent_id, Vector vector) {
  if (is_catching_up_ || find_watched_driver(parent_id) == nullptr) return;
  on_alert_({.filter = {catalog_.find_primary(parent_id)->get_filter().destination, vector},
             .actor = kSystemActor,
             .parent_id = parent_id});
}

}  // namespace bifrost
