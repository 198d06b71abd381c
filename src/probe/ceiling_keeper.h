// Feeds the ceilings of both directions from the rate tables, and keeps them on disk.
#pragma once

#include <vector>

#include "probe/ceiling_table.h"
#include "probe/host_ceilings.h"
#include "probe/legacy_rates.h"
#include "probe/rate_table.h"
#include "probe/snapshot_file.h"

namespace bifrost {

inline constexpr SnapshotFormat kCeilingFormat{"ceilings", "BFRSTCL1"};

// About one second without a gap or a stall.
struct RecordedSecond {
  TimePoint start;
  TimePoint end;
  // Destinations that were above the base of a ceiling, or were watched and so not compared.
  RangeSet exceeded_ranges;
};

class CeilingKeeper {
 public:
  // Reads the stored ceilings, which blocks. With a null `file_system`, nothing is stored.
  CeilingKeeper(EventLoop& loop, const std::shared_ptr<FileSystem>& file_system);

  void set_protected_prefixes(const std::shared_ptr<const PrefixIndex>& prefixes);
  // The ceilings learn nothing from the traffic of `frozen_filters`, which are among `filters`.
  void set_watched_filters(std::span<const TrafficFilter> filters,
                           std::span<const TrafficFilter> frozen_filters);
  const RangeSet& get_watched_ranges() const { return watched_ranges_; }

  // Learns from the seconds that `rates` has gained since the last call, and returns them. Until
  // the protected prefixes are known, the seconds wait in `rates`.
  std::vector<RecordedSecond> learn_seconds(Direction direction, const RateTable& rates);
  void write_if_due();
  // Present while the last second of a learning period is still to come.
  std::optional<TimePoint> get_learning_end(Direction direction) const;

  const CeilingTable& get_table(Direction direction) const { return tables_[direction]; }
  // While it is active, add each slice's counts before learn_seconds().
  HostCeilings& get_host_ceilings(Direction direction) { return host_ceilings_[direction]; }
  // The table's ceilings, lowered by the HostCeilings. Compare them only with rates that are more
  // precise than the rate table's.
  std::optional<VectorRates> find_precise_ceilings(Direction direction,
                                                   const Prefix& destination) const;

 private:
  Result<> restore_tables(const wire::StoredCeilings& message);
  void learn_legacy_rates();
  void restart_learning_if_old(int64_t write_time_ms, int64_t write_unix_ms);
  void learn_host_ceilings(Direction direction, const RateSample& sample, TimePoint start,
                           TimePoint end);
  RateSample merge_slices(std::span<const RateSlice> slices);
  void learn_last_second(Direction direction, const RateTable& rates, TimePoint end);
  bool is_dominated_by_incidents(const RateSample& sample) const;

  EventLoop& loop_;
  SnapshotFile file_;
  SamplingRandom random_;
  std::shared_ptr<const PrefixIndex> prefixes_;
  LegacyRates legacy_rates_;
  RangeSet watched_ranges_;
  std::array<CeilingTable, 2> tables_;  // These arrays are indexed by Direction.
  std::array<HostCeilings, 2> host_ceilings_;
  std::array<TimePoint, 2> learned_through_;
  uint64_t written_version_ = 0;
  TimePoint write_time_;
  TimePoint start_time_;
};

}  // namespace bifrost
