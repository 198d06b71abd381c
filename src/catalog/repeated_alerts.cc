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
  if (message.has_dominant_vector()) alert.dominant_vector = message.dominant_vector();
  if (message.has_observed_pps()) alert.observed_rate = PacketRate{message.observed_pps()};
  if (message.has_tolerated_pps()) alert.tolerated_rate = PacketRate{message.tolerated_pps()};
  return alert;
}

wire::IncidentEvent::Opened encode_alert(const Alert& alert) {
  wire::IncidentEvent::Opened message;
  *message.mutable_filter() = to_wire(alert.filter);
  message.set_infers_vector(alert.infers_vector);
  if (alert.dominant_vector) message.set_dominant_vector(*alert.dominant_vector);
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
  IncidentRecord& predecessor = get_record(succession.predecessor_id());
  predecessor.successor_ids.insert(successor.id);
  pass_changes_to_successors(predecessor);
}

void IncidentCatalog::pass_changes_to_successors(const IncidentRecord& predecessor) {
  for (const std::string& id : predecessor.successor_ids) {
    if (!records_.contains(id) || !records_.at(id).succession) continue;
    IncidentRecord& successor = records_.at(id);
    const uint64_t close_time_us = successor.succession->close_time_us();
    if (const auto& rate = predecessor.tolerated_rate; rate && rate->order.first > close_time_us) {
      keep_latest(successor.tolerated_rate, rate->order, rate->value);
    }
    for (const auto& [link, choice] : predecessor.link_overrides) {
      if (choice.order.first <= close_time_us) continue;
      auto& latest = successor.link_overrides.try_emplace(link, choice).first->second;
      if (choice.order > latest.order) latest = choice;
    }
    groups_.reset();
  }
}

bool IncidentCatalog::has_superseded_alerts(const IncidentRecord& record) const {
  const IncidentRecord* predecessor =
      record.succession ? find_record(record.succession->predecessor_id()) : nullptr;
  return predecessor != nullptr && predecessor->has_original_close &&
         std::max(record.succession->alert_time_us(), record.get_latest_repeat_time_us()) <=
             predecessor->superseded_alert_time_us;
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
      if (repeat.order.first > record->second.superseded_alert_time_us &&
          !records_.contains(repeat.value.successor_id) &&
          std::ranges::none_of(closings_, supersedes)) {
        const IncidentRecord& closed = record->second;
        auto& succession = alerts.emplace_back(repeat.value).alert.succession.emplace();
        succession.set_predecessor_id(closed.closure->value.primary_id);
        succession.set_alert_time_us(repeat.order.first);
        succession.set_close_time_us(std::min(closed.closure->order.first, repeat.order.first));
      }
    }
  }
  return alerts;
}

}  // namespace bifrost
