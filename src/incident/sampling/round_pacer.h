// Congestion control for an incident's rounds. An alliance that is short of CPU answers late, and
// if every incident repeated a round that timed out, no round would ever finish. So after a slow
// round the timeout grows, rounds no longer overlap, the next one waits for a random time, and it
// asks only the members that are missing. See journal/round-pacing.md.
#pragma once

#include "incident/sampling/query_round.h"

namespace bifrost {

class RoundPacer {
 public:
  RoundPacer(EventLoop& loop, RoundRetryBudget& retry_budget)
      : loop_(loop), retry_budget_(retry_budget) {}

  // Call with each outcome of a round that has gone to all members.
  void record_outcome(const RoundOutcome& outcome);

  bool is_congested() const { return min_timeout_ > Duration::zero(); }
  Duration get_min_timeout() const { return min_timeout_; }
  TimePoint get_earliest_round_time() const;
  // Returns false if the next round is a retry that must wait for a token.
  bool admit_round();
  // Returns the round that should be resumed instead of starting a new one, at most once.
  std::optional<RoundOutcome> take_incomplete_round();

 private:
  EventLoop& loop_;
  RoundRetryBudget& retry_budget_;
  bool has_lost_answers_ = false;  // In the latest round, which was slow.
  bool has_retry_token_ = false;
  TimePoint latest_query_time_ = TimePoint::min();
  TimePoint earliest_round_time_ = TimePoint::min();
  Duration min_timeout_{};
  int backoff_exponent_ = 0;
  std::optional<RoundOutcome> incomplete_round_;
};

}  // namespace bifrost
