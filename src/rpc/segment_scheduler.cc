#include "rpc/segment_scheduler.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr int kSilentRoundCount = 3;
constexpr int kSilentCopyCount = 2;
// More would waste fewer copies on segments whose acknowledgment is in flight, but the stream waits
// for its oldest segment, whose turn would come less often.
constexpr size_t kMaxWaitingSegmentCount = 32;

}  // namespace

void SegmentScheduler::acknowledge_through(uint64_t offset) {
  if (offset <= acknowledged_offset_ || offset > get_end_offset()) return;
  acknowledge_range({0, offset});
  acknowledged_offset_ = offset;
  segmented_offset_ = std::max(segmented_offset_, offset);
  if (const size_t obsolete_bytes = offset - bytes_offset_; 2 * obsolete_bytes >= bytes_.size()) {
    bytes_ = bytes_.substr(obsolete_bytes);
    bytes_.shrink_to_fit();
    bytes_offset_ = offset;
  }
  if (!segments_.empty()) return;
  waiting_offsets_.clear();
  sent_offsets_.clear();
  suspended_offsets_.clear();
}

void SegmentScheduler::acknowledge_range(ByteRange range) {
  auto segment = segments_.lower_bound(range.begin);
  while (segment != segments_.end() && segment->second.end <= range.end) {
    segment = segments_.erase(segment);
  }
}

size_t SegmentScheduler::start_rounds(const PathState& path, TimePoint now) {
  const auto continue_segment = [&](uint64_t offset) {
    const auto segment = segments_.find(offset);
    if (segment == segments_.end()) return;
    if (path.is_silent && segment->second.round_count >= kSilentRoundCount &&
        segment != segments_.begin()) {
      suspended_offsets_.push_back(offset);
    } else {
      start_round(offset, segment->second, path);
    }
  };
  const bool is_oldest_suspended =
      !segments_.empty() && waiting_offsets_.empty() && sent_offsets_.empty();
  if (!path.is_silent || is_oldest_suspended) {
    std::ranges::for_each(std::exchange(suspended_offsets_, {}), continue_segment);
  }
  for (; !sent_offsets_.empty() && sent_offsets_.front().first + path.round_interval <= now;
       sent_offsets_.pop_front()) {
    continue_segment(sent_offsets_.front().second);
  }
  while (segmented_offset_ < get_end_offset() &&
         waiting_offsets_.size() < kMaxWaitingSegmentCount &&
         (path.is_silent ||
          segmented_offset_ - acknowledged_offset_ < ReassemblyBuffer::kWindowBytes)) {
    const uint64_t offset = segmented_offset_;
    segmented_offset_ = std::min(offset + kMaxSegmentBytes, get_end_offset());
    start_round(offset, segments_[offset] = {segmented_offset_}, path);
  }
  return waiting_offsets_.size();
}

// The copies double with each round, because the loss may have risen since it was measured.
void SegmentScheduler::start_round(uint64_t offset, SegmentState& segment, const PathState& path) {
  const int doubled_count = std::min(1 << std::min(segment.round_count, 16), kMaxCopyCount);
  segment.remaining_copy_count =
      path.is_silent ? kSilentCopyCount : std::max(path.copy_count, doubled_count);
  ++segment.round_count;
  waiting_offsets_.push_back(offset);
}

std::optional<SegmentScheduler::Segment> SegmentScheduler::take_segment(TimePoint now) {
  while (!waiting_offsets_.empty()) {
    const auto segment = segments_.find(waiting_offsets_.front());
    waiting_offsets_.pop_front();
    if (segment == segments_.end()) continue;
    if (--segment->second.remaining_copy_count > 0) {
      waiting_offsets_.push_back(segment->first);
    } else {
      sent_offsets_.emplace_back(now, segment->first);
    }
    const uint64_t offset = std::max(segment->first, acknowledged_offset_);
    return Segment{offset, std::string_view(bytes_).substr(offset - bytes_offset_,
                                                           segment->second.end - offset)};
  }
  return std::nullopt;
}

}  // namespace bifrost
