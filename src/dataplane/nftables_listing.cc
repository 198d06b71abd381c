#include "dataplane/nftables_listing.h"

#include <sodium.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "common/protocol_limits.h"
#include "common/text.h"
#include "lease/lease.h"

namespace bifrost {
namespace {

using nlohmann::json;

// A timeout of 0 never expires, and the kernel counts timeouts in whole jiffies.
constexpr Duration kMinTimeout = 100ms;
constexpr size_t kHexChunkLength = 126;
// The kernel multiplies bytes per second by 1e9 in 64 bits.
constexpr BitRate kMaxNftablesBitRate{1.4e11};

// The gate's element "/N" stores field N. No interface has a slash in its name. A rule that needs
// any feature also has elements "/xN", which hold a serialized wire::Limit in hexadecimal.
// "/t0" and "/t1" hold the boot and the absolute expiry, because loading a saved ruleset starts its
// timeouts again. Each element "/mN" holds a source MAC address.
enum Field : size_t {
  kLink,
  kDirection,
  kDestination,
  kVector,
  kSourcePort,
  kDestinationPort,
  kLength,
  kRate,
  kFirstAnnotation,
};

std::string format_boot_id(const NftablesConfig& config) {
  return "boot " + config.boot_id.substr(0, config.boot_id.find('\n'));
}

std::vector<std::string> format_fields(const Rule& rule) {
  const TrafficFilter& filter = rule.match.filter;
  const auto format_optional = [](std::optional<uint16_t> value) {
    return value ? std::to_string(*value) : "any";
  };
  std::vector<std::string> fields = {rule.match.link.value,
                                     to_string(rule.match.direction),
                                     to_string(filter.destination),
                                     to_string(filter.vector),
                                     format_optional(filter.source_port),
                                     format_optional(filter.destination_port),
                                     format_optional(filter.upper_layer_length),
                                     fmt::to_string(rule.rate.pps)};
  fields.insert(fields.end(), rule.annotations.begin(), rule.annotations.end());
  return fields;
}

Result<Rule> parse_fields(const std::vector<std::string>& fields) {
  if (fields.size() < kFirstAnnotation) return make_input_error("the gate is incomplete");
  Rule rule{.match = {LinkId{fields[kLink]}},
            .annotations = {fields.begin() + kFirstAnnotation, fields.end()}};
  TrafficFilter& filter = rule.match.filter;
  BIFROST_ASSIGN(rule.match.direction, parse_direction(fields[kDirection]));
  BIFROST_ASSIGN(filter.destination, parse_prefix(fields[kDestination]));
  BIFROST_ASSIGN(filter.vector, parse_vector(fields[kVector]));
  filter.source_port = parse_unsigned(fields[kSourcePort], UINT16_MAX);
  filter.destination_port = parse_unsigned(fields[kDestinationPort], UINT16_MAX);
  filter.upper_layer_length = parse_unsigned(fields[kLength], UINT16_MAX);
  BIFROST_TRY(validate_filter(filter));
  std::from_chars(fields[kRate].data(), fields[kRate].data() + fields[kRate].size(), rule.rate.pps);
  if (!(rule.rate >= kMinRuleRate && rule.rate <= kMaxRuleRate)) {
    return make_input_error("the gate's rate is out of range");
  }
  return rule;
}

std::vector<std::string> format_extension(const Rule& rule) {
  if (get_required_features(rule) == 0) return {};
  const Lease lease{.match = rule.match,
                    .rate = rule.rate,
                    .classes = rule.classes,
                    .bit_rate = rule.bit_rate,
                    .is_dry_run = rule.match.is_count_only};
  const std::string bytes = to_wire(lease, {}).limit().SerializeAsString();
  const std::string text = fmt::format("{:02x}", fmt::join(to_byte_span(bytes), ""));
  std::vector<std::string> chunks;
  for (size_t offset = 0; offset < text.size(); offset += kHexChunkLength) {
    chunks.push_back(text.substr(offset, kHexChunkLength));
  }
  return chunks;
}

Result<> parse_extension(const std::vector<std::string>& chunks, Rule& rule) {
  if (chunks.empty()) return {};
  const std::string text = fmt::to_string(fmt::join(chunks, ""));
  std::vector<uint8_t> bytes(text.size() / 2 + 1);
  size_t size = 0;
  wire::Limit limit;
  if (sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size,
                     nullptr) != 0 ||
      !limit.ParseFromArray(bytes.data(), static_cast<int>(size))) {
    return make_input_error("the gate's pattern is malformed");
  }
  BIFROST_ASSIGN(Lease lease, create_lease({}, "gate", limit));
  rule.match.filter = std::move(lease.match.filter);
  rule.classes = std::move(lease.classes);
  rule.bit_rate = lease.bit_rate;
  rule.match.is_count_only = lease.is_dry_run;
  return {};
}

// Returns null if `object` is not an object or lacks `key`.
const json& get_field(const json& object, const char* key) {
  static const json null_value;
  const auto field = object.find(key);
  return field == object.end() ? null_value : *field;
}

std::string get_string(const json& object, const char* key) {
  const json& field = get_field(object, key);
  return field.is_string() ? field.get<std::string>() : "";
}

uint64_t get_unsigned(const json& object, const char* key) {
  const json& field = get_field(object, key);
  return field.is_number_unsigned() ? field.get<uint64_t>() : 0;
}

Result<json> run_list_command(const NftablesRunner& run_script, const std::string& command) {
  BIFROST_ASSIGN(const std::string output, run_script(command));
  json document = json::parse(output, nullptr, false);
  if (get_field(document, "nftables").is_array()) return std::move(document["nftables"]);
  return make_error(ErrorCode::kCorrupt, "malformed nftables listing");
}

// A rule that has ended gets the expiry TimePoint::min().
Result<Rule> parse_gate(const NftablesConfig& config, const json& entries, TimePoint now) {
  std::map<std::string, const json*> elements;
  for (const json& entry : entries) {
    for (const json& wrapper : get_field(get_field(entry, "set"), "elem")) {
      const json& element = get_field(wrapper, "elem");
      elements[get_string(element, "val")] = &element;
    }
  }
  const auto take_comments = [&](std::string_view prefix) {
    std::vector<std::string> comments;
    while (const auto element = elements.extract(fmt::format("{}{}", prefix, comments.size()))) {
      comments.push_back(get_string(*element.mapped(), "comment"));
    }
    return comments;
  };
  BIFROST_ASSIGN(Rule rule, parse_fields(take_comments("/")));
  BIFROST_TRY(parse_extension(take_comments("/x"), rule));
  BIFROST_ASSIGN(rule.source_macs, parse_source_macs(take_comments("/m")));
  const auto interface = config.interfaces.find(rule.match.link);
  if (interface == config.interfaces.end()) return make_input_error("the gate's link is unknown");
  const auto element = elements.find(interface->second);
  const uint64_t remaining_s =
      element == elements.end() ? 0 : get_unsigned(*element->second, "expires");
  rule.expiry = now + std::chrono::seconds(std::min<uint64_t>(remaining_s, kMaxRuleLifetime / 1s));
  if (const auto deadline = take_comments("/t"); deadline.size() == 2) {
    if (deadline[0] != format_boot_id(config))
      return make_input_error("the gate predates a reboot");
    const TimePoint expiry(
        std::chrono::milliseconds(parse_unsigned(deadline[1], UINT64_MAX >> 22).value_or(0)));
    if (expiry <= now) rule.expiry = TimePoint::min();
    rule.expiry = std::min(rule.expiry, expiry);
  }
  if (element == elements.end()) rule.expiry = TimePoint::min();
  return rule;
}

NftablesObject get_counter_object(const NftablesConfig& config, const NftablesRule& entry) {
  return {"counter", get_nftables_table(config, entry), entry.get_object_name("rule")};
}

bool has_reference(const NftablesTables& tables, const NftablesObject& chain,
                   const std::string& name) {
  const auto entry = tables.references.find(chain);
  return entry != tables.references.end() && entry->second.contains(name);
}

bool is_in_force(const NftablesConfig& config, const NftablesTables& tables,
                 const NftablesRule& entry) {
  const std::string table = get_nftables_table(config, entry);
  if (const auto keys = tables.gate_keys.find({"set", table, entry.gate});
      keys != tables.gate_keys.end() &&
      !keys->second.contains(config.interfaces.at(entry.rule.match.link))) {
    return false;
  }
  const std::string chain = entry.get_object_name("rule");
  for (const auto& [base, device] : list_base_chains(config, entry)) {
    // Some kernels keep the chain of a deleted interface, without its hook.
    const auto listed = tables.devices.find(base);
    if (!has_reference(tables, base, chain) ||
        (listed == tables.devices.end() ? "" : listed->second) != device) {
      return false;
    }
  }
  const NftablesObject limit{"chain", table, entry.get_object_name("limit")};
  NftablesObjects required = list_rule_objects(config, entry);
  // A rule of release 0.3.0 has its limit in its first chain.
  if (!tables.objects.contains(limit)) required.erase(limit);
  return std::ranges::all_of(required,
                             [&](const auto& object) { return tables.objects.contains(object); }) &&
         has_reference(tables, {"chain", table, chain}, entry.gate) &&
         (!tables.objects.contains(limit) || has_reference(tables, limit, chain));
}

// Returns the rules in the gates that a chain uses, except those of `known_rules`.
Result<std::vector<NftablesRule>> read_unknown_gates(const NftablesConfig& config,
                                                     const NftablesRunner& run_script,
                                                     const NftablesTables& contents,
                                                     const NftablesRules& known_rules,
                                                     TimePoint now) {
  std::set<std::string> known_gates;
  for (const auto& [match, entry] : known_rules) known_gates.insert(entry.gate);
  std::vector<NftablesRule> entries;
  for (const auto& [chain, names] : contents.references) {
    if (!chain.name.starts_with("rule_")) continue;
    uint64_t id = 0;
    const std::string_view digits = std::string_view(chain.name).substr(chain.name.find('_') + 1);
    std::from_chars(digits.data(), digits.data() + digits.size(), id, 16);
    for (const std::string& gate : names) {
      if (known_gates.contains(gate) || !contents.objects.contains({"set", chain.table, gate}))
        continue;
      BIFROST_ASSIGN(
          const json output,
          run_list_command(run_script, fmt::format("list set {} {}", chain.table, gate)));
      if (auto rule = parse_gate(config, output, now)) {
        const bool is_legacy_outbound =
            rule->match.direction == wire::DIRECTION_OUT &&
            chain.table == get_nftables_table(config, wire::DIRECTION_IN);
        entries.push_back({std::move(*rule), id, gate, true, is_legacy_outbound});
      }
    }
  }
  return entries;
}

}  // namespace

