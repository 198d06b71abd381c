#include "incident/sibling_opener.h"

namespace bifrost {
namespace {

// No alert names a further vector, and by its rates a small one cannot be told from legitimate
// traffic that starts during the incident. Its excess must reach this part of the incident's peak.
constexpr double kMinPeakFraction = 0.1;
// Without the victim's probes, the onset, the baselines and the entries' rates take a round each.
constexpr uint64_t kPeakMeasurementRoundCount = 4;

}  // namespace

void SiblingOpener::update_watchers() {
  const auto needs_polling = [&](const std::string& id) {
    return is_watched(id) && find_driver(id) != nullptr;
  };
  std::erase_if(alliance_watchers_, [&](const auto& each) { return !is_watched(each.first); });
  std::erase_if(probe_watchers_, [&](const auto& each) { return !needs_polling(each.first); });
  for (const IncidentRecord* incident : catalog_.get_open_primaries()) {
    if (!needs_polling(incident->id)) continue;
    const auto on_flood = [this, id = incident->id](Vector vector) {
      open_sibling(id, vector, {});
    };
    const auto [watcher, is_new] = probe_watchers_.try_emplace(
        incident->id, environment_.loop, environment_.probes, incident->get_filter().destination,
        on_flood, std::bind_front(&SiblingOpener::check_undated_vector, this, incident->id));
    watcher->second.update_settings(build_settings(*incident));
  }
}

void SiblingOpener::check_samples(const IncidentRecord& incident, const SampleSet& samples) {
  if (!is_watched(incident.id)) return;
  const std::optional<FloodProfile> profile = catalog_.find_profile(incident);
  if (profile && !profile->has_partial_baseline) return;
  const IncidentReplica* replica = supervisor_.find_replica(incident.id);
  if (replica == nullptr) return;
  const wire::IncidentFindings& findings = replica->get_reported_findings();
  if (findings.ingress().empty() && findings.round_count() < kPeakMeasurementRoundCount) return;
  get_alliance_watcher(incident).check_samples(samples, build_settings(incident));
}

void SiblingOpener::check_undated_vector(const std::string& id, Vector vector) {
  if (!is_watched(id)) return;
  const IncidentRecord& incident = *catalog_.find_primary(id);
  get_alliance_watcher(incident).check_vector(vector, {}, build_settings(incident));
}

AllianceVectorWatcher& SiblingOpener::get_alliance_watcher(const IncidentRecord& incident) {
  const auto [watcher, is_new] = alliance_watchers_.try_emplace(
      incident.id, environment_, incident.id, incident.get_filter().destination,
      std::bind_front(&SiblingOpener::open_sibling, this, incident.id));
  return watcher->second;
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

bool SiblingOpener::is_watched(const std::string& id) const {
  const IncidentRecord& incident = *catalog_.find_primary(id);
  // A pending vector is VECTOR_ANY too.
  return incident.id == id && !incident.closure &&
         incident.get_filter().vector != wire::VECTOR_ANY &&
         incident.alert->value.parent_id.empty() && catalog_.covers_all_vectors(incident) &&
         catalog_.is_verified(incident) && !catalog_.has_only_refused_alerts(incident);
}

const IncidentDriver* SiblingOpener::find_driver(const std::string& id) const {
  const IncidentReplica* replica = supervisor_.find_replica(id);
  return replica == nullptr ? nullptr : replica->get_driver();
}

// Without an onset, the alert may have preceded every flood, so its time is returned.
TimePoint SiblingOpener::find_onset(const IncidentRecord& incident) const {
  const IncidentDriver* driver = find_driver(incident.id);
  const FloodProfile* profile = driver == nullptr ? nullptr : driver->get_final_profile();
  if (profile != nullptr && profile->onset) return *profile->onset;
  const bool has_stored_onset = incident.profile && incident.profile->value.has_onset_unix_ms();
  const WallTime onset =
      has_stored_onset ? from_unix_ms(incident.profile->value.onset_unix_ms()) : incident.opened_at;
  const EventLoop& loop = environment_.loop;
  return loop.now() - std::max<Duration>(loop.wall_now() - onset, 0s);
}

VectorWatcher::Settings SiblingOpener::build_settings(const IncidentRecord& incident) const {
  const TrafficFilter filter = incident.get_filter();
  VectorWatcher::Settings settings{.covered_vectors = {filter.vector},
                                   .onset = find_onset(incident)};
  if (const IncidentReplica* replica = supervisor_.find_replica(incident.id)) {
    settings.min_excess_pps = replica->get_reported_findings().tolerated_pps();
  }
  double peak_pps = get_peak_pps(incident);
  for (const IncidentRecord* sibling : catalog_.find_sibling_primaries(incident)) {
    peak_pps = std::max(peak_pps, get_peak_pps(*sibling));
    const TrafficFilter other = sibling->get_filter();
    if (other.destination.contains(filter.destination)) {
      settings.covered_vectors.insert(other.vector);
    }
  }
  settings.min_excess_pps = std::max(settings.min_excess_pps, kMinPeakFraction * peak_pps);
  return settings;
}

// The stored peak omits a flood that only one other member measures.
double SiblingOpener::get_peak_pps(const IncidentRecord& incident) const {
  const IncidentReplica* replica = supervisor_.find_replica(incident.id);
  return std::max(catalog_.find_profile(incident).value_or(FloodProfile{}).peak_pps,
                  replica == nullptr ? 0 : replica->get_reported_findings().offered_pps());
}

void SiblingOpener::open_sibling(const std::string& parent_id, Vector vector,
                                 const SampleSet& samples) {
  const IncidentRecord& parent = *catalog_.find_primary(parent_id);
  if (!is_watched(parent_id) || build_settings(parent).covered_vectors.contains(vector)) return;
  const TrafficFilter filter{parent.get_filter().destination, vector};
  on_alert_({.filter = filter, .actor = kSystemActor, .parent_id = parent_id}, samples);
}

}  // namespace bifrost
