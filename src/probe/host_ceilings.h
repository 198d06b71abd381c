// A CeilingTable learns from a sample of the whole link, so on a busy link its sampling error
// exceeds the traffic of most hosts. These ceilings come from a HostCounter instead, for each
// host's TCP and its other packets. Both bound the same peak, so the lower one applies.
#pragma once

#include <deque>

#include "probe/ceiling_table.h"
#include "probe/host_counter.h"

namespace bifrost {

// For one direction of one link.
class HostCeilings {
 public:
  // An inactive instance takes no memory, and lowers no ceiling.
  bool is_active() const { return !ceilings_.empty(); }
  // Starts from the ceilings that `table` has learned so far.
  void activate(const CeilingTable& table);

  // The ceilings of single hosts do not change for the protocols that `filters` may affect.
  void set_watched_filters(std::span<const TrafficFilter> filters);
  // These three require is_active(). `parts` has the counts of each input for [start, end].
  void add_counts(std::span<const HostCounts> parts, TimePoint start, TimePoint end);
  // Learns the counts since discard_counts() if they cover exactly [start, end]. With
  // `is_learning`, they apply at once and in full.
  void learn_second(TimePoint start, TimePoint end, bool is_learning);
  void discard_counts();

  VectorRates lower_ceilings(const Prefix& destination, VectorRates ceilings) const;

  // One byte per cell, rounded up. Empty unless is_active().
  std::string encode() const;
  static Result<HostCeilings> decode(std::string_view bytes);

 private:
  struct Raise {
    TimePoint time;
    uint32_t cell = 0;
    float ceiling_pps = 0;
  };

  bool is_watched(size_t cell) const;
  float clamp_raise(const Raise& raise) const;
  void finish_minute();

  std::vector<float> ceilings_;  // These three are indexed by get_host_cell().
  std::vector<float> bases_;     // They bound a raise, and follow the ceilings slowly.
  HostCounts open_counts_;
  std::optional<TimePoint> open_start_;
  TimePoint open_end_;
  std::deque<Raise> pending_raises_;   // Oldest first.
  std::vector<size_t> watched_cells_;  // Sorted.
  Duration learned_time_{};            // In this process.
  Duration minute_time_{};
  bool has_bounds_ = false;  // A second has been learned, by this process or an earlier one.
};

}  // namespace bifrost
