// When the usable datagrams of one of an exporter's sessions arrive. Beyond the time that
// they cover, the absence of records is no absence of traffic.
#pragma once

#include <optional>

#include "common/clock.h"

namespace bifrost {

// Finds the period of datagrams that arrive in bursts.
class BurstTracker {
 public:
  void record_datagram(TimePoint now);

  Duration get_period() const;  // 0 if there is none.
  Duration get_repeated_period() const { return previous_period_ > 0s ? get_period() : 0s; }
  // Until when the latest burst stands for the traffic. TimePoint::min() without one.
  TimePoint get_end_time() const;

 private:
  TimePoint last_time_ = TimePoint::min();
  TimePoint burst_start_ = TimePoint::min();
  Duration latest_period_{};  // Between the starts of two bursts. 0: unknown.
  Duration previous_period_{};
  Duration previous_burst_duration_{};
};

class ExportActivity {
 public:
  static constexpr Duration kSilenceTimeout = 10s;

  // `min_flow_duration` is absent for a datagram without flow records.
  void record_datagram(TimePoint now, std::optional<Duration> min_flow_duration);

  // Some exporters expire their whole cache periodically. Returns that period, or 0.
  Duration get_expiry_period() const { return short_flows_.get_period(); }
  // False after kSilenceTimeout without a datagram, or after a longer period of the flow records.
  bool is_live(TimePoint now) const;
  // The same with a longer timeout if datagrams are rare, as are those of an idle line card.
  bool may_be_live(TimePoint now) const;
  // The end of the time whose samples are in the store.
  TimePoint get_covered_time() const { return std::max(last_time_, short_flows_.get_end_time()); }

 private:
  TimePoint last_time_ = TimePoint::min();
  Duration mean_interval_ = 3s;
  BurstTracker all_flows_;
  // A long flow's records are periodic by the active timeout, however the cache expires.
  BurstTracker short_flows_;
};

}  // namespace bifrost
