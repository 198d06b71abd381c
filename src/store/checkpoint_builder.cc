#include "store/checkpoint_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "common/event_log.h"
#include "common/protocol_limits.h"
#include "store/event_storage.h"

namespace bifrost {
namespace {

// The list of ended leases has 1,000, and a lease has a few records.
constexpr size_t kMaxLeaseRecordCount = 8192;

void append_bounded(std::deque<wire::Event>& events, const wire::Event& event, size_t max_count) {
  events.push_back(event);
  if (events.size() > max_count) events.pop_front();
}

std::string get_change_key(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  switch (change.change_case()) {
    case wire::IncidentEvent::kToleratedPps:
      return change.is_alert_rate() ? "alert rate" : "rate";
    case wire::IncidentEvent::kLinkOverride:
      return fmt::format("override {} {} {}", change.link_override().asn(),
                         static_cast<int>(change.link_override().direction()),
                         change.link_override().link());
    case wire::IncidentEvent::kRepeatedAlert:
      return "alert " + change.repeated_alert().alert().filter().SerializeAsString();
    case wire::IncidentEvent::kSnapshot:
      return fmt::format("snapshot {}", event.writer_id());
    default:
      return fmt::format("{} {}", event.writer_id(), event.sequence());
  }
}

}  // namespace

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
    append_bounded(decisions_, event, kMaxOperatorDecisionCount);
  } else if (!event.lease().leases().empty()) {
    append_bounded(lease_records_, event, kMaxLeaseRecordCount);
  } else if (event.has_incident_merge()) {
    append_bounded(merges_, event, kMaxMergedIncidentIdCount);
  } else if (event.has_incident()) {
    add_change(event);
    if (event.incident().has_closed()) close_incident(event.incident());
  }
}

void CheckpointBuilder::add_change(const wire::Event& event) {
  const auto get_rank = [](const wire::Event& each) {
    return std::pair(get_order_time_us(each), each.writer_id());
  };
  Incident& incident = incidents_[event.incident().incident_id()];
  incident.is_opened |= event.incident().has_opened();
  wire::Event& latest = incident.events[get_change_key(event)];
  if (get_rank(event) >= get_rank(latest)) latest = event;
  if (!incident.has_findings) remove_findings(incident);
}

void CheckpointBuilder::remove_findings(Incident& incident) {
  incident.has_findings = false;
  std::erase_if(incident.events,
                [](const auto& element) { return element.second.incident().has_snapshot(); });
  for (wire::Event& event : incident.events | std::views::values) {
    if (!event.incident().has_closed()) continue;
    wire::IncidentEvent::Closed& close = *event.mutable_incident()->mutable_closed();
    close.clear_findings();
    close.clear_rate_history();
    close.clear_unreached();
    close.clear_timelines();
    event = wire::Event(event);  // A cleared field keeps its memory.
  }
}

// A merged record is closed only by its primary's event, so it is removed no later than that.
void CheckpointBuilder::close_incident(const wire::IncidentEvent& close) {
  const bool is_repeated = incidents_[close.incident_id()].is_closed;
  std::vector<std::string>& ids =
      !is_repeated ? closed_ids_.emplace_back()
                   : *std::find_if(closed_ids_.rbegin(), closed_ids_.rend(), [&](const auto& each) {
                       return std::ranges::count(each, close.incident_id()) > 0;
                     });
  const auto close_record = [&](const std::string& id) {
    if (std::exchange(incidents_[id].is_closed, true)) return;
    ids.push_back(id);
    ++closed_id_count_;
  };
  close_record(close.incident_id());
  std::ranges::for_each(close.closed().merged_incident_ids(), close_record);
  if (closed_ids_.size() > kMaxListedClosedIncidents) {
    for (const std::string& id : closed_ids_.rbegin()[kMaxListedClosedIncidents]) {
      remove_findings(incidents_[id]);
    }
  }
  for (size_t index = 0;
       closed_id_count_ > kMaxClosedRecordCount && index + 1 < closed_ids_.size();) {
    std::vector<std::string>& old_ids = closed_ids_[index];
    // A listed incident loses only its merged records.
    const size_t kept_count = closed_ids_.size() <= kMaxListedClosedIncidents ? 1 : 0;
    for (const std::string& id : old_ids | std::views::drop(kept_count)) incidents_.erase(id);
    closed_id_count_ -= old_ids.size() - kept_count;
    old_ids.resize(kept_count);
    if (old_ids.empty()) {
      closed_ids_.pop_front();
    } else {
      ++index;
    }
  }
}

wire::LogCheckpoint CheckpointBuilder::build_checkpoint(uint64_t logical_time) const {
  std::vector<wire::Event> events(decisions_.begin(), decisions_.end());
  std::ranges::copy(lease_records_, std::back_inserter(events));
  std::ranges::copy(merges_, std::back_inserter(events));
  for (const auto& [id, incident] : incidents_) {
    if (!incident.is_opened && !incident.is_closed) continue;
    std::ranges::copy(incident.events | std::views::values, std::back_inserter(events));
  }
  std::ranges::sort(events, {}, get_event_order);
  wire::LogCheckpoint checkpoint;
  checkpoint.set_logical_time(logical_time);
  checkpoint.set_has_closed_incidents(true);
  checkpoint.mutable_events()->Assign(events.begin(), events.end());
  for (const auto& [id, writer] : writers_) *checkpoint.add_writers() = writer;
  return checkpoint;
}

}  // namespace bifrost
