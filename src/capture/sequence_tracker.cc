#include "capture/sequence_tracker.h"

#include <algorithm>
#include <utility>

namespace bifrost {
namespace {

// A later packet with a skipped or repeated number belongs to another counter of the session.
constexpr Duration kMaxReorderingDelay = 250ms;
constexpr uint32_t kMaxDuplicateDistance = 1024;

}  // namespace

bool SequenceTracker::is_overtaken(TunnelSequence sequence, TimePoint time) const {
  return std::ranges::any_of(skipped_ranges_, [&](const SkippedRange& range) {
    return range.first.session_key == sequence.session_key &&
           sequence.number - range.first.number < range.count &&
           time <= range.time + kMaxReorderingDelay;
  });
}

[[gnu::noinline]] std::optional<UpstreamLoss> SequenceTracker::search_counters(
    TunnelSequence sequence, TimePoint time) {
  constexpr size_t kMaxCounterCount = 256;
  Counter* nearest = nullptr;
  uint32_t min_distance = INT32_MAX;  // Modulo 2^32. A larger distance is a step backward.
  TimePoint session_time = TimePoint::min();
  bool may_be_duplicate = false;
  for (Counter& counter : counters_) {
    if (counter.last.session_key != sequence.session_key) continue;
    session_time = std::max(session_time, counter.time);
    const uint32_t distance = sequence.number - counter.last.number;
    may_be_duplicate |= counter.last.number - sequence.number <= kMaxDuplicateDistance &&
                        time <= counter.time + kMaxReorderingDelay;
    if (distance >= min_distance || (counter.may_be_duplicate && distance > 1)) continue;
    nearest = &counter;
    min_distance = distance;
    if (distance <= 1) break;
  }
  if (min_distance > 1 && is_overtaken(sequence, time)) return std::nullopt;
  if (nearest == nullptr) {
    if (counters_.size() == kMaxCounterCount) {
      // Of equally old counters the last is removed, because reordered packets create those.
      counters_.erase(
          std::ranges::min_element(counters_.rbegin(), counters_.rend(), {}, &Counter::time)
              .base() -
          1);
    }
    counters_.push_back({sequence, time, may_be_duplicate});
    if (may_be_duplicate || session_time >= time) return std::nullopt;
    return UpstreamLoss{.start = session_time};
  }
  last_index_ = nearest - counters_.data();
  const Counter previous = std::exchange(*nearest, {sequence, time});
  if (min_distance <= 1) return std::nullopt;
  skipped_ranges_.push_back(
      {{sequence.session_key, previous.last.number + 1}, min_distance - 1, time});
  return UpstreamLoss{.lost_count = min_distance - 1, .start = previous.time};
}

}  // namespace bifrost
