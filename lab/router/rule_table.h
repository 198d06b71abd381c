// The router's end of the socket data plane protocol: token buckets that expire by themselves.
#pragma once

#include <functional>

#include "dataplane/socket_protocol.h"
#include "lab/scenario/scenario.h"
#include "packet/packet_builder.h"

namespace bifrost::lab {

class RuleTable {
 public:
  // Receives the fields of a "rule" history event.
  using EventHandler = std::function<void(const Json& fields)>;

  RuleTable(Asn asn, size_t max_rules, EventHandler on_event)
      : asn_(asn), max_rules_(max_rules), on_event_(std::move(on_event)) {}

  SocketReply execute_command(const SocketCommand& command, TimePoint now);
  // Expires rules and adds the tokens that accrued since the previous call.
  void advance_time(TimePoint now, Duration batch_interval = 0s);
  // Returns false if a rule drops the packet.
  bool admit_packet(const std::string& link, Direction direction, const PacketSpec& spec);

 private:
  struct Entry {
    Rule rule;
    TimePoint refill_time;
    double token_count = 0;
    uint64_t dropped_count = 0;
  };

  // Returns an error message, or "" on success.
  std::string set_rule(const Rule& rule, TimePoint now);
  void expire_rules(TimePoint now);
  void report_event(const char* action, const Rule& rule, Duration ttl = {}) const;

  Asn asn_;
  size_t max_rules_;
  EventHandler on_event_;
  std::map<RuleMatch, Entry> entries_;
};

}  // namespace bifrost::lab
