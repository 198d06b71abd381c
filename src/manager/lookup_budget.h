// A core link's probe receives the samples of most incidents, so its control traffic would grow
// with their number and their rounds. This bounds it. A token bucket with the same bound would
// delay the first rounds of a burst, which need most of a window's bytes within a second.
#pragma once

#include <list>

#include "common/clock.h"

namespace bifrost {

class LookupBudget {
 public:
  // 8.8 Mbit/s, which leaves 1.2 Mbit/s for the requests without samples and for orders.
  static constexpr Duration kWindow = 5s;
  static constexpr size_t kMaxWindowBytes = 5'500'000;

  // Returns false, and charges nothing, if the bytes of the last kWindow would exceed this
  // manager's share among `replica_count` managers.
  bool try_spend(size_t byte_count, size_t replica_count, TimePoint now) {
    for (; !charges_.empty() && now - charges_.front().time > kWindow; charges_.pop_front()) {
      window_byte_count_ -= charges_.front().byte_count;
    }
    if (window_byte_count_ + byte_count > kMaxWindowBytes / replica_count) return false;
    window_byte_count_ += byte_count;
    charges_.push_back({now, byte_count});
    return true;
  }

 private:
  struct Charge {
    TimePoint time;
    size_t byte_count = 0;
  };

  std::list<Charge> charges_;
  size_t window_byte_count_ = 0;
};

}  // namespace bifrost
