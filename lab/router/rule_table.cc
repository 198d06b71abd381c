#include "lab/router/rule_table.h"

#include <ranges>

#include "lab/router/packet.h"
#include "lab/scenario/json_reader.h"

namespace bifrost::lab {
namespace {

bool has_signature(const TrafficFilter& filter) {
  return filter.source_port || filter.destination_port || filter.upper_layer_length ||
         !filter.pattern.is_empty();
}

Json describe_pattern(const HeaderPattern& pattern) {
  Json fields = Json::object();
  for (const Prefix& prefix : pattern.sources) fields["sources"].push_back(to_string(prefix));
  for (const Prefix& prefix : pattern.excluded_sources) {
    fields["excluded_sources"].push_back(to_string(prefix));
  }
  if (pattern.protocol) fields["protocol"] = *pattern.protocol;
  if (const auto& range = pattern.upper_layer_lengths) {
    fields["upper_layer_lengths"] = {range->min, range->max};
  }
  if (pattern.tcp_flags) fields["tcp_flags"] = *pattern.tcp_flags;
  if (pattern.tcp_window) fields["tcp_window"] = *pattern.tcp_window;
  if (pattern.ttls) fields["ttls"] = {pattern.ttls->min, pattern.ttls->max};
  for (const auto [min, max] : pattern.source_ports) fields["source_ports"].push_back({min, max});
  for (const auto [min, max] : pattern.destination_ports) {
    fields["destination_ports"].push_back({min, max});
  }
  if (!pattern.excluded_protocols.empty())
    fields["excluded_protocols"] = pattern.excluded_protocols;
  if (pattern.is_fragment) fields["is_fragment"] = *pattern.is_fragment;
  return fields;
}

void read_bounds(JsonReader& reader, FieldRange& range) {
  const Json& bounds = reader.get_value();
  if (!bounds.is_array() || bounds.size() != 2 || !bounds[0].is_number() ||
      !bounds[1].is_number()) {
    return reader.fail("expected a minimum and a maximum");
  }
  range = {bounds[0].get<uint16_t>(), bounds[1].get<uint16_t>()};
}

void read_range(JsonReader& reader, const char* key, std::optional<FieldRange>& range) {
  reader.read_member(key, [&](JsonReader& member) { read_bounds(member, range.emplace()); });
}

void read_ports(JsonReader& reader, const char* key, FieldSet& ports) {
  reader.read_array(key, [&](JsonReader& element) { read_bounds(element, ports.emplace_back()); });
}

}  // namespace

bool RuleTable::SynHistory::record_syn(const PacketSpec& syn, TimePoint now) {
  constexpr Duration kMinRetransmissionDelay = 500ms;
  constexpr Duration kGenerationDuration = 2500ms;
  if (now >= generation_end_) {
    generations_[1] = std::exchange(generations_[0], {});
    if (now >= generation_end_ + kGenerationDuration) generations_[1].clear();
    generation_end_ = now + kGenerationDuration;
  }
  const uint64_t key = hash_connection(syn);
  TimePoint first_time = generations_[0].try_emplace(key, now).first->second;
  if (const auto entry = generations_[1].find(key); entry != generations_[1].end()) {
    first_time = entry->second;
  }
  return now - first_time >= kMinRetransmissionDelay;
}

bool RuleTable::take_token(Entry& entry, const PacketSpec& spec, uint32_t packet_size,
                           bool& is_retransmission) {
  const auto take = [](double& token_count) {
    const bool has_token = token_count >= 1;
    token_count -= has_token;
    return has_token;
  };
  if (const std::optional<ClientClasses>& classes = entry.rule.classes) {
    if (classes->retransmitted_rate.pps > 0) {
      is_retransmission |= entry.syns.record_syn(spec, entry.refill_time);
      if (is_retransmission && take(entry.retransmitted_token_count)) return true;
    }
    if (classes->verified_rate.pps > 0 &&
        entry.verified_sources.contains(get_source_network(spec.source)) &&
        take(entry.verified_token_count)) {
      return true;
    }
  }
  if (!take(entry.token_count)) return false;
  if (!entry.rule.bit_rate) return true;
  if (entry.bit_count < 0) return false;
  entry.bit_count -= kBitsPerByte * packet_size;
  return true;
}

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
      reply.features = features_;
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
    const double elapsed_s = to_seconds(now - std::exchange(entry.refill_time, now));
    const auto refill = [&](double& token_count, PacketRate rate) {
      token_count = std::min(token_count, 1 + rate.pps * burst_s) + rate.pps * elapsed_s;
    };
    refill(entry.token_count, entry.rule.rate);
    if (const auto rate = entry.rule.bit_rate) {
      entry.bit_count = std::min(entry.bit_count, rate->bps * burst_s) + rate->bps * elapsed_s;
    }
    if (!entry.rule.classes) continue;
    refill(entry.retransmitted_token_count, entry.rule.classes->retransmitted_rate);
    refill(entry.verified_token_count, entry.rule.classes->verified_rate);
  }
}

