#include "incident/sampling/history_queue.h"

#include <algorithm>

#include "common/protocol_limits.h"

namespace bifrost {

void HistoryQueue::add_range(TimePoint start_time, TimePoint end_time) {
  if (end_time <= start_time) return;
  TimePoint time = end_time - (end_time - origin_time_) % kHistoryStep;
  if (time < end_time) time += kHistoryStep;
  for (; time > start_time; time -= kHistoryStep) {
    if (std::ranges::count(end_times_, time) == 0) end_times_.push_back(time);
  }
}

void HistoryQueue::remove_expired(TimePoint now) {
  std::erase_if(end_times_, [&](TimePoint time) { return time <= now - kMaxFloodSampleAge; });
}

bool HistoryQueue::overlaps_range(TimePoint start_time, TimePoint end_time) const {
  return std::ranges::any_of(end_times_, [&](TimePoint time) {
    return time >= start_time && time - kHistoryStep < end_time;
  });
}

TimePoint HistoryQueue::take_end_time(TimePoint now) {
  auto next = std::ranges::min_element(end_times_);
  if (*next > now - kMaxFloodSampleAge + kEvidenceWindow) next = end_times_.begin();
  last_end_time_ = *next;
  end_times_.erase(next);
  return last_end_time_;
}

}  // namespace bifrost
