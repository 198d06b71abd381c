// Shares the event loop among the searches of all links of a probe. One lookup may search hundreds
// of links, so the searches run by priority and in slices, between which the loop reads packets and
// further requests. While the loop has spare time, a search runs at once.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "common/address.h"
#include "common/event_loop.h"

namespace bifrost {

enum class SearchPriority { kFirstRound, kLaterRound, kTrace };

// The searches of one request. They expire together, and not while they make progress, because the
// manager's timeout counts from the latest response.
struct SearchGroup {
  SearchPriority priority = SearchPriority::kTrace;
  TimePoint expiry;
};

class SearchQueue {
 public:
  static constexpr Duration kMinSliceDuration = 2ms;
  static constexpr Duration kMaxSliceDuration = 20ms;
  // A group outlives the submission and the execution of each of its jobs by this much.
  static constexpr Duration kMinGroupLifetime = 100ms;
  // After this long without a search, a destination's next round counts as a first one.
  static constexpr Duration kRoundMemory = 60s;

  // Runs once. With `is_expired`, it must only refuse its request.
  using Job = std::function<void(bool is_expired)>;

  explicit SearchQueue(EventLoop& loop) : loop_(loop) {}

  // May run `job` during this call.
  void submit_job(const std::shared_ptr<SearchGroup>& group, Job job);

  // Returns kLaterRound if record_round() was recently called for `destination`.
  SearchPriority get_round_priority(const Prefix& destination);
  void record_round(const Prefix& destination);

 private:
  struct QueuedJob {
    std::shared_ptr<SearchGroup> group;
    Job run;
  };
  struct Round {
    TimePoint expiry;
  };

  bool is_empty() const;
  void run_slice();

  EventLoop& loop_;
  std::array<std::deque<QueuedJob>, 3> queues_;  // Indexed by SearchPriority.
  // The time that jobs have run, minus the time that the loop has had for other work since.
  Duration excess_run_time_{};
  TimePoint last_run_end_ = loop_.now();
  Timer slice_timer_;
  std::map<Prefix, Round> rounds_;
  TimePoint min_round_expiry_;
};

}  // namespace bifrost
