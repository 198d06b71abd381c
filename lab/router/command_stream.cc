#include "lab/router/command_stream.h"

#include <spdlog/spdlog.h>

namespace bifrost::lab {

CommandStream::CommandStream(EventLoop& loop, const NetworkSpec& network, RuleTable& rules,
                             std::unique_ptr<TcpStream> stream)
    : loop_(loop), network_(network), rules_(rules), stream_(std::move(stream)) {
  stream_->start({.on_data = std::bind_front(&CommandStream::receive_lines, this)});
}

size_t CommandStream::receive_lines(std::string_view input) {
  if (lines_.empty()) next_command_time_ = std::max(next_command_time_, loop_.now());
  size_t offset = 0;
  for (size_t end = 0; (end = input.find('\n', offset)) != input.npos; offset = end + 1) {
    lines_.emplace_back(input.substr(offset, end - offset));
  }
  const bool is_oversized = input.size() - offset > kMaxSocketCommandBytes;
  execute_commands();
  if (is_oversized) stream_.reset();
  return offset;
}

void CommandStream::execute_commands() {
  for (; stream_ && !lines_.empty(); lines_.pop_front()) {
    const TimePoint now = loop_.now();
    if (now < next_command_time_) {
      command_timer_ = loop_.schedule(next_command_time_ - now, [this] { execute_commands(); });
      return;
    }
    const auto command = parse_socket_command(lines_.front(), now);
    if (!command) {
      spdlog::error("router {}: {}", network_.asn, command.error().message);
      return stream_.reset();
    }
    stream_->write(format_socket_reply(rules_.execute_command(*command, now)));
    if (network_.rule_changes_per_s && command->operation != SocketOperation::kList) {
      next_command_time_ += from_seconds(1 / *network_.rule_changes_per_s);
    }
  }
}

}  // namespace bifrost::lab
