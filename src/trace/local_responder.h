// Produces the local member's signed answer to a request: admits the request, runs its handler and
// signs the result. Copies of a request that arrive on several paths share one execution.
#pragma once

#include <deque>
#include <map>

#include "common/event_loop.h"
#include "trace/admission_queue.h"
#include "trace/member_outcome.h"
#include "trace/neighbor_monitor.h"
#include "trace/replay_guard.h"
#include "trace/validation.h"

namespace bifrost {

class LocalResponder {
 public:
  using Callback = std::function<void(MemberOutcome outcome)>;

  LocalResponder(EventLoop& loop, const RosterHolder& roster, const Signer& signer,
                 const NeighborMonitor& neighbors, Asn local_asn, AdmissionLimits limits)
      : loop_(loop),
        roster_(roster),
        signer_(signer),
        neighbors_(neighbors),
        local_asn_(local_asn),
        admission_(limits) {}

  void set_handler(wire::Request::BodyCase type, RequestHandler handler) {
    handlers_[type] = std::move(handler);
  }

  // `on_done` runs exactly once, possibly during this call.
  void answer_request(const VerifiedRequest& request, Callback on_done);

 private:
  using ExecutionId = AdmissionQueue::JobId;

  struct Execution {
    VerifiedRequest request;
    TimePoint arrival_time;
    std::vector<Callback> callbacks;
    std::optional<wire::Signed> answer;
    Timer timer;
  };

  Execution* find_duplicate(const VerifiedRequest& request);
  void start_execution(ExecutionId id);
  void fail_execution(ExecutionId id, wire::FailureReason reason,
                      Duration retry_delay = kBusyRetryDelay);
  void complete_execution(ExecutionId id, wire::Answer answer);
  void erase_execution(ExecutionId id);
  void evict_answers();

  EventLoop& loop_;
  const RosterHolder& roster_;
  const Signer& signer_;
  const NeighborMonitor& neighbors_;
  Asn local_asn_;
  AdmissionQueue admission_;
  ExecutionCounter execution_counter_;
  std::map<wire::Request::BodyCase, RequestHandler> handlers_;
  ExecutionId next_id_ = 0;
  std::map<ExecutionId, Execution> executions_;
  std::map<std::string, ExecutionId> latest_ids_;  // By request hash.
  std::deque<ExecutionId> answered_ids_;           // Oldest first.
  size_t cached_byte_count_ = 0;
};

}  // namespace bifrost
