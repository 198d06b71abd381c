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
    SourceFilter filter;
    TimePoint start;
    TimePoint expiry;
    Asn requester;  // The one that started it.
    // An inactive watch has no recent packet, and `rates` lacks the slices after `rate_end`.
    bool is_active = false;
    TimePoint rate_end = start;
    std::array<FilterRate, 2> rates;  // These two are indexed by Direction.
    std::array<TrafficCount, 2> open_counts;
  };

  // Returns null without a watch. `watches` is `watches_`.
  static auto* find_watch(auto& watches, const TrafficFilter& filter);
  void remove_expired_watches(TimePoint now);
  // Gives each input without a recorder one with all filters.
  void create_recorders();
  void take_counts();
  // Adds to `rate` the slices without packets from `start` up to the end of the last one.
  void add_empty_slices(TimePoint start, FilterRate& rate) const;
  std::vector<SourcePacket> list_packets(const TrafficFilter& filter, Direction direction,
                                         TimePoint start);

  EventLoop& loop_;
  RecorderGroup& recorders_;
  TimePoint slice_start_;
  std::vector<TimePoint> slice_ends_;     // Those in a FilterRate's window, and one before.
  std::multimap<Prefix, Watch> watches_;  // By source.
  std::vector<Watch*> active_watches_;
  std::map<Asn, size_t> watch_counts_;  // By requester.
  TimePoint min_expiry_;
};

}  // namespace bifrost
