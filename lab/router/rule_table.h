// The router's end of the socket data plane protocol: token buckets that expire by themselves.
#pragma once

#include <functional>
#include <unordered_map>
#include <unordered_set>

#include "dataplane/socket_protocol.h"
#include "lab/scenario/scenario.h"
#include "packet/packet_builder.h"

namespace bifrost::lab {

class RuleTable {
 public:
  // Receives the fields of a "rule" history event.
  using EventHandler = std::function<void(const Json& fields)>;

  RuleTable(const NetworkSpec& network, EventHandler on_event)
      : asn_(network.asn),
        max_rules_(network.max_rules),
        features_(network.rule_features),
        on_event_(std::move(on_event)) {}

  SocketReply execute_command(const SocketCommand& command, TimePoint now);
  // Expires rules and adds the tokens that accrued since the previous call.
  void advance_time(TimePoint now, Duration batch_interval = 0s);
  // Returns false if a rule drops the packet.
  bool admit_packet(const std::string& link, Direction direction, const PacketSpec& spec);

 private:
  // Remembers each SYN for at least one generation.
  class SynHistory {
   public:
    // Returns true if the same SYN was recorded long enough before `now`.
    bool record_syn(const PacketSpec& syn, TimePoint now);

   private:
    std::array<std::unordered_map<uint64_t, TimePoint>, 2> generations_;  // The current one first.
    TimePoint generation_end_;
  };

  struct Entry {
    Rule rule;
    TimePoint refill_time;
    double token_count = 0;
    double bit_count = 0;  // Negative while the latest packet is being repaid.
    double retransmitted_token_count = 0;
    double verified_token_count = 0;
    std::set<Prefix> verified_sources;
    SynHistory syns;
    uint64_t dropped_count = 0;
  };

  // `is_retransmission` carries over from the earlier rules on the link.
  static bool take_token(Entry& entry, const PacketSpec& spec, uint32_t packet_size,
                         bool& is_retransmission);
  // Returns an error message, or "" on success.
  std::string set_rule(const Rule& rule, TimePoint now);
  void expire_rules(TimePoint now);
  void report_event(const char* action, const Rule& rule, Duration ttl = {}) const;

  Asn asn_;
  size_t max_rules_;
  RuleFeatures features_;
  EventHandler on_event_;
  std::map<RuleMatch, Entry> entries_;
  std::unordered_set<std::string> limited_links_;  // Those that have ever had a rule.
};

// Returns the filter of a "rule" history event.
Result<TrafficFilter> parse_rule_filter(const Json& event);

}  // namespace bifrost::lab
