// Hands API calls from the HTTP thread to the manager's loop. Calls run in short slices, so that
// heartbeats and renewals interleave with them, and bulk calls (uploaded captures) run one per loop
// iteration when no other call waits.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "common/register_store.h"

namespace bifrost {

struct QueuedCall {
  // Runs exactly once: on the loop with no error, or on any thread with the reason for a refusal.
  std::function<void(Result<> admission)> run;
  bool is_bulk = false;
  bool needs_history = false;     // Waits for the catch-up, and then for a quorum read.
  bool awaits_registers = false;  // Waits up to kReconnectionTimeout for their catch-up.
  std::stop_token cancellation;   // Makes the queue refuse the call unless it has started.
  // Of a change that must not replace those which other replicas have made since.
  std::optional<TimePoint> arrival_time;
  TimePoint queued_at;                             // Set by the queue.
  std::optional<TimePoint> reconnection_deadline;  // Likewise.
};

// Destroy it on the loop's thread, after the loop has stopped. The methods are thread-safe.
class CallQueue {
 public:
  static constexpr size_t kMaxCallCount = 4096;  // Of each kind.
  // New bulk calls are refused while the oldest one has waited this long.
  static constexpr Duration kMaxBulkDelay = 500ms;
  // An iteration of a busy loop takes tens of milliseconds, so with one call per iteration a burst
  // of alerts would delay other requests by seconds.
  static constexpr Duration kMaxSliceDuration = 25ms;
  static constexpr size_t kMaxSliceCallCount = 64;
  static constexpr Duration kMaxHistoryDelay = 10s;
  // A pause ends the connections, so a delayed change waits this long for a current history.
  static constexpr Duration kReconnectionTimeout = 3s;

  CallQueue(EventLoop& loop, const EventLog& log, RegisterStore& registers)
      : loop_(loop), log_(log), registers_(registers) {}

  // Fails with kBusy when push() would refuse, so that a request's body need not be read.
  Result<> check_capacity(bool is_bulk) const;
  void push(QueuedCall call);

 private:
  void run_slice();
  void run_or_defer_call(QueuedCall call);
  void start_call(QueuedCall call);
  void retry_deferred_calls();

  EventLoop& loop_;
  const EventLog& log_;
  RegisterStore& registers_;

  mutable std::mutex mutex_;
  std::deque<QueuedCall> control_calls_;
  std::deque<QueuedCall> bulk_calls_;

  // These wait for the history. Used only on the loop.
  std::deque<QueuedCall> deferred_calls_;
  Timer retry_timer_;
};

}  // namespace bifrost
