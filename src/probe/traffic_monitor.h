// Answers how fast a filter's packets arrive, and the ceiling of its destination. The first answer
// for a filter comes from the rate table. It also starts a watch, which counts the filter's packets
// exactly and tells the ceilings that the destination has an incident.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "common/bit_rate.h"
#include "common/metrics.h"
#include "common/packet_rate.h"
#include "common/token_bucket.h"
#include "probe/ceiling_keeper.h"
#include "probe/filter_rate.h"
#include "probe/rate_table.h"
#include "probe/recorder_group.h"

namespace bifrost {

class TrafficMonitor {
 public:
  static constexpr size_t kMaxWatchCount = 4096;
  static constexpr Duration kWatchLifetime = 90s;
  // A watch freezes its destination's ceilings for this long after a query, and then until its
  // retention window has no rise. A raise takes CeilingTable::kRaiseDelay more, so that an open
  // incident's next round, which follows within 30 s, still prevents it.
  static constexpr Duration kMinFreezeDuration = 25s;

  TrafficMonitor(EventLoop& loop, const DigestStore& store, RecorderGroup& recorders,
                 const std::shared_ptr<FileSystem>& rate_file_system);
  ~TrafficMonitor();

  // Until the first call, the rate tables hold all destinations.
  void set_protected_prefixes(std::shared_ptr<const PrefixIndex> prefixes);

  // Ends the current time slice. Call four times a second unless is_quiet(), after
  // synchronize_inputs().
  void close_slice();

  // Each filter without a watch costs a scan of the rate table. Fails with kBusy if `requester` has
  // caused too many.
  Result<> admit_filters(std::span<const TrafficFilter> filters, Asn requester);
  // False if no filter has a watch, and the rate table has no packet toward their destinations.
  bool has_traffic_or_watch(std::span<const TrafficFilter> filters);
  // Starts or renews the watches. At kMaxWatchCount, the requester with the most watches yields one
  // to any other, and the reports for its own further filters remain estimates.
  void watch_filters(std::span<const TrafficFilter> filters, Asn requester);
  bool has_watches(std::span<const TrafficFilter> filters) const {
    return std::ranges::all_of(filters,
                               [&](const auto& filter) { return watches_.contains(filter); });
  }
  // A watch of any other destination reports an offered rate of 0.
  std::set<Prefix> list_active_destinations() const;
  bool may_evict_watches() const { return watches_.size() == kMaxWatchCount; }
  wire::RateReport report_rates(const TrafficFilter& filter, Direction direction,
                                TimePoint reference_time) const;

  const RateTable& get_rate_table(Direction direction) const { return links_[direction].table; }
  const CeilingKeeper& get_ceilings() const { return ceilings_; }
  // Returns the seconds that the ceilings have learned since the last call.
  std::vector<RecordedSecond> take_seconds(Direction direction) {
    return std::exchange(links_[direction].new_seconds, {});
  }
  // Of all packets, smoothed over about a second.
  PacketRate get_link_rate(Direction direction) const { return links_[direction].rate; }
  // The same, estimated from the sizes of sampled packets.
  BitRate get_link_bit_rate(Direction direction) const { return links_[direction].bit_rate; }
  // True if nothing is watched and the link is so slow that one slice a second is enough. Nearly
  // all of such a probe's CPU time is the cost of waking up.
  bool is_quiet() const;

 private:
  struct LinkTraffic {
    RateTable table;
    prometheus::Counter& packet_counter;
    prometheus::Counter& byte_counter;
    PacketRate rate;
    BitRate bit_rate;
    Duration input_lag{};     // At the end of the last slice.
    Duration counted_time{};  // get_counted_time() of the whole retention window.
    std::vector<RecordedSecond> new_seconds;
    Timer learning_timer;  // Ends a slice together with a learning period.
  };
  struct WatchedTraffic {
    TrafficCount open_count;
    // Most watches of a probe with many links count nothing, and must cost nothing per slice. An
    // idle rate therefore lacks the slices after `rate_end`, which have no packet of the filter.
    FilterRate rate;
    TimePoint rate_end;
  };
  struct Watch {
    TimePoint start;
    TimePoint expiry;
    std::optional<TimePoint> freeze_end;  // Absent once the ceilings learn again.
    std::array<WatchedTraffic, 2> directions;
    Asn requester;           // The one that started it.
    bool is_active = false;  // It is in `active_watches_`.
  };
  using WatchMap = std::map<TrafficFilter, Watch>;

  LinkTraffic make_link_traffic(Direction direction);
  Watch make_watch(const TrafficFilter& filter) const;
  // Adds the slices between `traffic.rate_end` and `end`. `exact_start` is the watch's start.
  void add_empty_slices(Direction direction, TimePoint exact_start, TimePoint end,
                        WatchedTraffic& traffic) const;
  void add_watch_slice(Direction direction, const CountedSlice& slice, Watch& watch) const;
  // Adds the newest slice, which began at `slice_start`. Returns true if `watch` stays active.
  bool close_watch_slice(const TrafficFilter& filter, TimePoint slice_start, Watch& watch);
  void activate_watch(WatchMap::iterator watch);
  // Returns true if a watch has expired or no longer freezes its ceilings.
  bool check_watch_deadlines(TimePoint now);
  // Returns true if a watch no longer freezes its ceilings.
  bool end_freezes();
  // Returns false if no other requester has more watches than `requester` would have.
  bool evict_watch_for(Asn requester);
  Duration get_counted_time(Direction direction, TimePoint start) const;
  void add_table_slice(Direction direction, TimePoint now);
  bool is_filter_update_due(TimePoint now) const;
  // Moves the recorders' counts to the watches, and makes the recorders count the current watches.
  void update_counted_filters();
  // `recorder_counts` has the counts of `filters` for each input.
  void add_watch_counts(Direction direction, const FilterSet* filters,
                        std::span<const std::vector<TrafficCount>> recorder_counts);

  EventLoop& loop_;
  const DigestStore& store_;
  RecorderGroup& recorders_;
  std::array<LinkTraffic, 2> links_;  // Indexed by Direction.
  CeilingKeeper ceilings_;
  std::shared_ptr<const PrefixIndex> protected_prefixes_;
  TimePoint slice_start_;
  TimePoint filter_update_time_;                     // The last change of `counted_filters_`.
  bool has_pending_watches_ = false;                 // Since then.
  TimePoint watch_slice_end_ = slice_start_;         // Of the newest slice that the watches have.
  TimePoint min_watch_deadline_ = TimePoint::max();  // No expiry or end of a freeze is earlier.
  WatchMap watches_;
  // Those that are new, or whose next slice may change a rate.
  std::vector<WatchMap::iterator> active_watches_;
  std::map<Asn, TokenBucket> scan_budgets_;
  std::shared_ptr<const FilterSet> counted_filters_;
};

}  // namespace bifrost
