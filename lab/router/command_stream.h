// An enforcer's connection to a lab router. Executes its commands in order, at the router's rate.
#pragma once

#include <deque>

#include "lab/router/rule_table.h"
#include "rpc/tcp.h"

namespace bifrost::lab {

class CommandStream {
 public:
  CommandStream(EventLoop& loop, const NetworkSpec& network, RuleTable& rules,
                std::unique_ptr<TcpStream> stream);

 private:
  size_t receive_lines(std::string_view input);
  void execute_commands();

  EventLoop& loop_;
  const NetworkSpec& network_;
  RuleTable& rules_;
  std::unique_ptr<TcpStream> stream_;  // Null after a protocol error.
  std::deque<std::string> lines_;
  TimePoint next_command_time_ = TimePoint::min();
  Timer command_timer_;
};

}  // namespace bifrost::lab
