// Tells a reader that is too slow for its input from one that was merely paused. The latter's
// backlog shrinks quickly once it runs, and is worth reading.
#pragma once

#include <cstddef>
#include <optional>

#include "common/clock.h"

namespace bifrost {

class OverloadDetector {
 public:
  void record_empty_ring() {
    checkpoint_.reset();
    failed_check_count_ = 0;
  }

  bool is_check_due(TimePoint now) const {
    return !checkpoint_ || now - checkpoint_->time >= kCheckInterval;
  }

  // Returns true if the reader should discard its backlog of `block_count` blocks.
  bool check_backlog(size_t block_count, TimePoint now) {
    const bool has_failed = checkpoint_ && block_count > checkpoint_->block_count / 4 * 3;
    failed_check_count_ = has_failed ? failed_check_count_ + 1 : 0;
    checkpoint_ = {now, block_count};
    // A pause fails one check.
    if (failed_check_count_ < (overload_time_ > now - kOverloadMemory ? 1 : 2)) return false;
    overload_time_ = now;
    checkpoint_->block_count = 0;
    return true;
  }

 private:
  static constexpr Duration kCheckInterval = 100ms;
  static constexpr Duration kOverloadMemory = 2s;

  struct Checkpoint {
    TimePoint time;
    size_t block_count = 0;
  };

  std::optional<Checkpoint> checkpoint_;
  int failed_check_count_ = 0;  // Consecutive ones.
  TimePoint overload_time_ = TimePoint::min();
};

}  // namespace bifrost
