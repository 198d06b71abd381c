// Retains a link's recent ACKs, which may complete the handshakes that another link's probe saw.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "probe/handshake_recorder.h"

namespace bifrost {

class AckHistory {
 public:
  // Takes 16 MiB. Keys are stored whole, because one false completion can raise a rule's rate.
  static constexpr size_t kMaxAckCount = 1 << 21;

  // `time` is when `acks` had been read. It must not decrease. Flows above `max_rank` are omitted.
  void add_acks(std::span<const SegmentKey> acks, TimePoint time, uint32_t max_rank = UINT32_MAX);
  void remove_acks_before(TimePoint time);
  // Returns the ascending indexes of the `keys` that were added at `start` or later.
  std::vector<uint32_t> find_acks(std::span<const SegmentKey> keys, TimePoint start) const;
  // Returns the highest flow rank of which every ACK since `start` is retained. 0 after an
  // eviction.
  uint32_t get_max_rank(TimePoint start) const;

 private:
  struct Slice {
    TimePoint time;
    uint32_t max_rank = UINT32_MAX;
    std::vector<SegmentKey> acks;
  };

  void remove_oldest_slice();

  std::deque<Slice> slices_;
  size_t ack_count_ = 0;
  TimePoint evicted_through_ = TimePoint::min();
};

}  // namespace bifrost
