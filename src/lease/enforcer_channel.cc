#include "lease/enforcer_channel.h"

#include <spdlog/spdlog.h>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

constexpr Duration kCommandTimeout = 1500ms;
constexpr Duration kSendRetryInterval = 1s;
constexpr size_t kMaxPendingCommandCount = 32'768;
// Each grant may carry 24 KiB of verified sources, and a batch must fit one message.
constexpr size_t kMaxCommandBatchBytes = 1 << 20;

}  // namespace

tl::unexpected<Error> make_disconnection_error(const std::string& enforcer_name) {
  return make_error(ErrorCode::kUnavailable, "enforcer {} is not connected", enforcer_name);
}

EnforcerChannel::EnforcerChannel(EventLoop& loop, Transport& transport, NodeId node,
                                 uint64_t first_command_id, RequestCompleter complete_request)
    : loop_(loop),
      transport_(transport),
      node_(std::move(node)),
      complete_request_(std::move(complete_request)),
      next_command_id_(first_command_id) {}

void EnforcerChannel::send_command(wire::LeaseCommand command, CommandCallback on_done) {
  if (pending_commands_.size() >= kMaxPendingCommandCount) {
    return on_done(make_error(ErrorCode::kBusy, "enforcer {} has {} pending commands", node_.name,
                              kMaxPendingCommandCount));
  }
  const uint64_t command_id = next_command_id_++;
  command.set_command_id(command_id);
  if (unsent_request_.commands().empty()) schedule_send();
  unsent_command_bytes_ += command.ByteSizeLong();
  const bool awaits_storage = command.awaits_storage();
  *unsent_request_.add_commands() = std::move(command);
  Timer timeout = loop_.schedule(kCommandTimeout, [this, command_id, awaits_storage] {
    static FaultCounter timeouts("enforcer_command_timeouts_total",
                                 "Commands that an enforcer did not answer");
    timeouts.record(loop_, "{} did not answer a command", node_);
    has_command_timeout_ |= !awaits_storage;
    complete_command(command_id,
                     make_error(ErrorCode::kUnavailable, "enforcer {} did not answer", node_.name));
  });
  pending_commands_[command_id] = {std::move(on_done), std::move(timeout)};
  if (unsent_command_bytes_ >= kMaxCommandBatchBytes) send_request();
}

void EnforcerChannel::send_decision(const wire::Decision& decision) {
  if (unsent_request_.decisions().empty()) schedule_send();
  *unsent_request_.add_decisions() = decision;
}

void EnforcerChannel::send_hold_duration(Duration duration) {
  unsent_request_.set_revocation_hold_ms(to_milliseconds(duration));
  schedule_send();
}

void EnforcerChannel::send_all_decisions() {
  needs_all_decisions_ = true;
  schedule_send();
}

void EnforcerChannel::schedule_send(Duration delay) {
  send_timer_ = loop_.schedule(delay, [this] { send_request(); });
}

void EnforcerChannel::complete_command(uint64_t command_id, CommandResult result) {
  if (auto command = pending_commands_.extract(command_id)) {
    command.mapped().on_done(std::move(result));
  }
}

void EnforcerChannel::handle_disconnection() {
  unsent_request_.Clear();
  send_timer_.cancel();
  for (auto& [command_id, command] : std::exchange(pending_commands_, {})) {
    command.on_done(make_disconnection_error(node_.name));
  }
}

void EnforcerChannel::send_request() {
  wire::Envelope message;
  wire::EnforcerRequest& request = *message.mutable_enforcer_request();
  request.Swap(&unsent_request_);
  unsent_command_bytes_ = 0;
  if (!complete_request_(request, std::exchange(needs_all_decisions_, false)) ||
      transport_.send(node_, message)) {
    return;
  }
  spdlog::warn("the send queue to {} is full", node_);
  needs_all_decisions_ = !request.decisions().empty() || request.has_revocation_hold_ms();
  schedule_send(kSendRetryInterval);
  for (const wire::LeaseCommand& command : request.commands()) {
    complete_command(command.command_id(),
                     make_error(ErrorCode::kBusy, "enforcer {} is busy", node_.name));
  }
}

}  // namespace bifrost
