#include "incident/delayed_alerts.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kHistoryPollInterval = 20ms;
constexpr Duration kHistoryTimeout = 3s;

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
  for (const IncidentRecord* closed : catalog_.get_closed_primaries(kMaxListedClosedIncidents)) {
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

bool DelayedAlerts::has_later_rate(const Alert& alert) const {
  const Duration delay = get_delay(alert.arrival_time);
  return delay > kMaxClockSkew &&
         std::ranges::any_of(catalog_.get_open_records(), [&](const IncidentRecord* record) {
           return record->tolerated_rate && !record->sole_member &&
                  record->covers_filter(alert.filter) &&
                  is_within_delay(record->tolerated_rate->order, delay);
         });
}

Result<> DelayedAlerts::check_change(const wire::IncidentEvent& change,
                                     std::optional<TimePoint> arrival_time) const {
  const Duration delay = get_delay(arrival_time);
  const IncidentRecord* primary = catalog_.find_primary(change.incident_id());
  if (delay <= kMaxClockSkew || primary == nullptr) return {};
  const auto is_later = [&](const auto& rate) {
    return rate && is_within_delay(rate->order, delay);
  };
  const auto has_later_change = [&](const IncidentRecord* record) {
    if (!change.has_link_override())
      return is_later(record->tolerated_rate) || is_later(record->repeated_alert_rate);
    const LinkOverride& choice = change.link_override();
    const auto stored =
        record->link_overrides.find({choice.asn(), choice.link(), choice.direction()});
    return stored != record->link_overrides.end() && is_within_delay(stored->second.order, delay);
  };
  if (!primary->closure && std::ranges::none_of(catalog_.get_records(*primary), has_later_change))
    return {};
  return make_error(ErrorCode::kConflict,
                    "incident {} was changed while this request waited for {:.0f} s; "
                    "send it again if it still applies",
                    primary->id, to_seconds(delay));
}

}  // namespace bifrost
