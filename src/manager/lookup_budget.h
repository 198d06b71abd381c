// A core link's probe receives the samples of most incidents, so its control traffic would grow
// with their number and their rounds. This bounds it. A token bucket with the same bound would
// delay the first rounds of a burst, which need most of a window's bytes within a second.
#pragma once

#include <list>
#include <map>

#include "common/clock.h"
#include "common/identifiers.h"

namespace bifrost {

class LookupBudget {
 public:
  // Per link of the probe. 8.8 Mbit/s, which leaves 1.2 Mbit/s for the requests without samples and
  // for orders.
  static constexpr Duration kWindow = 5s;
  static constexpr size_t kMaxWindowBytes = 5'500'000;
  static constexpr size_t kMaxUsedToFreeRatio = 9;

  // Returns false, and charges nothing, if the bytes of the last kWindow would exceed this
  // manager's share among `replica_count` managers, for a probe with `link_count` links. A
  // requester also stops once it has used kMaxUsedToFreeRatio times what is free, which leaves a
  // part for the others.
  bool try_spend(size_t byte_count, Asn requester, size_t replica_count, TimePoint now,
                 size_t link_count = 1) {
    for (; !charges_.empty() && now - charges_.front().time > kWindow; charges_.pop_front()) {
      window_byte_count_ -= charges_.front().byte_count;
      requester_byte_counts_[charges_.front().requester] -= charges_.front().byte_count;
    }
    size_t& used_byte_count = requester_byte_counts_[requester];
    if (window_byte_count_ + byte_count + used_byte_count / kMaxUsedToFreeRatio >
        kMaxWindowBytes * link_count / replica_count) {
      return false;
    }
    window_byte_count_ += byte_count;
    used_byte_count += byte_count;
    charges_.push_back({now, byte_count, requester});
    return true;
  }

 private:
  struct Charge {
    TimePoint time;
    size_t byte_count = 0;
    Asn requester;
  };

  std::list<Charge> charges_;
  size_t window_byte_count_ = 0;
  std::map<Asn, size_t> requester_byte_counts_;
};

}  // namespace bifrost
