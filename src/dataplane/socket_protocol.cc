#include "dataplane/socket_protocol.h"

#include <algorithm>
#include <array>
#include <limits>
#include <nlohmann/json.hpp>

#include "common/protocol_limits.h"
#include "common/text.h"

namespace bifrost {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;

// Indexed by SocketOperation.
constexpr std::array<std::string_view, 3> kOperationNames = {"list", "set", "remove"};
// About 126 years, so that sums of two instants fit a Duration.
constexpr uint64_t kMaxTimeMs = 4'000'000'000'000;
constexpr uint64_t kMaxTtlMs = to_milliseconds(kMaxRuleLifetime);

uint64_t to_unsigned_ms(Duration duration) {
  return std::max<int64_t>(0, to_milliseconds(duration));
}

std::string format_line(const json& object) {
  return object.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

Result<json> parse_line(std::string_view line, size_t max_size) {
  if (line.size() > max_size) {
    return make_error(ErrorCode::kTooLarge, "line exceeds {} bytes", max_size);
  }
  json object = json::parse(line, nullptr, false);
  if (!object.is_object()) return make_input_error("{} is not a JSON object", quote_text(line));
  return object;
}

Result<uint64_t> read_unsigned(const json& object, const char* key, uint64_t max_value) {
  const auto field = object.find(key);
  if (field == object.end() || !field->is_number_unsigned() || field->get<uint64_t>() > max_value) {
    return make_input_error("{} must be an integer from 0 to {}", key, max_value);
  }
  return field->get<uint64_t>();
}

// Returns null if the field is absent or null.
const json* find_field(const json& object, const char* key) {
  const auto field = object.find(key);
  return field == object.end() || field->is_null() ? nullptr : &*field;
}

template <typename Integer>
Result<> read_optional(const json& object, const char* key, std::optional<Integer>& value) {
  if (find_field(object, key) == nullptr) return {};
  BIFROST_ASSIGN(value, read_unsigned(object, key, std::numeric_limits<Integer>::max()));
  return {};
}

Result<PacketRate> read_rate(const json& object, const char* key) {
  const json* field = find_field(object, key);
  const PacketRate rate{field != nullptr && field->is_number() ? field->get<double>() : -1};
  if (rate >= kMinRuleRate && rate <= kMaxRuleRate) return rate;
  return make_input_error("{} must be a number from {} to {}", key, kMinRuleRate.pps,
                          kMaxRuleRate.pps);
}

Result<std::optional<BitRate>> read_bit_rate(const json& object) {
  const json* field = find_field(object, "rate_bps");
  if (field == nullptr) return std::nullopt;
  const BitRate rate{field->is_number() ? field->get<double>() : -1};
  if (rate >= kMinRuleBitRate && rate <= kMaxRuleBitRate) return rate;
  return make_input_error("rate_bps must be a number from {} to {}", kMinRuleBitRate.bps,
                          kMaxRuleBitRate.bps);
}

Result<std::optional<bool>> read_boolean(const json& object, const char* key) {
  const json* field = find_field(object, key);
  if (field == nullptr) return std::nullopt;
  if (field->is_boolean()) return field->get<bool>();
  return make_input_error("{} must be true or false", key);
}

// Returns an empty list if the field is absent.
Result<json> read_list(const json& object, const char* key, size_t max_count) {
  const json* field = find_field(object, key);
  if (field == nullptr) return json::array();
  if (field->is_array() && field->size() <= max_count) return *field;
  return make_input_error("{} must be a list of at most {} elements", key, max_count);
}

Result<FieldRange> read_bounds(const json& object) {
  FieldRange range;
  BIFROST_ASSIGN(range.min, read_unsigned(object, "min", UINT16_MAX));
  BIFROST_ASSIGN(range.max, read_unsigned(object, "max", UINT16_MAX));
  return range;
}

Result<std::optional<FieldRange>> read_range(const json& object, const char* key) {
  const json* field = find_field(object, key);
  if (field == nullptr) return std::nullopt;
  return read_bounds(*field);
}

Result<FieldSet> read_ports(const json& object, const char* key) {
  BIFROST_ASSIGN(const json list, read_list(object, key, HeaderPattern::kMaxPortRangeCount));
  FieldSet ports;
  for (const json& element : list) {
    BIFROST_ASSIGN(ports.emplace_back(), read_bounds(element));
  }
  return ports;
}

void write_ports(json& object, const char* key, const FieldSet& ports) {
  for (const auto [min, max] : ports) object[key].push_back({{"min", min}, {"max", max}});
}

Result<std::vector<uint8_t>> read_protocols(const json& object, const char* key) {
  BIFROST_ASSIGN(const json list, read_list(object, key, HeaderPattern::kMaxExcludedProtocolCount));
  std::vector<uint8_t> protocols;
  for (const json& element : list) {
    if (!element.is_number_unsigned() || element.get<uint64_t>() > UINT8_MAX) {
      return make_input_error("{} must hold integers from 0 to {}", key, UINT8_MAX);
    }
    protocols.push_back(element.get<uint8_t>());
  }
  return protocols;
}

void write_range(json& object, const char* key, const std::optional<FieldRange>& range) {
  if (range) object[key] = {{"min", range->min}, {"max", range->max}};
}

Result<std::vector<Prefix>> read_prefixes(const json& object, const char* key, size_t max_count) {
  std::vector<Prefix> prefixes;
  const json* field = find_field(object, key);
  if (field == nullptr) return prefixes;
  if (!field->is_array() || field->size() > max_count ||
      !std::ranges::all_of(*field, &json::is_string)) {
    return make_input_error("{} must be a list of at most {} prefixes", key, max_count);
  }
  for (const json& element : *field) {
    BIFROST_ASSIGN(prefixes.emplace_back(), parse_prefix(element.get<std::string>()));
  }
  return prefixes;
}

void write_prefixes(json& object, const char* key, const std::vector<Prefix>& prefixes) {
  for (const Prefix& prefix : prefixes) object[key].push_back(to_string(prefix));
}

Result<std::string> read_string(const json& object, const char* key) {
  const auto field = object.find(key);
  if (field == object.end() || !field->is_string()) {
    return make_input_error("{} must be a string", key);
  }
  return field->get<std::string>();
}

void write_pattern(json& match, const HeaderPattern& pattern) {
  write_prefixes(match, "sources", pattern.sources);
  write_prefixes(match, "excluded_sources", pattern.excluded_sources);
  if (pattern.protocol) match["protocol"] = *pattern.protocol;
  write_range(match, "length_range", pattern.upper_layer_lengths);
  if (pattern.tcp_flags) match["tcp_flags"] = *pattern.tcp_flags;
  if (pattern.tcp_window) match["tcp_window"] = *pattern.tcp_window;
  write_range(match, "ttl_range", pattern.ttls);
  write_ports(match, "source_port_ranges", pattern.source_ports);
  write_ports(match, "destination_port_ranges", pattern.destination_ports);
  if (!pattern.excluded_protocols.empty()) match["excluded_protocols"] = pattern.excluded_protocols;
  if (pattern.is_fragment) match["is_fragment"] = *pattern.is_fragment;
}

Result<HeaderPattern> read_pattern(const json& match) {
  constexpr size_t kMaxCount = HeaderPattern::kMaxSourceCount;
  HeaderPattern pattern;
  BIFROST_ASSIGN(pattern.sources,
                 read_prefixes(match, "sources", kMaxCount).map(normalize_prefixes));
  BIFROST_ASSIGN(pattern.excluded_sources,
                 read_prefixes(match, "excluded_sources", kMaxCount).map(normalize_prefixes));
  BIFROST_TRY(read_optional(match, "protocol", pattern.protocol));
  BIFROST_ASSIGN(pattern.upper_layer_lengths, read_range(match, "length_range"));
  BIFROST_TRY(read_optional(match, "tcp_flags", pattern.tcp_flags));
  BIFROST_TRY(read_optional(match, "tcp_window", pattern.tcp_window));
  BIFROST_ASSIGN(pattern.ttls, read_range(match, "ttl_range"));
  BIFROST_ASSIGN(pattern.source_ports, read_ports(match, "source_port_ranges"));
  BIFROST_ASSIGN(pattern.destination_ports, read_ports(match, "destination_port_ranges"));
  BIFROST_ASSIGN(pattern.excluded_protocols, read_protocols(match, "excluded_protocols"));
  BIFROST_ASSIGN(pattern.is_fragment, read_boolean(match, "is_fragment"));
  return pattern;
}

Result<std::optional<ClientClasses>> read_classes(const json& rule) {
  ClientClasses classes;
  if (const json* verified = find_field(rule, "verified_class")) {
    BIFROST_ASSIGN(classes.verified_rate, read_rate(*verified, "rate_pps"));
    BIFROST_ASSIGN(classes.verified_sources,
                   read_prefixes(*verified, "sources", kMaxVerifiedSourceCount));
  }
  if (const json* retransmitted = find_field(rule, "retransmitted_class")) {
    BIFROST_ASSIGN(classes.retransmitted_rate, read_rate(*retransmitted, "rate_pps"));
  }
  return classes == ClientClasses{} ? std::nullopt : std::optional(std::move(classes));
}

// Ignores unknown names, which a later version may define.
Result<RuleFeatures> read_features(const json& reply) {
  const json* names = find_field(reply, "features");
  if (names == nullptr) return 0;
  if (!names->is_array()) return make_input_error("features must be a list");
  RuleFeatures features = 0;
  for (size_t bit = 0; bit < kRuleFeatureNames.size(); ++bit) {
    if (std::ranges::count(*names, json(kRuleFeatureNames[bit])) > 0) features |= 1U << bit;
  }
  return features;
}

json format_match(const RuleMatch& match) {
  const TrafficFilter& filter = match.filter;
  json object = {{"link", match.link.value},
                 {"direction", to_string(match.direction)},
                 {"destination", to_string(filter.destination)},
                 {"vector", to_string(filter.vector)}};
  if (filter.source_port) object["source_port"] = *filter.source_port;
  if (filter.destination_port) object["destination_port"] = *filter.destination_port;
  if (filter.upper_layer_length) object["upper_layer_length"] = *filter.upper_layer_length;
  write_pattern(object, filter.pattern);
  if (match.is_count_only) object["count_only"] = true;
  return object;
}

Result<RuleMatch> read_match(const json& parent) {
  const auto field = parent.find("match");
  if (field == parent.end()) return make_input_error("match is missing");
  const json& object = *field;
  RuleMatch match;
  TrafficFilter& filter = match.filter;
  BIFROST_ASSIGN(match.link.value, read_string(object, "link"));
  BIFROST_TRY(validate_name(match.link.value));
  BIFROST_ASSIGN(match.direction, read_string(object, "direction").and_then(parse_direction));
  BIFROST_ASSIGN(filter.destination, read_string(object, "destination").and_then(parse_prefix));
  BIFROST_ASSIGN(filter.vector, read_string(object, "vector").and_then(parse_vector));
  BIFROST_TRY(read_optional(object, "source_port", filter.source_port));
  BIFROST_TRY(read_optional(object, "destination_port", filter.destination_port));
  BIFROST_TRY(read_optional(object, "upper_layer_length", filter.upper_layer_length));
  BIFROST_ASSIGN(filter.pattern, read_pattern(object));
  BIFROST_TRY(validate_filter(filter));
  BIFROST_ASSIGN(const auto is_count_only, read_boolean(object, "count_only"));
  match.is_count_only = is_count_only.value_or(false);
  return match;
}

Result<std::vector<std::string>> read_annotations(const json& object) {
  std::vector<std::string> annotations;
  const auto field = object.find("annotations");
  if (field == object.end()) return annotations;
  if (!field->is_array() || field->size() > kMaxLeasesPerMatch) {
    return make_input_error("annotations must be a list of at most {} strings", kMaxLeasesPerMatch);
  }
  for (const json& element : *field) {
    const auto* text = element.get_ptr<const std::string*>();
    if (text == nullptr || text->size() > kMaxAnnotationLength) {
      return make_input_error("an annotation must be a string of at most {} bytes",
                              kMaxAnnotationLength);
    }
    annotations.push_back(*text);
  }
  return annotations;
}

Result<std::vector<MacAddress>> read_source_macs(const json& rule) {
  BIFROST_ASSIGN(const json list, read_list(rule, "source_macs", kMaxSourceMacCount));
  if (!std::ranges::all_of(list, &json::is_string)) {
    return make_input_error("source_macs must be a list of MAC addresses");
  }
  return parse_source_macs(list.get<std::vector<std::string>>());
}

json format_rule(const Rule& rule, TimePoint now) {
  json object = {{"match", format_match(rule.match)},
                 {"rate_pps", rule.rate.pps},
                 {"ttl_ms", to_unsigned_ms(rule.expiry - now)},
                 {"annotations", rule.annotations}};
  if (rule.bit_rate) object["rate_bps"] = rule.bit_rate->bps;
  if (!rule.source_macs.empty()) object["source_macs"] = format_source_macs(rule);
  if (rule.classes && rule.classes->verified_rate.pps > 0) {
    object["verified_class"] = {{"rate_pps", rule.classes->verified_rate.pps}};
  }
  if (rule.classes && rule.classes->retransmitted_rate.pps > 0) {
    object["retransmitted_class"] = {{"rate_pps", rule.classes->retransmitted_rate.pps}};
  }
  return object;
}

Result<Rule> read_rule(const json& object, TimePoint now) {
  Rule rule;
  BIFROST_ASSIGN(rule.match, read_match(object));
  BIFROST_ASSIGN(rule.rate, read_rate(object, "rate_pps"));
  BIFROST_ASSIGN(rule.bit_rate, read_bit_rate(object));
  BIFROST_ASSIGN(rule.classes, read_classes(object));
  BIFROST_ASSIGN(rule.source_macs, read_source_macs(object));
  BIFROST_ASSIGN(const uint64_t ttl_ms, read_unsigned(object, "ttl_ms", kMaxTtlMs));
  rule.expiry = now + milliseconds(ttl_ms);
  BIFROST_ASSIGN(rule.annotations, read_annotations(object));
  return rule;
}

}  // namespace

std::string format_socket_command(const SocketCommand& command, TimePoint now) {
  json object;
  if (command.operation == SocketOperation::kSet) {
    object = format_rule(command.rule, now);
    if (command.rule.classes && object.contains("verified_class")) {
      json& verified = object["verified_class"];
      verified["sources"] = json::array();
      write_prefixes(verified, "sources", command.rule.classes->verified_sources);
    }
    object["deadline_ms"] = to_unsigned_ms(command.rule.expiry.time_since_epoch());
  } else if (command.operation == SocketOperation::kRemove) {
    object["match"] = format_match(command.rule.match);
  }
  object["sequence"] = command.sequence;
  object["command"] = kOperationNames[static_cast<size_t>(command.operation)];
  return format_line(object);
}

Result<SocketCommand> parse_socket_command(std::string_view line, TimePoint now) {
  BIFROST_ASSIGN(const json object, parse_line(line, kMaxSocketCommandBytes));
  SocketCommand command;
  BIFROST_ASSIGN(command.sequence, read_unsigned(object, "sequence", UINT64_MAX));
  BIFROST_ASSIGN(const std::string name, read_string(object, "command"));
  const auto* position = std::ranges::find(kOperationNames, name);
  if (position == kOperationNames.end()) {
    return make_input_error("unknown command {}", quote_text(name));
  }
  command.operation = static_cast<SocketOperation>(position - kOperationNames.begin());
  if (command.operation == SocketOperation::kSet) {
    BIFROST_ASSIGN(command.rule, read_rule(object, now));
    BIFROST_ASSIGN(const uint64_t deadline_ms, read_unsigned(object, "deadline_ms", kMaxTimeMs));
    command.rule.expiry = std::min(command.rule.expiry, TimePoint(milliseconds(deadline_ms)));
  } else if (command.operation == SocketOperation::kRemove) {
    BIFROST_ASSIGN(command.rule.match, read_match(object));
  }
  return command;
}

std::string format_socket_reply(const SocketReply& reply) {
  json object = {{"sequence", reply.sequence},
                 {"now_ms", to_unsigned_ms(reply.now.time_since_epoch())}};
  if (!reply.error.empty()) object["error"] = reply.error;
  if (reply.features != 0) object["features"] = list_feature_names(reply.features);
  for (const Rule& rule : reply.rules) {
    json entry = format_rule(rule, reply.now);
    if (rule.dropped_packet_count) entry["dropped_packet_count"] = *rule.dropped_packet_count;
    object["rules"].push_back(std::move(entry));
  }
  return format_line(object);
}

Result<SocketReply> parse_socket_reply(std::string_view line) {
  BIFROST_ASSIGN(const json object, parse_line(line, kMaxSocketReplyBytes));
  SocketReply reply;
  BIFROST_ASSIGN(reply.sequence, read_unsigned(object, "sequence", UINT64_MAX));
  BIFROST_ASSIGN(const uint64_t now_ms, read_unsigned(object, "now_ms", kMaxTimeMs));
  reply.now = TimePoint(milliseconds(now_ms));
  if (find_field(object, "error") != nullptr) {
    BIFROST_ASSIGN(reply.error, read_string(object, "error"));
  }
  BIFROST_ASSIGN(reply.features, read_features(object));
  const json* rules = find_field(object, "rules");
  if (rules == nullptr) return reply;
  if (!rules->is_array()) return make_input_error("rules must be a list");
  for (const json& entry : *rules) {
    BIFROST_ASSIGN(Rule rule, read_rule(entry, reply.now));
    BIFROST_TRY(read_optional(entry, "dropped_packet_count", rule.dropped_packet_count));
    reply.rules.push_back(std::move(rule));
  }
  return reply;
}

}  // namespace bifrost