Result<std::string> build_gate_script(const NftablesConfig& config, const NftablesRule& entry,
                                      TimePoint now) {
  const auto interface = config.interfaces.find(entry.rule.match.link);
  if (interface == config.interfaces.end()) {
    return make_input_error("the enforcer has no interface for link {}", entry.rule.match.link);
  }
  const Duration timeout = entry.rule.expiry - now;
  if (timeout < kMinTimeout) return make_error(ErrorCode::kTimeout, "the rule has expired");
  if (entry.rule.bit_rate > kMaxNftablesBitRate) {
    return make_input_error("nftables cannot limit to more than {} bit/s", kMaxNftablesBitRate.bps);
  }
  std::string elements;
  for (const std::string& name : list_gate_interfaces(config, interface->first)) {
    elements += fmt::format("\"{}\" timeout {}ms, ", name, to_milliseconds(timeout));
  }
  elements += fmt::format(R"("/t0" comment "{}", "/t1" comment "{}")", format_boot_id(config),
                          to_milliseconds(entry.rule.expiry.time_since_epoch()));
  for (size_t index = 0; const std::string& field : format_fields(entry.rule)) {
    if (!is_nftables_literal(field, "._+-:/ ", kMaxAnnotationLength)) {
      return make_input_error("cannot store {} in a comment", quote_text(field));
    }
    elements += fmt::format(", \"/{}\" comment \"{}\"", index++, field);
  }
  for (size_t index = 0; const std::string& chunk : format_extension(entry.rule)) {
    elements += fmt::format(", \"/x{}\" comment \"{}\"", index++, chunk);
  }
  for (size_t index = 0; const std::string& mac : format_source_macs(entry.rule)) {
    elements += fmt::format(", \"/m{}\" comment \"{}\"", index++, mac);
  }
  return fmt::format("add set {} {} {{ type ifname; flags timeout; elements = {{ {} }}; }}\n",
                     get_nftables_table(config, entry.rule.match.direction), entry.gate, elements);
}