bool RuleTable::admit_packet(const std::string& link, Direction direction, const PacketSpec& spec) {
  if (!limited_links_.contains(link)) return true;
  std::optional<DigestInput> input;
  bool is_retransmission = false;
  const auto first = entries_.lower_bound({{link}, direction});
  // Signatures come first, so that the packets which they drop take no token from a plain rule.
  for (const bool selects_signatures : {true, false}) {
    for (auto& [match, entry] : std::ranges::subrange(first, entries_.end())) {
      if (match.link.value != link || match.direction != direction) break;
      if (!match.filter.destination.contains(spec.destination) ||
          has_signature(match.filter) != selects_signatures)
        continue;
      if (const std::vector<MacAddress>& macs = entry.rule.source_macs;
          !macs.empty() && !std::ranges::binary_search(macs, spec.source_mac))
        continue;
      if (!input) input = build_digest_input(spec);
      if (!match.filter.matches_with_ttl(*input, spec.ttl) ||
          take_token(entry, spec, input->get_packet_size(), is_retransmission))
        continue;
      ++entry.dropped_count;
      if (!match.is_count_only) return false;
    }
  }
  return true;
}

std::string RuleTable::set_rule(const Rule& rule, TimePoint now) {
  if (rule.expiry <= now) return "the deadline has passed";
  if (!check_features(get_required_features(rule), features_)) {
    return "the rule needs a feature that this router lacks";
  }
  const bool is_new = !entries_.contains(rule.match);
  if (is_new && entries_.size() >= max_rules_) return "rule table is full";
  Entry& entry = entries_.try_emplace(rule.match, Entry{.refill_time = now}).first->second;
  entry.rule = rule;
  limited_links_.insert(rule.match.link.value);
  if (const auto& classes = rule.classes) {
    entry.verified_sources = {classes->verified_sources.begin(), classes->verified_sources.end()};
  }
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
  if (rule.match.is_count_only) return;  // The history lists the rules that can drop.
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
  if (!filter.pattern.is_empty()) fields["pattern"] = describe_pattern(filter.pattern);
  if (rule.bit_rate) fields["rate_bps"] = rule.bit_rate->bps;
  if (rule.classes) {
    fields["classes"] = {{"retransmitted_rate_pps", rule.classes->retransmitted_rate.pps},
                         {"verified_rate_pps", rule.classes->verified_rate.pps},
                         {"verified_source_count", rule.classes->verified_sources.size()}};
  }
  on_event_(fields);
}

Result<TrafficFilter> parse_rule_filter(const Json& event) {
  TrafficFilter filter;
  JsonReader reader(event);
  reader.require({"destination", "vector"});
  reader.read_text("destination", filter.destination, parse_prefix);
  reader.read_text("vector", filter.vector, parse_vector);
  reader.read_number("source_port", filter.source_port, 0, UINT16_MAX);
  reader.read_number("destination_port", filter.destination_port, 0, UINT16_MAX);
  reader.read_number("upper_layer_length", filter.upper_layer_length, 0, UINT16_MAX);
  reader.read_member("pattern", [&pattern = filter.pattern](JsonReader& member) {
    member.read_prefixes("sources", pattern.sources);
    member.read_prefixes("excluded_sources", pattern.excluded_sources);
    member.read_number("protocol", pattern.protocol, 0, UINT8_MAX);
    read_range(member, "upper_layer_lengths", pattern.upper_layer_lengths);
    member.read_number("tcp_flags", pattern.tcp_flags, 0, UINT8_MAX);
    member.read_number("tcp_window", pattern.tcp_window, 0, UINT16_MAX);
    read_range(member, "ttls", pattern.ttls);
    read_ports(member, "source_ports", pattern.source_ports);
    read_ports(member, "destination_ports", pattern.destination_ports);
    member.read_array("excluded_protocols", [&](JsonReader& element) {
      if (!element.get_value().is_number()) return element.fail("expected a number");
      pattern.excluded_protocols.push_back(element.get_value().get<uint8_t>());
    });
    member.read_member("is_fragment", [&](JsonReader& flag) {
      pattern.is_fragment = flag.get_value().is_boolean() && flag.get_value().get<bool>();
    });
  });
  if (reader.has_error()) BIFROST_TRY(reader.get_result());  // The event has further fields.
  return filter;
}

}  // namespace bifrost::lab
