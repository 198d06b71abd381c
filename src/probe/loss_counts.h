// How many packets an overloaded input has recorded and lost.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "common/clock.h"

namespace bifrost {

struct LossCounts {
  double packet_count = 0;  // Without the lost ones.
  double lost_count = 0;
};

// Running totals by time, which give the loss of any recent interval.
class LossHistory {
 public:
  // Forgets the totals that no query from `min_start` on needs.
  void add_totals(TimePoint time, LossCounts totals, TimePoint min_start) {
    totals_.emplace_back(time, totals);
    totals_.erase(totals_.begin(), find_totals_before(min_start));
  }

  // Returns the lost part of the packets since the last totals before `start`. Requires totals.
  double get_fraction_since(TimePoint start) const {
    const LossCounts& first = find_totals_before(start)->second;
    const double lost_count = totals_.back().second.lost_count - first.lost_count;
    const double packet_count = totals_.back().second.packet_count - first.packet_count;
    return lost_count > 0 ? lost_count / (lost_count + packet_count) : 0;
  }

 private:
  using Entry = std::pair<TimePoint, LossCounts>;

  std::vector<Entry>::const_iterator find_totals_before(TimePoint time) const {
    const auto later = std::ranges::lower_bound(totals_, time, {}, &Entry::first);
    return later == totals_.begin() ? later : later - 1;
  }

  std::vector<Entry> totals_;  // Oldest first.
};

}  // namespace bifrost
