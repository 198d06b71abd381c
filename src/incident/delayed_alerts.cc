#include "incident/delayed_alerts.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kHistoryPollInterval = 20ms;
constexpr Duration kHistoryTimeout = 3s;
// Includes kHistoryTimeout. After that, the sender may have made further changes at another
// replica.
constexpr Duration kMaxUnverifiedChangeDelay = 8s;

std::optional<PacketRate> get_alert_rate(const IncidentRecord& record) {
  if (record.repeated_alert_rate) return record.repeated_alert_rate->value;
  return record.alert ? record.alert->value.tolerated_rate : std::nullopt;
}

}  // namespace

Duration DelayedAlerts::get_delay(std::optional<TimePoint> arrival_time) const {
  return arrival_time ? loop_.now() - *arrival_time : 0s;
}

// A change in the future has a wrong time.
bool DelayedAlerts::is_within_delay(WallTime time, Duration delay) const {
  const Duration age = loop_.wall_now() - time;
  return age >= -kMaxClockSkew && age + kMaxClockSkew < delay;
}

bool DelayedAlerts::is_within_delay(EventRank order, Duration delay) const {
  // An event has no order time until it is stored.
  return order.first != UINT64_MAX && is_within_delay(from_unix_ms(order.first / 1000), delay);
}

bool DelayedAlerts::needs_history(std::optional<TimePoint> arrival_time) const {
  return get_delay(arrival_time) > kMaxClockSkew && log_.get_state() != HistoryState::kCurrent &&
         callbacks_.size() < kMaxWaitingAlertCount;
}

void DelayedAlerts::wait_for_history(std::function<void()> callback) {
  callbacks_.push_back(std::move(callback));
  if (callbacks_.size() == 1) poll_history(loop_.now() + kHistoryTimeout);
}

void DelayedAlerts::poll_history(TimePoint deadline) {
  timer_ = loop_.schedule(kHistoryPollInterval, [this, deadline] {
    if (log_.get_state() != HistoryState::kCurrent && loop_.now() < deadline) {
      return poll_history(deadline);
    }
    runner_.add_batch(std::exchange(callbacks_, {}));
  });
}

Result<> DelayedAlerts::check_alert(const Alert& alert) const {
  const Duration delay = get_delay(alert.arrival_time);
  if (delay <= kMaxClockSkew) return {};
  if (is_detector(alert.actor) && delay > kRetentionWindow) {
    return make_error(ErrorCode::kTimeout, "the alert has waited for {:.0f} s", to_seconds(delay));
  }
  std::vector<const IncidentRecord*> closed_records;
  for (size_t count = kMaxListedClosedIncidents;; count *= 2) {
    closed_records = catalog_.get_closed_primaries(count);
    if (closed_records.size() < count ||
        !is_within_delay(closed_records.back()->closure->value.time, delay)) {
      break;
    }
  }
  for (const IncidentRecord* closed : closed_records) {
    const Closure& closure = closed->closure->value;
    if (!is_within_delay(closure.time, delay) || closure.actor == kSystemActor ||
        closed->sole_member || !closed->covers_filter(alert.filter)) {
      continue;
    }
    return make_error(ErrorCode::kConflict,
                      "an operator closed incident {} while this alert waited for {:.0f} s; "
                      "send it again to open a new one",
                      closed->id, to_seconds(delay));
  }
  return {};
}

void DelayedAlerts::record_arrival(const wire::IncidentEvent& change,
                                   std::optional<TimePoint> arrival_time) {
  if (!change.has_tolerated_pps()) return;
  rate_arrival_times_[{change.incident_id(), change.is_alert_rate()}] =
      arrival_time.value_or(loop_.now());
}

void DelayedAlerts::apply_event(const wire::Event& event, bool is_local) {
  if (is_local) local_writer_ids_.insert(event.writer_id());
  if (!event.incident().has_closed()) return;
  std::erase_if(rate_arrival_times_, [&](const auto& element) {
    const IncidentRecord* record = catalog_.find_record(element.first.first);
    return record == nullptr || record->closure;
  });
}

bool DelayedAlerts::has_later_rate(const IncidentRecord& record, bool is_alert_rate,
                                   TimePoint arrival_time) const {
  const auto local = rate_arrival_times_.find({record.id, is_alert_rate});
  if (local != rate_arrival_times_.end() && local->second > arrival_time) return true;
  const auto& rate = is_alert_rate ? record.repeated_alert_rate : record.tolerated_rate;
  return rate && !local_writer_ids_.contains(rate->order.second) &&
         is_within_delay(rate->order, get_delay(arrival_time));
}

bool DelayedAlerts::has_later_rate(const Alert& alert, const IncidentRecord* joined) const {
  const bool is_delayed = get_delay(alert.arrival_time) > kMaxClockSkew;
  const bool is_repeated =
      alert.start_time && joined != nullptr && get_alert_rate(*joined) == alert.tolerated_rate;
  if (!is_delayed && !is_repeated) return false;
  if (is_delayed && joined != nullptr && has_later_rate(*joined, true, *alert.arrival_time))
    return true;
  return std::ranges::any_of(catalog_.get_open_records(), [&](const IncidentRecord* record) {
    if (record->sole_member || !record->covers_filter(alert.filter)) return false;
    const auto& update = record->tolerated_rate;
    return (is_delayed && has_later_rate(*record, false, *alert.arrival_time)) ||
           (is_repeated && update &&
            std::cmp_greater(update->order.first / 1000, to_unix_ms(*alert.start_time)));
  });
}

Result<> DelayedAlerts::check_change(const wire::IncidentEvent& change,
                                     std::optional<TimePoint> arrival_time) const {
  const Duration delay = get_delay(arrival_time);
  const IncidentRecord* primary = catalog_.find_primary(change.incident_id());
  if (delay <= kMaxClockSkew || primary == nullptr) return {};
  const auto has_later_change = [&](const IncidentRecord* record) {
    if (!change.has_link_override()) {
      return has_later_rate(*record, false, *arrival_time) ||
             has_later_rate(*record, true, *arrival_time);
    }
    const LinkOverride& choice = change.link_override();
    const auto stored =
        record->link_overrides.find({choice.asn(), choice.link(), choice.direction()});
    return stored != record->link_overrides.end() && is_within_delay(stored->second.order, delay);
  };
  if (!primary->closure && std::ranges::none_of(catalog_.get_records(*primary), has_later_change)) {
    if (delay <= kMaxUnverifiedChangeDelay || log_.get_state() == HistoryState::kCurrent) return {};
    return make_error(ErrorCode::kUnavailable,
                      "another replica may have changed incident {} while this request waited for "
                      "{:.0f} s; send it again if it still applies",
                      primary->id, to_seconds(delay));
  }
  return make_error(ErrorCode::kConflict,
                    "incident {} was changed while this request waited for {:.0f} s; "
                    "send it again if it still applies",
                    primary->id, to_seconds(delay));
}

}  // namespace bifrost
