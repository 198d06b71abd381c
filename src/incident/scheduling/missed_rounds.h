// A member that was busy or late has said nothing about a round's samples, and later rounds have
// other samples. A flood that has ended meanwhile would never be traced. So the time of those
// samples is traced again from the victim's history, and the member stays listed until then.
#pragma once

#include "incident/sampling/history_queue.h"
#include "incident/sampling/query_round.h"

namespace bifrost {

class MissedRounds {
 public:
  // Call with each regular outcome of a round whose samples the history has. Its repetition is due
  // from `repeat_time`, but waits for a late member to answer another round.
  void record_outcome(const RoundOutcome& outcome, TimePoint repeat_time);
  // Call with each regular outcome of any round.
  void record_answers(const RoundOutcome& outcome);

  void queue_due_repetitions(HistoryQueue& history, TimePoint now);
  // Call while no interval that was taken from `history` awaits the outcome of its round.
  void remove_repeated_rounds(const HistoryQueue& history);
  void remove_expired(TimePoint now);

  // Returns `members`, which is sorted by ASN, with those that only an earlier round lacks.
  std::vector<UnreachedMember> add_missing_members(std::vector<UnreachedMember> members) const;

 private:
  struct MissedRound {
    TimePoint oldest_time;  // Of its samples.
    TimePoint newest_time;
    TimePoint repeat_time;
    std::vector<UnreachedMember> members;
    bool has_responsive_member = false;
    bool is_queued = false;
  };

  std::map<TimePoint, MissedRound> rounds_;  // By start time.
};

}  // namespace bifrost
