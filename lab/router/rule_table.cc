#include "lab/router/rule_table.h"

namespace bifrost::lab {

SocketReply RuleTable::execute_command(const SocketCommand& command, TimePoint now) {
  expire_rules(now);
  SocketReply reply{.sequence = command.sequence, .now = now};
  switch (command.operation) {
    case SocketOperation::kSet:
      reply.error = set_rule(command.rule, now);
      break;
    case SocketOperation::kRemove:
      if (const auto node = entries_.extract(command.rule.match)) {
        report_event("remove", node.mapped().rule);
      }
      break;
    case SocketOperation::kList:
      for (const auto& [match, entry] : entries_) {
        reply.rules.emplace_back(entry.rule).dropped_packet_count = entry.dropped_count;
      }
      break;
  }
  return reply;
}

void RuleTable::advance_time(TimePoint now, Duration batch_interval) {
  constexpr Duration kMinBurstDuration = 100ms;  // Absorbs the jitter of batched forwarding.
  const double burst_s = to_seconds(std::max(kMinBurstDuration, batch_interval));
  expire_rules(now);
  for (auto& [match, entry] : entries_) {
    const double pps = entry.rule.rate.pps;
    entry.token_count = std::min(entry.token_count, 1 + pps * burst_s) +
                        pps * to_seconds(now - std::exchange(entry.refill_time, now));
  }
}

bool RuleTable::admit_packet(const std::string& link, Direction direction, const PacketSpec& spec) {
  if (entries_.empty()) return true;
  std::optional<DigestInput> input;
  for (auto item = entries_.lower_bound({{link}, direction}); item != entries_.end(); ++item) {
    auto& [match, entry] = *item;
    if (match.link.value != link || match.direction != direction) break;
    if (!match.filter.destination.contains(spec.destination)) continue;
    if (!input) input = build_digest_input(spec);
    if (!match.filter.matches(*input)) continue;
    if (entry.token_count < 1) {
      ++entry.dropped_count;
      return false;
    }
    --entry.token_count;
  }
  return true;
}

std::string RuleTable::set_rule(const Rule& rule, TimePoint now) {
  if (rule.expiry <= now) return "the deadline has passed";
  const bool is_new = !entries_.contains(rule.match);
  if (is_new && entries_.size() >= max_rules_) return "rule table is full";
  entries_.try_emplace(rule.match, Entry{.refill_time = now}).first->second.rule = rule;
  report_event(is_new ? "install" : "renew", rule, rule.expiry - now);
  return "";
}

void RuleTable::expire_rules(TimePoint now) {
  std::erase_if(entries_, [&](const auto& item) {
    const Rule& rule = item.second.rule;
    if (rule.expiry <= now) report_event("expire", rule);
    return rule.expiry <= now;
  });
}

void RuleTable::report_event(const char* action, const Rule& rule, Duration ttl) const {
  const TrafficFilter& filter = rule.match.filter;
  Json fields = {{"action", action},
                 {"asn", asn_.value},
                 {"link", rule.match.link.value},
                 {"direction", to_string(rule.match.direction)},
                 {"destination", to_string(filter.destination)},
                 {"vector", to_string(filter.vector)},
                 {"rate_pps", rule.rate.pps},
                 {"ttl_s", to_seconds(ttl)}};
  if (filter.source_port) fields["source_port"] = *filter.source_port;
  if (filter.destination_port) fields["destination_port"] = *filter.destination_port;
  if (filter.upper_layer_length) fields["upper_layer_length"] = *filter.upper_layer_length;
  on_event_(fields);
}

}  // namespace bifrost::lab
