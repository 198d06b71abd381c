// The largest of the recent samples of a delay, in constant space.
#pragma once

#include <algorithm>
#include <array>

#include "common/clock.h"

namespace bifrost {

class RecentPeak {
 public:
  static constexpr Duration kMaxDelay = 10s;

  // A sample counts for 2 to 3 s.
  Duration get_delay(TimePoint now) const {
    const int64_t min_second = now.time_since_epoch() / 1s - kSlotCount + 1;
    Duration delay{};
    for (const Slot& slot : slots_) {
      if (slot.second >= min_second) delay = std::max(delay, slot.delay);
    }
    return delay;
  }

  // Clamps `sample` to [0, kMaxDelay].
  void add_sample(Duration sample, TimePoint now) {
    const int64_t second = now.time_since_epoch() / 1s;
    Slot& slot = slots_[uint64_t(second) % kSlotCount];
    if (slot.second != second) slot = {second};
    slot.delay = std::clamp(sample, slot.delay, kMaxDelay);
  }

 private:
  static constexpr int kSlotCount = 3;

  struct Slot {
    int64_t second = 0;
    Duration delay{};
  };

  std::array<Slot, kSlotCount> slots_;
};

}  // namespace bifrost
