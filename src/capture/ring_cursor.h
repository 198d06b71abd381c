// A reader's position in one FrameRing, in blocks and in arrival time. An overloaded reader skips
// blocks, so that it records the others in time. See journal/capture-overload.md.
#pragma once

#include <deque>
#include <random>

#include "capture/frame_ring.h"
#include "capture/overload_detector.h"

namespace bifrost {

class RingCursor {
 public:
  struct Progress {
    uint64_t read_count = 0;  // Frames of whole blocks.
    uint64_t skipped_count = 0;
    FrameRing::Statistics statistics;
    bool has_backlog = false;
  };

  RingCursor(FrameRing& ring, const Clock& clock, uint64_t seed)
      : ring_(ring), clock_(clock), random_(seed), passed_mark_{clock.now()} {}

  // Reads at least one block if any is ready, and more until a skip or soon after `start`. A lost
  // frame is added to `dispatcher` when the cursor passes its position. The caller reports a gap up
  // to the present for skipped and dropped frames.
  Progress consume_blocks(FrameDispatcher& dispatcher, TimePoint start);

  // The frames that arrived earlier have been read or are in such a gap.
  TimePoint get_drained_through() const { return drained_through_; }

 private:
  // The frames that arrived before `time` are in the ring's first `block_count` blocks.
  struct ArrivalMark {
    TimePoint time;
    uint64_t block_count = 0;
  };
  // The kernel dropped these frames after it had filled `block_count` blocks.
  struct Overflow {
    uint64_t block_count = 0;
    uint64_t frame_count = 0;
  };

  uint64_t skip_blocks(FrameDispatcher& dispatcher, TimePoint now);
  void pass_block(FrameDispatcher& dispatcher);
  void add_passed_overflows(FrameDispatcher& dispatcher);
  TimePoint interpolate_arrival_time() const;

  FrameRing& ring_;
  const Clock& clock_;
  std::minstd_rand random_;
  OverloadDetector overload_detector_;
  uint64_t passed_block_count_ = 0;  // Read or skipped.
  ArrivalMark passed_mark_;
  TimePoint drained_through_ = passed_mark_.time;
  std::deque<ArrivalMark> arrival_marks_;  // These two are ahead of the cursor.
  std::deque<Overflow> overflows_;
};

}  // namespace bifrost
