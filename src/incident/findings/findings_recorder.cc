#include "incident/findings/findings_recorder.h"

#include "incident/findings/merged_findings.h"
#include "incident/findings/stored_findings.h"

namespace bifrost {
namespace {

constexpr Duration kSnapshotCheckInterval = 1s;
constexpr Duration kStandbySnapshotDelay = 3s;
constexpr Duration kMinPeriodicSnapshotInterval = 30s;
// Bound the log's growth. A name that waits for the budget is still in the digests.
constexpr double kSnapshotBurst = 10;
constexpr double kSnapshotsPerSecond = 1.0 / 30;
constexpr Duration kFinalCountGapPerRecord = 2ms;

IncidentView build_replica_view(const IncidentReplica& replica) {
  IncidentView view;
  replica.fill_view(view, true);
  return view;
}

}  // namespace

void FindingsRecorder::Summary::add_findings(const wire::IncidentFindings& findings) {
  for (const auto* entries : {&findings.ingress(), &findings.reentries()}) {
    for (const auto& entry : *entries) named_links.insert(get_directed_link(entry));
  }
  for (const wire::Reflection& reflection : findings.reflections()) {
    for (const wire::Reflection::Entry& entry : reflection.entries()) {
      if (entry.boundary_asn() == 0)
        request_entries.emplace(get_directed_link(entry), reflection.filter().destination_port());
    }
  }
  for (const wire::IncidentFindings::Lease& limit : findings.limit_history()) {
    const std::optional<LimitKey> key = find_limit_key(limit);
    if (!key) continue;
    std::optional<uint64_t> final_count;
    if (limit.status().expires_in_ms() == 0) final_count = limit.status().dropped_packet_count();
    limits[*key] = std::max(limits[*key], {limit.earlier_dropped_packet_count(), final_count});
  }
}

bool FindingsRecorder::Summary::includes(const Summary& other) const {
  return std::ranges::includes(named_links, other.named_links) &&
         std::ranges::includes(request_entries, other.request_entries) &&
         std::ranges::all_of(other.limits, [&](const auto& element) {
           return limits.contains(element.first) && limits.at(element.first) >= element.second;
         });
}

std::vector<wire::IncidentEvent> FindingsRecorder::collect_snapshots(const Replicas& replicas) {
  const TimePoint now = clock_.now();
  std::erase_if(states_, [&](const auto& element) { return !replicas.contains(element.first); });
  std::vector<wire::IncidentEvent> events;
  for (const auto& [id, replica] : replicas) {
    const IncidentRecord* record = catalog_.find_record(id);
    if (record == nullptr || !replica->has_completed_round()) continue;
    State& state = states_.try_emplace(id, State{{kSnapshotBurst, now}, now}).first->second;
    if (!is_snapshot_due(*record, *replica, state)) continue;
    state.write_time = now;
    IncidentView view = build_replica_view(*replica);
    add_stored_findings(*record, view);
    events.emplace_back().set_incident_id(id);
    store_snapshot(view, *events.back().mutable_snapshot());
  }
  collect_final_snapshots(events);
  return events;
}

void FindingsRecorder::collect_final_snapshots(std::vector<wire::IncidentEvent>& events) {
  const TimePoint now = clock_.now();
  std::erase_if(final_counts_, [&](const auto& element) {
    const auto& [id, counts] = element;
    return catalog_.find_record(id) == nullptr ||
           (counts.answers.empty() && counts.due_time <= now);
  });
  for (auto& [id, counts] : final_counts_) {
    // A writer's snapshot replaces its previous one, which must have been stored first.
    if (now < counts.due_time ||
        (states_.contains(id) && now - states_.at(id).write_time < kSnapshotCheckInterval)) {
      continue;
    }
    const IncidentRecord& primary = *catalog_.find_record(id);
    counts.due_time = now + kFinalCountGapPerRecord * std::ssize(primary.closed_merged_ids);
    IncidentView view;
    load_final_findings(catalog_, primary, view);
    LimitHistory history;
    history.merge_history(view.findings);
    bool has_changed = false;
    for (const auto& [asn, answer] : std::exchange(counts.answers, {}))
      has_changed |= history.raise_drop_counts(asn, answer);
    if (!has_changed) continue;
    history.write_history(view.findings);
    events.emplace_back().set_incident_id(id);
    store_snapshot(view, *events.back().mutable_snapshot());
  }
}

void FindingsRecorder::add_final_counts(const std::string& primary_id, Asn asn,
                                        const wire::OrderAnswer& answer) {
  if (catalog_.find_record(primary_id)->closure && !answer.leases().empty())
    final_counts_[primary_id].answers.emplace_back(asn, answer);
}

bool FindingsRecorder::is_snapshot_due(const IncidentRecord& record, IncidentReplica& replica,
                                       State& state) {
  const TimePoint now = clock_.now();
  const bool was_target =
      std::exchange(state.is_target, catalog_.find_target(record.id) == &record);
  const bool is_last_check = was_target && !state.is_target;
  // The close has only the whole incident's figures, but a scoped token reads those of its part.
  if (record.closure) {
    return is_last_check &&
           (record.filter.destination != catalog_.find_primary(record.id)->filter.destination ||
            lacks_final_findings(record, replica));
  }
  // The first round's limits hide the flood, so a restarted driver could not find its names again.
  const bool has_first_name = state.write_time == state.creation_time &&
                              state.stored.named_links.empty() && replica.get_driver() != nullptr &&
                              !replica.get_reported_findings().ingress().empty();
  if (!is_last_check && !has_first_name && now - state.check_time < kSnapshotCheckInterval)
    return false;
  // Only a report or another replica's snapshot can change the result.
  if (!is_last_check && state.complete_time == state.check_time &&
      state.check_time > state.creation_time && replica.get_report_time() < state.check_time &&
      state.snapshot_version == record.snapshot_version) {
    state.complete_time = state.check_time = now;
    return false;
  }
  state.check_time = now;
  if (std::exchange(state.snapshot_version, record.snapshot_version) != record.snapshot_version) {
    IncidentView stored;
    add_stored_findings(record, stored);
    state.stored.add_findings(stored.findings);
    replica.get_limit_history().merge_history(stored.findings);
    replica.set_stored_reflections(stored.findings.reflections());
    replica.get_timeline().merge_stored_timelines(stored.timelines);
  }
  wire::IncidentFindings history;
  replica.get_limit_history().write_history(history);
  Summary current;
  current.add_findings(history);
  current.add_findings(replica.get_reported_findings());
  const bool is_complete = state.stored.includes(current);
  if (is_last_check) return !is_complete;
  if (is_complete) state.complete_time = now;
  const bool has_new_figures = now - state.write_time > std::max(kMinPeriodicSnapshotInterval,
                                                                 (now - state.creation_time) / 4) &&
                               (replica.get_flood_time() > state.write_time ||
                                has_pending_or_held_limit(replica.get_reported_findings()));
  const bool is_due = replica.get_driver() != nullptr
                          ? !is_complete || has_new_figures
                          : now - state.complete_time > kStandbySnapshotDelay;
  return is_due && state.budget.take_token(kSnapshotsPerSecond, now);
}

bool FindingsRecorder::lacks_final_findings(const IncidentRecord& record,
                                            const IncidentReplica& replica) const {
  IncidentView final_view;
  load_final_findings(catalog_, *catalog_.find_primary(record.id), final_view);
  IncidentView view = build_replica_view(replica);
  truncate_rate_history(record.closure->value.time, view);
  Summary stored;
  Summary current;
  stored.add_findings(final_view.findings);
  current.add_findings(view.findings);
  return !stored.includes(current) || is_outdated_by(final_view, view);
}

}  // namespace bifrost
