#include "capture/ring_cursor.h"

namespace bifrost {
namespace {

constexpr int kMaxBlocksPerDrain = 128;
constexpr Duration kMaxDrainDuration = 20ms;

}  // namespace

RingCursor::Progress RingCursor::consume_blocks(FrameDispatcher& dispatcher, TimePoint start) {
  Progress progress{.has_backlog = true};
  for (int count = 0; count < kMaxBlocksPerDrain; ++count) {
    const TimePoint now = clock_.now();
    // Rates need the recorded frames, the lost ones and the arrival time together, which only the
    // end of a drain provides.
    if (count > 0 && (progress.skipped_count > 0 || now > start + kMaxDrainDuration)) break;
    progress.skipped_count += skip_blocks(dispatcher, now);
    if (const std::optional<uint32_t> frame_count = ring_.consume_block(dispatcher)) {
      progress.read_count += *frame_count;
      pass_block(dispatcher);
      continue;
    }
    progress.has_backlog = false;
    overload_detector_.record_empty_ring();
    if (ring_.consume_open_block(dispatcher)) {
      passed_mark_ = {now, passed_block_count_};
      drained_through_ = now;
    }
    arrival_marks_ = {{now, passed_block_count_ + 1}};
    break;
  }
  progress.statistics = ring_.take_statistics();
  const uint64_t drop_count = progress.statistics.drop_count;
  if (!progress.has_backlog && drop_count == 0) return progress;
  const TimePoint now = clock_.now();
  const uint64_t filled_count = passed_block_count_ + ring_.count_ready_blocks();
  arrival_marks_.push_back({now, filled_count + 1});
  if (drop_count > 0) overflows_.push_back({filled_count, drop_count});
  add_passed_overflows(dispatcher);
  if (progress.skipped_count > 0)
    drained_through_ = std::max(drained_through_, interpolate_arrival_time());
  return progress;
}

uint64_t RingCursor::skip_blocks(FrameDispatcher& dispatcher, TimePoint now) {
  if (!overload_detector_.needs_backlog(now)) return 0;
  // A full ring bounds the lag, but loses frames anyway.
  const Duration lag = overflows_.empty() ? now - drained_through_ : Duration::max();
  uint64_t skipped_count = 0;
  for (size_t count = ring_.count_ready_blocks(); count > 0; --count) {
    if (std::bernoulli_distribution(overload_detector_.get_read_probability(count, lag, now))(
            random_))
      break;
    const uint32_t frame_count = ring_.skip_block();
    dispatcher.add_local_loss(frame_count);
    skipped_count += frame_count;
    pass_block(dispatcher);
  }
  return skipped_count;
}

void RingCursor::pass_block(FrameDispatcher& dispatcher) {
  ++passed_block_count_;
  for (; !arrival_marks_.empty() && arrival_marks_.front().block_count <= passed_block_count_;
       arrival_marks_.pop_front()) {
    passed_mark_ = arrival_marks_.front();
    drained_through_ = std::max(drained_through_, passed_mark_.time);
  }
  add_passed_overflows(dispatcher);
}

void RingCursor::add_passed_overflows(FrameDispatcher& dispatcher) {
  for (; !overflows_.empty() && overflows_.front().block_count <= passed_block_count_;
       overflows_.pop_front()) {
    dispatcher.add_local_loss(overflows_.front().frame_count);
  }
}

// A starved thread sets few marks. The estimate may be too late, which a gap must cover.
TimePoint RingCursor::interpolate_arrival_time() const {
  const ArrivalMark& next = arrival_marks_.front();
  const double fraction = double(passed_block_count_ - passed_mark_.block_count) /
                          double(next.block_count - passed_mark_.block_count);
  return passed_mark_.time + from_seconds(fraction * to_seconds(next.time - passed_mark_.time));
}

}  // namespace bifrost
