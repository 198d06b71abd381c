// Keeps operators' decisions in the event log. A decision takes effect before it is stored, so that
// a full or stalled disk cannot keep a rule in force. One that the log lacks, because a write
// failed here or at the replica that accepted it, is written again until the log has it.
#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

using EventId = std::pair<uint64_t, uint64_t>;  // Writer id and sequence.

class DecisionLog {
 public:
  DecisionLog(EventLoop& loop, EventLog& event_log) : loop_(loop), event_log_(event_log) {}

  // `decisions` differ only in their leases. `event` is their audit record.
  void append_decisions(const std::vector<wire::Decision>& decisions, wire::Event event,
                        EventLog::AppendCallback on_done);
  // For a decision that an enforcer passed on. The log normally receives it from its replica.
  // Any replica's log may hold one that is not `is_new`, so it waits until the history is current.
  void expect_decision(const wire::Decision& decision, bool is_new);
  // For a decision that the log has delivered.
  void confirm_decision(const wire::Decision& decision, const wire::Event& event);
  // The copies of decisions that have another record in the log.
  const std::set<EventId>& get_redundant_copies() const { return redundant_copies_; }

 private:
  using Key = std::tuple<uint64_t, wire::LeaseAction, std::string>;
  struct Record {
    bool is_copy = false;
    uint64_t logical_time = 0;
    EventId event_id;
    auto operator<=>(const Record&) const = default;
  };
  struct MissingDecision {
    wire::Decision decision;
    TimePoint retry_time;
    bool is_new = false;
  };

  static Key get_key(const wire::Decision& decision) {
    return {decision.logical_time(), decision.action(), decision.lease().lease_id()};
  }
  void append_missing_decisions();

  EventLoop& loop_;
  EventLog& event_log_;
  std::map<Key, MissingDecision> missing_;
  // The record of each decision: its original, or else its first copy.
  std::map<Key, Record> records_;
  std::set<EventId> redundant_copies_;
  Timer retry_timer_;
};

}  // namespace bifrost
