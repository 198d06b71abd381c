// Makes all managers of a TestAlliance share one CPU. Receiving a message takes CPU time, and the
// managers with queued messages or due timers run round-robin, as under a fair scheduler. A manager
// with a long queue misses heartbeats.
#pragma once

#include <deque>

#include "tests/unit/trace/test_alliance.h"

namespace bifrost {

class SharedCpu {
 public:
  // A delegation costs four times `reply_cost`, because it includes a signature check. With
  // `only_asn`, the other members take no CPU time, and sending a delegation costs `reply_cost`.
  SharedCpu(TestAlliance& alliance, Duration reply_cost, std::optional<uint32_t> only_asn = {});

  int delegation_count = 0;
  int reply_count = 0;

 private:
  struct QueuedMessage {
    NodeId sender;
    wire::Envelope message;
    TimePoint send_time;
  };

  struct Process {
    std::deque<QueuedMessage> messages;
    std::vector<std::function<void()>> due_timers;
    std::optional<TimePoint> busy_start;
    bool is_runnable = false;
    bool is_responsive = true;
  };

  void wake_process(const NodeId& node);
  void run_time_slice();
  Duration deliver_messages(const NodeId& node);

  TestAlliance& alliance_;
  Duration reply_cost_;
  std::optional<uint32_t> only_asn_;
  Duration send_cost_{};  // Not yet charged.
  std::map<NodeId, Process> processes_;
  std::deque<NodeId> run_queue_;
  bool is_running_ = false;
  bool is_delivering_ = false;
};

}  // namespace bifrost
