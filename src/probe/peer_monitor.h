// Answers which peers of an IXP port send a filter's inbound packets. The first answer for a filter
// is estimated from a sample, so that the first rule already spares the other peers. It starts a
// watch, which counts exactly and keeps each peer's normal rate from before the flood.
#pragma once

#include <deque>
#include <map>

#include "probe/ceiling_keeper.h"
#include "probe/recorder_group.h"

namespace bifrost {

class PeerMonitor {
 public:
  // Further filters get estimates.
  static constexpr size_t kMaxWatchCount = 1024;

  // The recorders read source addresses for as long as the monitor lives.
  PeerMonitor(EventLoop& loop, RecorderGroup& recorders, const CeilingKeeper& ceilings);
  PeerMonitor(PeerMonitor&&) = delete;
  ~PeerMonitor();

  // Ends the current time slice. Call at least once a second, after synchronize_inputs().
  void close_slice();

  // Returns every peer of the filter by ascending address, or none in the monitor's first second.
  std::vector<wire::PeerRate> report_peers(const TrafficFilter& filter);
  // Returns the flooding peers of the filter whose flood is the largest.
  std::vector<wire::PeerRate> report_flooding_peers(std::span<const TrafficFilter> filters);

 private:
  struct SampledSlice {
    TimePoint start;
    TimePoint end;
    std::vector<PeerSample> samples;  // One for each input.
  };
  struct CountedInterval {
    Duration duration{};
    PeerCounts peers;
  };
  struct Watch {
    TimePoint expiry;
    std::deque<CountedInterval> recent_slices;  // Newest first.
    CountedInterval normal_traffic;
  };

  // Starts or renews the watches.
  void watch_filters(std::span<const TrafficFilter> filters);
  Watch make_watch(const TrafficFilter& filter) const;
  CountedInterval estimate_normal_traffic(const TrafficFilter& filter) const;
  std::optional<double> find_ceiling_pps(const TrafficFilter& filter) const;
  void add_sampled_slice(TimePoint now);
  // Returns the counts of the filters that were counted so far.
  std::map<TrafficFilter, PeerCounts> restart_counts(bool have_watches_changed);
  // Returns the watch of `filter`, or `estimate` after filling it.
  const Watch& find_or_estimate_watch(const TrafficFilter& filter, Watch& estimate) const;
  static std::vector<wire::PeerRate> compute_rates(const Watch& watch);

  EventLoop& loop_;
  RecorderGroup& recorders_;
  const CeilingKeeper& ceilings_;
  SamplingRandom random_;
  TimePoint slice_start_;
  std::deque<SampledSlice> slices_;  // Newest first.
  std::map<TrafficFilter, Watch> watches_;
  std::shared_ptr<const FilterSet> counted_filters_;
};

}  // namespace bifrost
