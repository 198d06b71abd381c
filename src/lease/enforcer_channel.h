// A manager's requests to one enforcer. It batches the commands and decisions of one loop
// iteration, and matches each command with its result.
#pragma once

#include <functional>
#include <map>

#include "common/event_loop.h"
#include "common/transport.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

tl::unexpected<Error> make_disconnection_error(const std::string& enforcer_name);

class EnforcerChannel {
 public:
  using CommandResult = Result<wire::EnforcerResponse::CommandResult>;
  using CommandCallback = std::function<void(CommandResult result)>;
  // Adds the fields that describe the sender. Returns false if `request` need not be sent.
  using RequestCompleter =
      std::function<bool(wire::EnforcerRequest& request, bool needs_all_decisions)>;

  EnforcerChannel(EventLoop& loop, Transport& transport, NodeId node, uint64_t first_command_id,
                  RequestCompleter complete_request);

  // `on_done` runs once: with the result, at a timeout or at a disconnection.
  void send_command(wire::LeaseCommand command, CommandCallback on_done);
  void send_decision(const wire::Decision& decision);
  void send_hold_duration(Duration duration);
  void send_all_decisions();
  void schedule_send(Duration delay = 0s);

  void complete_command(uint64_t command_id, CommandResult result);
  void handle_status() { has_command_timeout_ = false; }
  void handle_disconnection();
  // Since the enforcer's latest status.
  bool has_command_timeout() const { return has_command_timeout_; }

 private:
  struct PendingCommand {
    CommandCallback on_done;
    Timer timeout;
  };

  void send_request();

  EventLoop& loop_;
  Transport& transport_;
  NodeId node_;
  RequestCompleter complete_request_;
  uint64_t next_command_id_;
  std::map<uint64_t, PendingCommand> pending_commands_;
  wire::EnforcerRequest unsent_request_;
  size_t unsent_command_bytes_ = 0;
  bool needs_all_decisions_ = false;
  bool has_command_timeout_ = false;
  Timer send_timer_;
};

}  // namespace bifrost
