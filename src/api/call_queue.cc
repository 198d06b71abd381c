#include "api/call_queue.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kHistoryPollInterval = 10ms;

}  // namespace

Result<> CallQueue::check_capacity(bool is_bulk) const {
  const std::lock_guard lock(mutex_);
  const std::deque<QueuedCall>& calls = is_bulk ? bulk_calls_ : control_calls_;
  const bool is_late =
      is_bulk && !calls.empty() && loop_.now() - calls.front().queued_at > kMaxBulkDelay;
  if (!is_late && calls.size() < kMaxCallCount) return {};
  return make_error(ErrorCode::kBusy, "the manager is overloaded: {} requests are waiting",
                    calls.size());
}

void CallQueue::push(QueuedCall call) {
  if (const Result<> capacity = check_capacity(call.is_bulk); !capacity) return call.run(capacity);
  call.queued_at = loop_.now();
  const std::lock_guard lock(mutex_);
  if (control_calls_.empty() && bulk_calls_.empty()) loop_.post([this] { run_slice(); });
  std::deque<QueuedCall>& calls = call.is_bulk ? bulk_calls_ : control_calls_;
  calls.push_back(std::move(call));
}

void CallQueue::run_slice() {
  const TimePoint deadline = loop_.now() + kMaxSliceDuration;
  bool is_last_call = false;
  for (size_t call_count = 1; !is_last_call; ++call_count) {
    std::unique_lock lock(mutex_);
    std::deque<QueuedCall>& calls = control_calls_.empty() ? bulk_calls_ : control_calls_;
    QueuedCall call = std::move(calls.front());
    calls.pop_front();
    is_last_call =
        control_calls_.empty() || call_count == kMaxSliceCallCount || loop_.now() >= deadline;
    if (is_last_call && (!control_calls_.empty() || !bulk_calls_.empty()))
      loop_.post([this] { run_slice(); });
    lock.unlock();
    run_or_defer_call(std::move(call));
  }
}

void CallQueue::run_or_defer_call(QueuedCall call) {
  if (call.cancellation.stop_requested()) {
    return call.run(
        make_error(ErrorCode::kBusy, "the client closed its connection while the request waited"));
  }
  const TimePoint now = loop_.now();
  const bool awaits_registers = call.awaits_registers && !registers_.is_caught_up() &&
                                now - call.queued_at < kReconnectionTimeout;
  if (!awaits_registers && log_.get_state() == HistoryState::kCurrent)
    return start_call(std::move(call));
  if (!call.reconnection_deadline) {
    const bool is_delayed = now - call.arrival_time.value_or(now) > kMaxClockSkew;
    call.reconnection_deadline = is_delayed ? now + kReconnectionTimeout : now;
  }
  const bool has_timed_out = now >= *call.reconnection_deadline;
  if (!awaits_registers && has_timed_out &&
      (!call.needs_history || log_.get_state() != HistoryState::kCatchingUp))
    return start_call(std::move(call));
  if (deferred_calls_.size() >= kMaxCallCount ||
      (has_timed_out && now - call.queued_at > kMaxHistoryDelay)) {
    return call.run(make_error(ErrorCode::kBusy, "this replica is catching up with the others"));
  }
  if (deferred_calls_.empty()) {
    retry_timer_ = loop_.schedule(kHistoryPollInterval, [this] { retry_deferred_calls(); });
  }
  deferred_calls_.push_back(std::move(call));
}

void CallQueue::start_call(QueuedCall call) {
  if (!call.needs_history) return call.run({});
  registers_.refresh([run = std::move(call.run)](bool /*has_quorum*/) { run({}); });
}

void CallQueue::retry_deferred_calls() {
  for (QueuedCall& call : std::exchange(deferred_calls_, {})) run_or_defer_call(std::move(call));
}

}  // namespace bifrost
