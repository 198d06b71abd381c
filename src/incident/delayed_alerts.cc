#include "incident/delayed_alerts.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxWaitingAlertCount = 16'384;
constexpr Duration kHistoryPollInterval = 20ms;
constexpr Duration kHistoryTimeout = 3s;

}  // namespace

Duration DelayedAlerts::get_delay(const Alert& alert) const {
  return alert.arrival_time ? loop_.now() - *alert.arrival_time : 0s;
}

bool DelayedAlerts::needs_history(const Alert& alert) const {
  return get_delay(alert) > kMaxClockSkew && log_.get_state() != HistoryState::kCurrent &&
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
    for (const auto& callback : std::exchange(callbacks_, {})) callback();
  });
}

Result<> DelayedAlerts::check_alert(const Alert& alert) const {
  const Duration delay = get_delay(alert);
  if (delay <= kMaxClockSkew) return {};
  if (is_detector(alert.actor) && delay > kRetentionWindow) {
    return make_error(ErrorCode::kTimeout, "the alert has waited for {:.0f} s", to_seconds(delay));
  }
  for (const IncidentRecord* closed : catalog_.get_closed_primaries(kMaxListedClosedIncidents)) {
    const Closure& closure = closed->closure->value;
    const Duration close_age = loop_.wall_now() - closure.time;
    // A close in the future has a wrong time.
    if (close_age < -kMaxClockSkew || close_age + kMaxClockSkew >= delay ||
        closure.actor == kSystemActor || closed->sole_member ||
        !closed->covers_filter(alert.filter)) {
      continue;
    }
    return make_error(ErrorCode::kConflict,
                      "an operator closed incident {} while this alert waited for {:.0f} s; "
                      "send it again to open a new one",
                      closed->id, to_seconds(delay));
  }
  return {};
}

}  // namespace bifrost
