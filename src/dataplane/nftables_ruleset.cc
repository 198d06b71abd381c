#include "dataplane/nftables_ruleset.h"

#include <algorithm>
#include <tuple>

#include "common/text.h"
#include "dataplane/nftables_jumps.h"
#include "dataplane/nftables_statements.h"

namespace bifrost {
namespace {

constexpr size_t kMaxInterfaceNameLength = 15;
constexpr size_t kMaxTableNameLength = 64;
constexpr Duration kMinRetransmissionDelay = 500ms;
// Covers the initial retransmission timeout of 3 s that older TCP stacks use.
constexpr Duration kMaxRetransmissionDelay = 3200ms;

std::string build_chain_script(const std::string& table, const std::string& chain,
                               const std::vector<std::string>& statements) {
  std::string script = fmt::format("add chain {0} {1}\nflush chain {0} {1}\n", table, chain);
  for (const std::string& statement : statements) {
    script += fmt::format("add rule {} {} {}\n", table, chain, statement);
  }
  return script;
}

std::string build_verified_script(const std::string& table, const NftablesRule& entry,
                                  const NftablesRule* previous) {
  if (!entry.rule.classes || !has_class(entry.rule, kFeatureVerifiedClass)) return "";
  const std::vector<Prefix> networks = normalize_prefixes(entry.rule.classes->verified_sources);
  if (previous != nullptr && previous->rule.classes &&
      has_class(previous->rule, kFeatureVerifiedClass) &&
      normalize_prefixes(previous->rule.classes->verified_sources) == networks) {
    return "";
  }
  const std::string set = fmt::format("{} {}", table, entry.get_object_name("verified"));
  const bool is_ipv6 = entry.rule.match.filter.destination.address.is_ipv6;
  const std::string definition =
      fmt::format("add set {} {{ type ipv{}_addr;", set, is_ipv6 ? 6 : 4);
  std::string script = fmt::format("{} }}\nflush set {}\n", definition, set);
  if (networks.empty()) return script;
  // For "add element", libnftables 1.0.6 first fetches the elements of every table's interval sets.
  script += definition + " elements = { ";
  for (const Prefix& network : networks) script += to_string(network.address) + ", ";
  return script + "}; }\n";
}

// `previous` is null if the contents of the rule's objects are unknown.
std::string build_rule_script(const NftablesConfig& config, const NftablesRule& entry,
                              const NftablesRule* previous, const NftablesObjects& existing) {
  const std::string table = get_nftables_table(config, entry.rule.match.direction);
  const std::string chain = entry.get_object_name("rule");
  std::string script = fmt::format("add counter {} {}\n", table, chain);
  script += build_verified_script(table, entry, previous);
  for (const auto& [prefix, timeout] :
       {std::pair("seen", kMaxRetransmissionDelay), {"recent", kMinRetransmissionDelay}}) {
    const std::string name = entry.get_object_name(prefix);
    if (!has_class(entry.rule, kFeatureRetransmittedClass) ||
        existing.contains({"set", table, name}))
      continue;
    // The type stands for a hash: nftables 1.0.6 cannot print "typeof jhash".
    script += fmt::format(
        "add set {} {} {{ typeof numgen random mod {}; flags dynamic, timeout; timeout {}ms; size "
        "{}; }}\n",
        table, name, UINT32_MAX, to_milliseconds(timeout), config.max_tracked_syns);
  }
  script += fmt::format("add chain {} {}\n", table, entry.get_object_name("limit"));
  return script + build_chain_script(table, chain, build_match_statements(entry));
}

std::string build_limit_script(const NftablesConfig& config, const NftablesRule& entry,
                               const NftablesRules& rules) {
  return build_chain_script(get_nftables_table(config, entry), entry.get_object_name("limit"),
                            build_limit_statements(entry, rules));
}

NftablesObjects list_used_objects(const NftablesConfig& config, const NftablesRules& rules) {
  NftablesObjects objects;
  for (const auto& [match, entry] : rules) objects.merge(list_rule_objects(config, entry));
  return objects;
}

std::string build_deletion_script(const NftablesObjects& existing, const NftablesObjects& used) {
  std::string flushes;
  std::string deletions;
  for (const NftablesObject& object : existing) {
    if (used.contains(object)) continue;
    const std::string name = fmt::format("{} {} {}", object.type, object.table, object.name);
    // A rule of release 0.3.0 has no limit chain.
    if (object.name.starts_with("limit_")) flushes += fmt::format("add {}\n", name);
    if (object.type == "chain") flushes += fmt::format("flush {}\n", name);
    deletions += fmt::format("delete {}\n", name);
  }
  return flushes + deletions;
}

}  // namespace

bool is_nftables_literal(std::string_view text, std::string_view punctuation, size_t max_length) {
  return !text.empty() && text.size() <= max_length && std::ranges::all_of(text, [&](char symbol) {
    return std::isalnum(static_cast<unsigned char>(symbol)) ||
           punctuation.find(symbol) != text.npos;
  });
}

Result<std::string> parse_interface_name(std::string_view text) {
  if (is_nftables_literal(text, "._-", kMaxInterfaceNameLength)) return std::string(text);
  return make_input_error("invalid interface {}: expected 1 to {} characters of [A-Za-z0-9._-]",
                          quote_text(text), kMaxInterfaceNameLength);
}

Result<std::string> parse_table_name(std::string_view text) {
  if (text.starts_with("bifrost") && is_nftables_literal(text, "_", kMaxTableNameLength)) {
    return std::string(text);
  }
  return make_input_error("invalid table {}: expected \"bifrost\" and then only [A-Za-z0-9_]",
                          quote_text(text));
}

std::string get_nftables_family(Direction direction) {
  return direction == wire::DIRECTION_IN ? "inet" : "netdev";
}

std::string get_nftables_table(const NftablesConfig& config, Direction direction) {
  return get_nftables_family(direction) + " " + config.table;
}

std::string get_nftables_table(const NftablesConfig& config, const NftablesRule& entry) {
  return get_nftables_table(
      config, entry.is_legacy_outbound ? wire::DIRECTION_IN : entry.rule.match.direction);
}

std::map<NftablesObject, std::string> list_base_chains(const NftablesConfig& config,
                                                       const NftablesRule& entry) {
  const RuleMatch& match = entry.rule.match;
  std::map<NftablesObject, std::string> chains;
  const auto add_chain = [&](const std::string& name, const std::string& device) {
    chains[{"chain", get_nftables_table(config, entry),
            device.empty() ? name : name + "_" + device}] = device;
  };
  if (match.direction == wire::DIRECTION_OUT) {
    add_chain("outbound", entry.is_legacy_outbound ? "" : config.interfaces.at(match.link));
  } else if (config.ingress_devices.contains(match.link)) {
    for (const std::string& device : config.ingress_devices.at(match.link))
      add_chain("inbound", device);
  } else {
    add_chain("inbound", "");
  }
  return chains;
}

std::set<std::string> list_gate_interfaces(const NftablesConfig& config, const LinkId& link) {
  std::set<std::string> names = {config.interfaces.at(link)};
  for (const auto* related : {&config.child_interfaces, &config.ingress_devices}) {
    if (const auto entry = related->find(link); entry != related->end())
      names.insert(entry->second.begin(), entry->second.end());
  }
  return names;
}

NftablesObjects list_rule_objects(const NftablesConfig& config, const NftablesRule& entry) {
  const std::string table = get_nftables_table(config, entry);
  NftablesObjects objects = {{"chain", table, entry.get_object_name("rule")},
                             {"chain", table, entry.get_object_name("limit")},
                             {"counter", table, entry.get_object_name("rule")},
                             {"set", table, entry.gate}};
  for (const auto& [chain, device] : list_base_chains(config, entry)) objects.insert(chain);
  if (has_class(entry.rule, kFeatureVerifiedClass)) {
    objects.insert({"set", table, entry.get_object_name("verified")});
  }
  if (has_class(entry.rule, kFeatureRetransmittedClass)) {
    objects.insert({"set", table, entry.get_object_name("seen")});
    objects.insert({"set", table, entry.get_object_name("recent")});
  }
  return objects;
}

std::string build_setup_script(const NftablesConfig& config) {
  return fmt::format("add table {}\nadd table {}\n", get_nftables_table(config, wire::DIRECTION_IN),
                     get_nftables_table(config, wire::DIRECTION_OUT));
}

std::string build_teardown_script(const NftablesConfig& config) {
  return build_setup_script(config) + fmt::format("delete table {}\ndelete table {}\n",
                                                  get_nftables_table(config, wire::DIRECTION_IN),
                                                  get_nftables_table(config, wire::DIRECTION_OUT));
}

std::string build_update_script(const NftablesConfig& config, const NftablesRules& old_rules,
                                const NftablesRules& new_rules) {
  const NftablesObjects existing = list_used_objects(config, old_rules);
  std::string script;
  std::string limit_script;  // Follows the creation of every rule's sets.
  for (const auto& [match, entry] : new_rules) {
    const NftablesRule* previous = old_rules.contains(match) ? &old_rules.at(match) : nullptr;
    const bool is_renewed = previous == nullptr || previous->gate != entry.gate;
    if (!is_renewed && !has_class(entry.rule, kFeatureRetransmittedClass)) continue;
    if (is_renewed && previous != nullptr && previous->is_adopted) previous = nullptr;
    if (is_renewed) script += build_rule_script(config, entry, previous, existing);
    if (previous == nullptr ||
        build_limit_statements(*previous, old_rules) != build_limit_statements(entry, new_rules)) {
      limit_script += build_limit_script(config, entry, new_rules);
    }
  }
  script += limit_script;
  const auto get_jump = [](const NftablesRules::value_type& element) {
    return std::tie(element.first, element.second.is_legacy_outbound, element.second.is_adopted);
  };
  if (!std::ranges::equal(old_rules, new_rules, {}, get_jump, get_jump)) {
    script += build_jump_script(config, new_rules, existing);
  }
  return script + build_deletion_script(existing, list_used_objects(config, new_rules));
}

std::string build_cleanup_script(const NftablesConfig& config, const NftablesRules& rules,
                                 const NftablesObjects& objects) {
  const NftablesObjects used = list_used_objects(config, rules);
  const std::string deletions = build_deletion_script(objects, used);
  if (deletions.empty()) return "";
  std::string script = build_jump_script(config, rules, objects);
  const bool deletes_syn_sets = std::ranges::any_of(objects, [&](const NftablesObject& object) {
    return object.name.starts_with("seen_") && !used.contains(object);
  });
  for (const auto& [match, entry] : rules) {
    if (deletes_syn_sets && has_class(entry.rule, kFeatureRetransmittedClass)) {
      script += build_limit_script(config, entry, rules);
    }
  }
  return script + deletions;
}

}  // namespace bifrost
