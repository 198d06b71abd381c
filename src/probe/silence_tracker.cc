#include "probe/silence_tracker.h"

#include "probe/stall_detector.h"

namespace bifrost {
namespace {

constexpr Duration kMinArrivalInterval = 10ms;
// One interval of a Poisson process in 136 exceeds this multiple of the longest of the last 15.
constexpr int kMinSilenceFactor = 2;
// A backlog brings half of the packets that its silence lacks within this time.
constexpr Duration kMaxBacklogDuration = 100ms;
constexpr double kMinBacklogCount = 16;
// Lookups allow for a shorter delay, and such stalls would displace the longer ones.
constexpr Duration kMinStallDuration = 250ms;

}  // namespace

void SilenceTracker::add_packets(size_t packet_count, TimePoint now) {
  if (arrivals_.empty() || now - arrivals_.back().time >= kMinArrivalInterval) {
    if (is_unusual_silence(now) && now - arrivals_.back().time >= kMinStallDuration) {
      last_silence_ = {arrivals_.back().time, now};
      double earlier_count = -arrivals_.front().packet_count;
      for (const Arrival& arrival : arrivals_) earlier_count += arrival.packet_count;
      const double pps = earlier_count / to_seconds(last_silence_.start - arrivals_.front().time);
      missing_backlog_count_ =
          std::max(kMinBacklogCount, pps * to_seconds(now - last_silence_.start) / 2);
    }
    arrivals_.push_back({now});
  }
  arrivals_.back().packet_count += static_cast<double>(packet_count);
  if (missing_backlog_count_ <= 0 || now - last_silence_.end > kMaxBacklogDuration) return;
  missing_backlog_count_ -= static_cast<double>(packet_count);
  if (missing_backlog_count_ <= 0) stalls_.push_back({last_silence_.start, now});
}

std::vector<Silence> SilenceTracker::list_silences(TimePoint now) const {
  std::vector<Silence> silences(stalls_.begin(), stalls_.end());
  if (is_unusual_silence(now)) {
    if (now - arrivals_.back().time <= StallDetector::kMaxStallDuration)
      silences.push_back({arrivals_.back().time, now});
  } else if (missing_backlog_count_ > 0 && now - last_silence_.end <= kMaxBacklogDuration) {
    silences.push_back(last_silence_);
  }
  return silences;
}

bool SilenceTracker::is_unusual_silence(TimePoint end) const {
  if (!arrivals_.full()) return false;
  const auto is_comparable = [&](const Arrival& earlier, const Arrival& later) {
    return kMinSilenceFactor * (later.time - earlier.time) >= end - arrivals_.back().time;
  };
  return std::adjacent_find(arrivals_.begin(), arrivals_.end(), is_comparable) == arrivals_.end();
}

}  // namespace bifrost
