#include "probe/stall_detector.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

// A Poisson process pauses for longer than its last 16 events took with a probability of 2^-15.
constexpr size_t kReadTimeCount = 16;

}  // namespace

void StallDetector::add_segments(const HandshakeSegments& segments) {
  for (const RetainedSample& syn :
       segments.syns | std::views::reverse | std::views::take(kReadTimeCount)) {
    read_times_.push_back(syn.sample.time);
  }
  // A transfer's ACKs come in bursts, so they are one event. A link of split paths has SYNs too.
  if (!segments.acks.empty()) read_times_.push_back(segments.last_ack_time);
  std::ranges::sort(read_times_, std::greater{});
  read_times_.resize(std::min(read_times_.size(), kReadTimeCount));
}

std::optional<TimePoint> StallDetector::find_stall_start(TimePoint now,
                                                         const Coverage& gaps) const {
  if (read_times_.empty() || now - read_times_.front() > kMaxStallDuration) return std::nullopt;
  const TimePoint start = read_times_.front();
  const bool was_busy =
      read_times_.size() == kReadTimeCount && start - read_times_.back() < now - start;
  const bool was_late = std::ranges::count(gaps.get_gaps(start - 1ms, now),
                                           wire::GAP_REASON_STALLED, &CoverageGap::reason) > 0;
  return was_busy || was_late ? std::optional(start) : std::nullopt;
}

}  // namespace bifrost
