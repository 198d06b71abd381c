#include "tests/unit/trace/shared_cpu.h"

namespace bifrost {

SharedCpu::SharedCpu(TestAlliance& alliance, Duration reply_cost, std::optional<uint32_t> only_asn)
    : alliance_(alliance), reply_cost_(reply_cost), only_asn_(only_asn) {
  const auto is_exempt = [only_asn](const NodeId& node) {
    return only_asn && node.asn.value != only_asn;
  };
  alliance.get_busy_duration = [this](const NodeId& node) {
    const TimePoint now = alliance_.loop.now();
    return now - processes_[node].busy_start.value_or(now);
  };
  if (only_asn) {
    alliance.get_used_time = [this, is_exempt](const NodeId& node) {
      // Messages leave at the slice's start, and must not arrive before their sender's time.
      return is_exempt(node) ? 0s : std::min<Duration>(send_cost_, TestAlliance::kRoundTrip / 2);
    };
  }
  alliance.interceptor = [this, is_exempt, only_asn](const NodeId& sender, const NodeId& receiver,
                                                     wire::Envelope& message) {
    if (sender.asn.value == only_asn && message.has_delegation()) send_cost_ += reply_cost_;
    if (is_delivering_ || is_exempt(receiver)) return true;
    ++(message.has_delegation() ? delegation_count : reply_count);
    processes_[receiver].messages.push_back({sender, std::move(message), alliance_.loop.now()});
    wake_process(receiver);
    return false;
  };
  alliance.timer_interceptor = [this, is_exempt](const NodeId& node,
                                                 std::function<void()> callback) {
    if (is_exempt(node)) return callback();
    processes_[node].due_timers.push_back(std::move(callback));
    wake_process(node);
  };
}

void SharedCpu::wake_process(const NodeId& node) {
  if (!std::exchange(processes_[node].is_runnable, true)) run_queue_.push_back(node);
  if (!std::exchange(is_running_, true)) alliance_.loop.post([this] { run_time_slice(); });
}

void SharedCpu::run_time_slice() {
  constexpr Duration kHeartbeatTimeout = 1200ms;
  is_running_ = !run_queue_.empty();
  if (!is_running_) return;
  const NodeId node = run_queue_.front();
  run_queue_.pop_front();
  Process& process = processes_.at(node);
  process.is_runnable = false;
  const Duration cost = deliver_messages(node);
  const bool is_responsive =
      process.messages.empty() ||
      alliance_.loop.now() - process.messages.front().send_time < kHeartbeatTimeout;
  if (std::exchange(process.is_responsive, is_responsive) != is_responsive) {
    alliance_.set_responsive(node, is_responsive);
  }
  const bool had_timers = only_asn_ && !process.due_timers.empty();
  for (const auto& callback : std::exchange(process.due_timers, {})) callback();
  if (process.messages.empty() && !had_timers) {
    process.busy_start.reset();
  } else {
    if (!process.busy_start) process.busy_start = alliance_.loop.now();
    wake_process(node);
  }
  alliance_.loop.post_after(cost + std::exchange(send_cost_, {}), [this] { run_time_slice(); });
}

// Returns their CPU time.
Duration SharedCpu::deliver_messages(const NodeId& node) {
  constexpr int kMessagesPerTimeSlice = 16;
  auto& messages = processes_.at(node).messages;
  Duration cost{};
  is_delivering_ = true;
  for (int count = 0; count < kMessagesPerTimeSlice && !messages.empty(); ++count) {
    const QueuedMessage& queued = messages.front();
    cost += reply_cost_ * (queued.message.has_delegation() ? 4 : 1);
    alliance_.network.get_transport(queued.sender).send(node, queued.message);
    const bool causes_sends = only_asn_ && queued.message.has_delegation();
    messages.pop_front();
    if (causes_sends) break;  // The next message must wait for them.
  }
  is_delivering_ = false;
  return cost;
}

}  // namespace bifrost
