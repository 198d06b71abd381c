// When the usable datagrams of one of an exporter's sessions arrive. Beyond the time that
// they cover, the absence of records is no absence of traffic.
#pragma once

#include "common/clock.h"

namespace bifrost {

class ExportActivity {
 public:
  static constexpr Duration kSilenceTimeout = 10s;

  void record_datagram(TimePoint now, bool has_flows);

  // Some exporters expire their whole cache periodically. Returns that period, or 0.
  Duration get_expiry_period() const;
  // False after kSilenceTimeout without a datagram, or after a longer expiry period.
  bool is_live(TimePoint now) const;
  // The same with a longer timeout if datagrams are rare, as are those of an idle line card.
  bool may_be_live(TimePoint now) const;
  // The end of the time whose samples are in the store.
  TimePoint get_covered_time() const;

 private:
  void record_flows(TimePoint now);

  TimePoint last_time_ = TimePoint::min();
  Duration mean_interval_ = 3s;
  TimePoint last_flow_time_ = TimePoint::min();
  TimePoint burst_start_ = TimePoint::min();
  Duration latest_period_{};  // Between the starts of two bursts of flow records. 0: unknown.
  Duration previous_period_{};
};

}  // namespace bifrost
