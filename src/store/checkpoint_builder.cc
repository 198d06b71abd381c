#include "store/checkpoint_builder.h"

#include <algorithm>

#include "common/protocol_limits.h"
#include "store/event_storage.h"

namespace bifrost {

CheckpointBuilder::CheckpointBuilder(const wire::LogCheckpoint& previous) {
  for (const auto& writer : previous.writers()) writers_[writer.writer_id()] = writer;
  for (const wire::Event& event : previous.events()) fold_event(event);
}

void CheckpointBuilder::add_event(const wire::Event& event) {
  const auto [entry, is_new] = writers_.try_emplace(event.writer_id());
  entry->second.set_writer_id(event.writer_id());
  entry->second.set_sequence(event.sequence());
  if (is_new) entry->second.set_first_logical_time(event.logical_time());
  fold_event(event);
}

void CheckpointBuilder::fold_event(const wire::Event& event) {
  const wire::LeaseAction action = event.lease().action();
  if (action == wire::LEASE_ACTION_APPROVED || action == wire::LEASE_ACTION_REVOKED ||
      action == wire::LEASE_ACTION_REVOKED_ALL) {
    decisions_.push_back(event);
    if (decisions_.size() > kMaxOperatorDecisionCount) decisions_.pop_front();
  } else if (const wire::IncidentEvent& change = event.incident(); change.has_closed()) {
    close_incident(change.incident_id(), event);
    for (const std::string& id : change.closed().merged_incident_ids()) close_incident(id, event);
  } else if (event.has_incident()) {
    Incident& incident = incidents_[change.incident_id()];
    incident.is_opened |= change.has_opened();
    if (!incident.is_closed) incident.events.push_back(event);
  }
}

// A close may name a duplicate whose opening sorts later, so a stub of it waits for that opening.
void CheckpointBuilder::close_incident(const std::string& id, const wire::Event& event) {
  Incident& incident = incidents_[id];
  incident.is_closed = true;
  incident.events = {};
  if (incident.is_opened) return;
  wire::IncidentEvent& stub = *incident.events.emplace_back(event).mutable_incident();
  stub.set_incident_id(id);
  stub.mutable_closed()->Clear();
}

wire::LogCheckpoint CheckpointBuilder::build_checkpoint(uint64_t logical_time) const {
  std::vector<wire::Event> events(decisions_.begin(), decisions_.end());
  for (const auto& [id, incident] : incidents_) {
    if (incident.is_opened == incident.is_closed) continue;
    events.insert(events.end(), incident.events.begin(), incident.events.end());
  }
  std::ranges::sort(events, {}, get_event_order);
  wire::LogCheckpoint checkpoint;
  checkpoint.set_logical_time(logical_time);
  checkpoint.mutable_events()->Assign(events.begin(), events.end());
  for (const auto& [id, writer] : writers_) *checkpoint.add_writers() = writer;
  return checkpoint;
}

}  // namespace bifrost
