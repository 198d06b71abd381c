#include "probe/search_queue.h"

#include <algorithm>

#include "common/expiry.h"

namespace bifrost {

bool SearchQueue::is_empty() const {
  return std::ranges::all_of(queues_, &std::deque<QueuedJob>::empty);
}

void SearchQueue::submit_job(const std::shared_ptr<SearchGroup>& group, Job job) {
  const TimePoint now = loop_.now();
  group->expiry = std::max(group->expiry, now + kMinGroupLifetime);
  if (is_empty()) {
    excess_run_time_ = std::max<Duration>(excess_run_time_ - (now - last_run_end_), 0s);
    last_run_end_ = now;
    if (excess_run_time_ < kMinSliceDuration) {
      job(false);
      last_run_end_ = loop_.now();
      excess_run_time_ += last_run_end_ - now;
      return;
    }
    slice_timer_ = loop_.schedule(0s, [this] { run_slice(); });
  }
  queues_[size_t(group->priority)].push_back({group, std::move(job)});
}

void SearchQueue::run_slice() {
  const auto run_first_job = [](std::deque<QueuedJob>& queue, bool is_expired) {
    const QueuedJob job = std::move(queue.front());
    queue.pop_front();
    job.run(is_expired);
  };
  TimePoint now = loop_.now();
  // As long as the loop's other work, so that neither starves the other.
  const TimePoint end = now + std::clamp(now - last_run_end_, kMinSliceDuration, kMaxSliceDuration);
  for (auto& queue : queues_) {
    while (!queue.empty() && queue.front().group->expiry < now) run_first_job(queue, true);
  }
  for (auto& queue : queues_) {
    for (; !queue.empty() && now < end; now = loop_.now()) {
      TimePoint& expiry = queue.front().group->expiry;
      const bool is_expired = expiry < now;
      if (!is_expired) expiry = std::max(expiry, now + kMinGroupLifetime);
      run_first_job(queue, is_expired);
    }
  }
  last_run_end_ = now;
  excess_run_time_ = kMinSliceDuration;
  if (!is_empty()) slice_timer_ = loop_.schedule(0s, [this] { run_slice(); });
}

SearchPriority SearchQueue::get_round_priority(const Prefix& destination) {
  erase_expired_entries(rounds_, loop_.now(), min_round_expiry_);
  return rounds_.contains(destination) ? SearchPriority::kLaterRound : SearchPriority::kFirstRound;
}

void SearchQueue::record_round(const Prefix& destination) {
  rounds_[destination].expiry = loop_.now() + kRoundMemory;
}

}  // namespace bifrost
