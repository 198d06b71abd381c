// Tells a reader that is too slow for its input from one that was merely paused. The latter's
// backlog shrinks quickly once it runs, and is worth reading. The former would record each packet
// seconds after its arrival, where no lookup searches for it, and must skip some.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "common/clock.h"

namespace bifrost {

class OverloadDetector {
 public:
  // Ends an overload.
  void record_empty_ring() {
    checkpoint_.reset();
    failed_check_count_ = 0;
    is_overloaded_ = false;
  }

  // Otherwise, the next block is read whatever the backlog.
  bool needs_backlog(TimePoint now) const { return is_overloaded_ || is_check_due(now); }

  // Returns the probability with which to read the first of `block_count` waiting blocks. A random
  // choice loses a client's ACK independently of its SYN, and the backlog settles at a few blocks
  // for each multiple of the reader's capacity. `lag` is the age of the backlog.
  double get_read_probability(size_t block_count, Duration lag, TimePoint now) {
    if (!is_overloaded_ && is_check_due(now)) check_backlog(block_count, lag, now);
    if (!is_overloaded_) return 1;
    overload_time_ = now;
    return std::min(1.0, kUnskippedBlockCount / double(block_count));
  }

 private:
  static constexpr Duration kCheckInterval = 100ms;
  // Lookups wait this long for a reader, and rates count it as current.
  static constexpr Duration kMaxHarmlessLag = 250ms;
  static constexpr Duration kOverloadMemory = 2s;
  static constexpr double kUnskippedBlockCount = 3;

  struct Checkpoint {
    TimePoint time;
    size_t block_count = 0;
  };

  bool is_check_due(TimePoint now) const {
    return !checkpoint_ || now - checkpoint_->time >= kCheckInterval;
  }

  void check_backlog(size_t block_count, Duration lag, TimePoint now) {
    const bool has_failed = checkpoint_ && block_count > checkpoint_->block_count / 4 * 3;
    failed_check_count_ = has_failed ? failed_check_count_ + 1 : 0;
    checkpoint_ = {now, block_count};
    // A pause fails one check.
    is_overloaded_ = overload_time_ > now - kOverloadMemory
                         ? has_failed
                         : failed_check_count_ >= 2 && lag > kMaxHarmlessLag;
  }

  std::optional<Checkpoint> checkpoint_;
  int failed_check_count_ = 0;  // Consecutive ones.
  bool is_overloaded_ = false;
  TimePoint overload_time_ = TimePoint::min();
};

}  // namespace bifrost
