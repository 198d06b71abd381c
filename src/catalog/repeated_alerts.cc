// The part of IncidentCatalog that orders repeated alerts and closes. A close supersedes the alerts
// that its writer knew and those that are certainly older. Any other alert reopens its flood under
// a new identifier, because the enforcers reject the closed one.
#include <algorithm>
#include <ranges>

#include "catalog/incident_catalog.h"
#include "common/event_log.h"
#include "common/protocol_limits.h"

namespace bifrost {

std::optional<Alert> decode_alert(const wire::IncidentEvent::Opened& message,
                                  const std::string& actor) {
  const auto filter = from_wire(message.filter());
  if (!filter) return std::nullopt;
  Alert alert{.filter = *filter, .infers_vector = message.infers_vector(), .actor = actor};
  alert.dominant_vectors.assign(message.dominant_vectors().begin(),
                                message.dominant_vectors().end());
  if (message.has_observed_pps()) alert.observed_rate = PacketRate{message.observed_pps()};
  if (message.has_tolerated_pps()) alert.tolerated_rate = PacketRate{message.tolerated_pps()};
  return alert;
}

wire::IncidentEvent::Opened encode_alert(const Alert& alert) {
  wire::IncidentEvent::Opened message;
  *message.mutable_filter() = to_wire(alert.filter);
  message.set_infers_vector(alert.infers_vector);
  message.mutable_dominant_vectors()->Assign(alert.dominant_vectors.begin(),
                                             alert.dominant_vectors.end());
  if (alert.observed_rate) message.set_observed_pps(alert.observed_rate->pps);
  if (alert.tolerated_rate) message.set_tolerated_pps(alert.tolerated_rate->pps);
  if (alert.succession) *message.mutable_succession() = *alert.succession;
  return message;
}

uint64_t IncidentRecord::get_latest_repeat_time_us() const {
  uint64_t time_us = 0;
  for (const auto& repeat : repeated_alerts | std::views::values) {
    time_us = std::max(time_us, repeat.order.first);
  }
  return time_us;
}

void IncidentCatalog::apply_repeated_alert(const wire::Event& event, EventRank order,
                                           IncidentRecord& record) {
  const wire::IncidentEvent::RepeatedAlert& message = event.incident().repeated_alert();
  const std::optional<Alert> alert = decode_alert(message.alert(), event.actor());
  if (!alert || !validate_name(message.successor_id())) return;
  const Ordered<RepeatedAlert> repeat{
      order, {*alert, from_unix_ms(event.unix_ms()), message.successor_id()}};
  const auto entry = record.repeated_alerts.try_emplace(alert->filter, repeat).first;
  if (order > entry->second.order) entry->second = repeat;
  if (record.closure) unchecked_closed_ids_.insert(record.id);
}

void IncidentCatalog::supersede_alerts(const wire::Event& event, IncidentRecord& record) {
  const wire::IncidentEvent::Closed& closed = event.incident().closed();
  // A learned close only estimates the time of the original one.
  if (closed.is_learned() && record.has_original_close) return;
  if (!closed.is_learned() && !std::exchange(record.has_original_close, true)) {
    record.superseded_alert_time_us = 0;
  }
  uint64_t time_us =
      closed.has_known_alert_time_us() ? closed.known_alert_time_us() : get_order_time_us(event);
  if (!closed.is_learned()) {
    const int64_t earliest_ms =
        event.unix_ms() - to_milliseconds(kMaxClockSkew + kRepeatedAlertInterval);
    time_us = std::max<uint64_t>(time_us, std::max<int64_t>(earliest_ms, 0) * 1000);
  }
  record.superseded_alert_time_us = std::max(record.superseded_alert_time_us, time_us);
  if (!record.repeated_alerts.empty()) unchecked_closed_ids_.insert(record.id);
}

// Each replica may have opened the successor, with its own knowledge of the close.
void IncidentCatalog::apply_succession(const wire::IncidentEvent::Succession& succession,
                                       IncidentRecord& successor) {
  if (!validate_name(succession.predecessor_id())) return;
  if (!successor.succession || succession.close_time_us() < successor.succession->close_time_us()) {
    successor.succession = succession;
  }
}

std::vector<IncidentCatalog::Predecessor> IncidentCatalog::list_predecessors(
    const IncidentRecord& record) const {
  // Bounds a chain of successors. Each link of it needs a close that a replica has missed.
  constexpr size_t kMaxPredecessorCount = 8;
  std::vector<Predecessor> predecessors;
  const auto add_closed_record = [&](const IncidentRecord* closed, uint64_t start_time_us) {
    predecessors.push_back({closed, start_time_us});
    const IncidentRecord* primary = find_primary(closed->id);
    if (primary != closed) predecessors.push_back({primary, start_time_us});
  };
  const auto add_predecessors = [&](const IncidentRecord& successor, uint64_t min_time_us) {
    const auto& succession = successor.succession;
    const IncidentRecord* joined =
        find_record(succession ? succession->predecessor_id() : successor.duplicate_of_id);
    if (joined == nullptr || !joined->closure ||
        (successor.closure && successor.closure->order == joined->closure->order)) {
      return;
    }
    // A learned close has the time at which it was learned.
    const uint64_t close_time_us =
        has_superseded_opening(successor)
            ? joined->closure->order.first
            : std::min(joined->closure->order.first,
                       succession ? succession->close_time_us() : successor.alert->order.first);
    add_closed_record(joined, std::max(min_time_us, close_time_us));
  };
  add_predecessors(record, 0);
  for (size_t index = 0; index < std::min(predecessors.size(), kMaxPredecessorCount); ++index) {
    add_predecessors(*predecessors[index].record, predecessors[index].start_time_us);
  }
  return predecessors;
}

bool IncidentCatalog::supersedes_alert(const IncidentRecord& closed, const TrafficFilter& filter,
                                       uint64_t time_us) const {
  const IncidentRecord* primary = find_primary(closed.id);
  // The alert may have widened a record that the close's writer had merged.
  return time_us <= closed.superseded_alert_time_us &&
         (primary == nullptr || primary == &closed || primary->covers_filter(filter));
}

bool IncidentCatalog::has_superseded_opening(const IncidentRecord& record) const {
  const IncidentRecord* predecessor =
      record.succession ? find_record(record.succession->predecessor_id()) : nullptr;
  return predecessor != nullptr && predecessor->has_original_close &&
         supersedes_alert(*predecessor, record.filter, record.succession->alert_time_us());
}

bool IncidentCatalog::has_superseded_alerts(const IncidentRecord& record) const {
  return has_superseded_opening(record) &&
         supersedes_alert(*find_record(record.succession->predecessor_id()), record.filter,
                          record.get_latest_repeat_time_us());
}

std::vector<RepeatedAlert> IncidentCatalog::take_alerts_after_closes() {
  std::vector<RepeatedAlert> alerts;
  for (const std::string& id : std::exchange(unchecked_closed_ids_, {})) {
    const auto record = records_.find(id);
    if (record == records_.end()) continue;
    for (const Ordered<RepeatedAlert>& repeat :
         record->second.repeated_alerts | std::views::values) {
      const auto supersedes = [&](const auto& closing) {
        const IncidentRecord* closed = find_record(closing.second);
        return closed != nullptr && closed->superseded_alert_time_us >= repeat.order.first &&
               !closed->sole_member && closed->covers_filter(repeat.value.alert.filter);
      };
      if (!supersedes_alert(record->second, repeat.value.alert.filter, repeat.order.first) &&
          !records_.contains(repeat.value.successor_id) &&
          std::ranges::none_of(closings_, supersedes)) {
        const IncidentRecord& closed = record->second;
        auto& succession = alerts.emplace_back(repeat.value).alert.succession.emplace();
        succession.set_predecessor_id(closed.id);
        succession.set_alert_time_us(repeat.order.first);
        succession.set_close_time_us(std::min(closed.closure->order.first, repeat.order.first));
      }
    }
  }
  return alerts;
}

}  // namespace bifrost
