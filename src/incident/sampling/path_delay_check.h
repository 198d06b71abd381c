// "Not seen" holds only for the searched window, which allows kMaxPathDelay between a probe and the
// sample. A packet that has waited longer in a queue is denied by every probe before that queue, so
// a transit link after it looks like an entry, or the path has no entry at all.
//
// An entry that rests on such denials therefore counts only after a few of its samples have been
// looked up over kMaxQueuedPathDelay. If they are found earlier, the incident's later rounds search
// a window that covers the measured delay. See journal/path-delay.md.
#pragma once

#include "common/event_loop.h"
#include "evidence/round_result.h"
#include "trace/requester.h"

namespace bifrost {

inline constexpr Duration kMaxQueuedPathDelay = 30s;

// What the checks of one incident have shown.
class PathDelayTable {
 public:
  // Returns the delay that a search window must allow for.
  Duration get_path_delay(TimePoint now) const;
  void record_delay(Duration delay, TimePoint now);

  // The rate of the packets that were shown to start at `link`. Negative if it has had no check.
  double get_verified_pps(const DirectedLink& link) const;
  void record_verified_pps(const DirectedLink& link, double pps);

  // Paths also lack an entry for other reasons, such as a failed mirror.
  bool is_untraced_check_due(TimePoint now) const { return now >= next_untraced_check_time_; }
  void record_untraced_check(TimePoint now);

 private:
  Duration path_delay_{};
  TimePoint expiry_time_ = TimePoint::min();
  std::map<DirectedLink, double> verified_pps_;
  TimePoint next_untraced_check_time_ = TimePoint::min();
};

// The checks of one round. It is used with std::shared_ptr.
class PathDelayCheck : public std::enable_shared_from_this<PathDelayCheck> {
 public:
  // `request` is the round's. A check has its incident, priority and first watched filter.
  PathDelayCheck(EventLoop& loop, Requester& requester, std::shared_ptr<PathDelayTable> table,
                 const wire::Request& request);

  // Sets the unverified entries of `result`, and returns false unless it has started a lookup.
  // Then `on_done` runs within `timeout`, and the caller repeats this call. Each link gets one
  // lookup.
  bool verify_entries(RoundResult& result, Duration timeout, std::function<void()> on_done);
  // True once a lookup has found samples before the round's window.
  bool has_found_delay() const { return has_found_delay_; }

 private:
  struct Lookup;

  void send_lookup(const RoundResult& result, const std::shared_ptr<Lookup>& lookup,
                   Duration timeout, std::function<void()> on_done);
  void finish_lookup(const Lookup& lookup);

  EventLoop& loop_;
  Requester& requester_;
  const std::shared_ptr<PathDelayTable> table_;
  wire::Request request_;
  std::map<DirectedLink, bool> checked_links_;  // True if the link has passed.
  bool has_found_delay_ = false;
};

}  // namespace bifrost
