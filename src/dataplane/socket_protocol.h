// Both ends of the JSON-lines protocol between an enforcer and a router (docs/socket-protocol.md).
// Formatted lines end in a newline. Every TimePoint here is on the router's monotonic clock.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "lease/rule.h"

namespace bifrost {

// A command without verified sources is at most 16 KiB.
inline constexpr size_t kMaxSocketCommandBytes = 128 << 10;
inline constexpr size_t kMaxSocketReplyBytes = 16 << 20;

enum class SocketOperation { kList, kSet, kRemove };

struct SocketCommand {
  uint64_t sequence = 0;
  SocketOperation operation = SocketOperation::kList;
  Rule rule;  // kRemove uses only the match.
};

struct SocketReply {
  uint64_t sequence = 0;
  TimePoint now;
  std::string error;          // Empty on success.
  std::vector<Rule> rules;    // For kList. Formatting omits their verified sources.
  RuleFeatures features = 0;  // For kList.
};

// `now` is a lower bound on the router's current time.
std::string format_socket_command(const SocketCommand& command, TimePoint now);
// The rule's expiry is the earlier of the command's deadline and `now` plus its TTL. For a delayed
// command it may have passed already; the router then replies with an error.
Result<SocketCommand> parse_socket_command(std::string_view line, TimePoint now);

std::string format_socket_reply(const SocketReply& reply);
Result<SocketReply> parse_socket_reply(std::string_view line);

}  // namespace bifrost