Result<NftablesListing> build_nftables_listing(const NftablesConfig& config,
                                               const NftablesTables& contents,
                                               const NftablesRunner& run_script,
                                               const NftablesRules& known, TimePoint now,
                                               const std::set<LinkDirection>& stale_links) {
  BIFROST_ASSIGN(std::vector<NftablesRule> entries,
                 read_unknown_gates(config, run_script, contents, known, now));
  for (const auto& [match, entry] : known) {
    entries.push_back(entry);
    if (entry.rule.expiry <= now) entries.back().rule.expiry = TimePoint::min();
  }
  NftablesListing listing;
  for (NftablesRule& entry : entries) {
    const RuleMatch match = entry.rule.match;
    const auto count = contents.packet_counts.find(get_counter_object(config, entry));
    if (count == contents.packet_counts.end()) continue;
    // `config` may lack a stale link.
    if (entry.rule.expiry == TimePoint::min() ||
        stale_links.contains({match.link, match.direction}) ||
        !is_in_force(config, contents, entry)) {
      listing.ended_drop_counts[match] = count->second;
      continue;
    }
    entry.rule.dropped_packet_count = count->second;
    listing.rules.try_emplace(match, std::move(entry));
  }
  for (const auto& [match, entry] : listing.rules) listing.ended_drop_counts.erase(match);
  listing.table_handles = contents.handles;
  listing.cleanup_script = build_cleanup_script(config, listing.rules, contents.objects);
  return listing;
}

}  // namespace bifrost
