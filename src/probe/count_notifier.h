// Tells a manager when the rates of a watch depart from those that it was last given, so that it
// need not poll them. A subscription ends with its notification, and each lookup renews it.
#pragma once

#include "common/transport.h"
#include "probe/traffic_monitor.h"
#include "trace/count_subscription.h"

namespace bifrost {

class CountNotifier {
 public:
  // The references must outlive the notifier.
  CountNotifier(const Clock& clock, Transport& transport, const TrafficMonitor& monitor)
      : clock_(clock), transport_(transport), monitor_(monitor) {}

  // Call when the response has the monitor's current rates for `filters`.
  void add_subscription(const NodeId& manager, uint64_t id, std::vector<TrafficFilter> filters);
  // Call after each slice of the monitor.
  void send_notifications();

 private:
  struct Subscription {
    std::vector<TrafficFilter> filters;
    std::vector<MeasuredRate> rates;  // Of each filter in each direction.
    TimePoint expiry;
  };

  std::vector<MeasuredRate> measure_rates(std::span<const TrafficFilter> filters) const;

  const Clock& clock_;
  Transport& transport_;
  const TrafficMonitor& monitor_;
  std::map<NodeId, std::map<uint64_t, Subscription>> subscriptions_;  // By manager and id.
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace bifrost
