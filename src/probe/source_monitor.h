// Answers for source-keyed filters. A probe's tables are indexed by destination, so such a filter
// has no history and no ceiling: its counts and samples begin with its watch. The watch changes
// nothing that the probe learns.
#pragma once

#include <map>

#include "probe/filter_rate.h"
#include "probe/recorder_group.h"

namespace bifrost {

class SourceMonitor {
 public:
  static constexpr size_t kMaxWatchCount = 1024;
  static constexpr size_t kMaxRequesterWatchCount = 256;
  static constexpr Duration kWatchLifetime = 30s;

  SourceMonitor(EventLoop& loop, RecorderGroup& recorders) : loop_(loop), recorders_(recorders) {}

  // Starts or renews the watches of source-keyed `filters`. Fails with kBusy at the limits above.
  Result<> watch_filters(std::span<const TrafficFilter> filters, Asn requester);
  // Ends the current time slice. Call a few times a second unless is_idle().
  void close_slice();
  bool is_idle() const { return watches_.empty(); }

  // These three report nothing for a filter without a watch.
  wire::RateReport report_rates(const TrafficFilter& filter, Direction direction,
                                TimePoint reference_time) const;
  // Returns up to `max_count` packets that arrived after `start`, evenly spaced.
  std::vector<RetainedSample> draw_samples(const TrafficFilter& filter, Direction direction,
                                           TimePoint start, size_t max_count);
  // Divides the inbound rate among the peers of an IXP port, by their part of the recent samples.
  std::vector<wire::PeerRate> report_peers(const TrafficFilter& filter);

 private:
  struct Watch {
    TimePoint start;
    TimePoint expiry;
    Asn requester;                    // The one that started it.
    std::array<FilterRate, 2> rates;  // Indexed by Direction.
  };

  void rebuild_filters();
  void update_recorders();
  std::vector<SourcePacket> list_packets(const TrafficFilter& filter, Direction direction,
                                         TimePoint start);

  EventLoop& loop_;
  RecorderGroup& recorders_;
  TimePoint slice_start_;
  std::map<TrafficFilter, Watch> watches_;
  std::shared_ptr<const SourceFilterSet> filters_;  // Null without a watch.
};

}  // namespace bifrost
