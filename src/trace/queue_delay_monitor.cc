#include "trace/queue_delay_monitor.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace bifrost {

// A manager with a backlog keeps taking samples. A wait that covers a long interval without any
// shows a pause or a partition. Whatever waited for its end predicts no further delay.
Duration QueueDelayMonitor::exclude_pause(Duration delay) {
  constexpr Duration kMinPause = 1s;
  const TimePoint now = clock_.now();
  if (now - std::exchange(sample_time_, now) > kMinPause) silence_end_ = now;
  if (now - delay + kMinPause < silence_end_) pause_end_ = silence_end_;
  return now - std::max(now - delay, pause_end_);
}

void QueueDelayMonitor::record_timer_delay(Duration delay) {
  local_peak_.add_sample(exclude_pause(delay), clock_.now());
}

wire::QueueReport QueueDelayMonitor::make_report() const {
  const TimePoint now = clock_.now();
  wire::QueueReport report;
  report.set_sent_ns(now.time_since_epoch().count());
  report.set_queue_delay_ms(to_milliseconds(local_peak_.get_delay(now)));
  return report;
}

void QueueDelayMonitor::record_report(Asn sender, const PeerStatus& status,
                                      const wire::QueueReport& report) {
  const TimePoint now = clock_.now();
  neighbor_peaks_[sender].add_sample(std::chrono::milliseconds(report.queue_delay_ms()), now);

  // A delay counts as local only if two members' messages show it. One member's can come from its
  // own connection, or from a false send time.
  if (std::exchange(last_sender_, sender) != sender) other_sender_delay_ = last_delay_;
  last_delay_ = exclude_pause(now - status.to_local_time(report.sent_ns()) - status.round_trip / 2 -
                              status.clock_error);
  local_peak_.add_sample(std::min(last_delay_, other_sender_delay_), now);
}

Duration QueueDelayMonitor::scale_interval(Duration min_interval) const {
  constexpr Duration kUnit = 50ms;
  constexpr Duration kMaxInterval = 8 * kUnit;
  const Duration delay = std::min(local_peak_.get_delay(clock_.now()), kMaxInterval);
  return std::max(min_interval, kUnit * int64_t(std::bit_floor(uint64_t(delay / kUnit))));
}

Duration QueueDelayMonitor::get_delay(Asn neighbor) const {
  const TimePoint now = clock_.now();
  const auto peak = neighbor_peaks_.find(neighbor);
  return std::max(local_peak_.get_delay(now),
                  peak == neighbor_peaks_.end() ? Duration::zero() : peak->second.get_delay(now));
}

}  // namespace bifrost
