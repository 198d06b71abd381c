#include "dataplane/nftables_jumps.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

// What the rules of one verdict map have in common. A packet meets the groups in decreasing order.
struct JumpGroup {
  std::pair<int, int> precedence;
  bool is_ipv6 = false;
  bool uses_source = false;
  int prefix_length = 0;
  auto operator<=>(const JumpGroup&) const = default;
};

struct BaseChain {
  std::string hook;
  bool has_several_interfaces = false;
  std::map<JumpGroup, std::vector<const NftablesRule*>, std::greater<>> groups;
};

// An inbound hook precedes flowtables, defragmentation (-400) and connection tracking (-200).
std::string format_hook(Direction direction, const std::string& device) {
  if (direction == wire::DIRECTION_OUT)
    return fmt::format("egress device \"{}\" priority 450", device);
  if (device.empty()) return "prerouting priority -450";
  return fmt::format("ingress device \"{}\" priority -30000", device);
}

const Prefix& get_jump_prefix(const NftablesRule* entry) {
  return get_owned_prefix(entry->rule.match.filter);
}

bool has_prefix_on_several_links(std::span<const NftablesRule* const> entries) {
  std::map<Prefix, LinkId> links;
  return std::ranges::any_of(entries, [&](const NftablesRule* entry) {
    const LinkId& link = entry->rule.match.link;
    return links.try_emplace(get_jump_prefix(entry), link).first->second != link;
  });
}

// A map has one jump for each key, so the Nth rule of a key is in the Nth map. The interface is
// part of the key only where that saves maps, because a longer key has a slower hash.
std::vector<std::string> build_jump_statements(const NftablesConfig& config, const JumpGroup& group,
                                               std::span<const NftablesRule* const> entries,
                                               bool has_several_interfaces) {
  const bool uses_interface = has_several_interfaces && has_prefix_on_several_links(entries);
  std::vector<std::map<std::string, const NftablesRule*>> maps;
  std::map<std::string, size_t> key_counts;
  for (const NftablesRule* entry : entries) {
    const std::string address = to_string(get_jump_prefix(entry).address);
    for (const std::string& name : uses_interface
                                       ? list_gate_interfaces(config, entry->rule.match.link)
                                       : std::set<std::string>{""}) {
      const std::string key = uses_interface ? fmt::format("\"{}\" . {}", name, address) : address;
      const size_t index = key_counts[key]++;
      maps.resize(std::max(maps.size(), index + 1));
      maps[index][key] = entry;
    }
  }
  const std::string field =
      fmt::format("{} {}", group.is_ipv6 ? "ip6" : "ip", group.uses_source ? "saddr" : "daddr");
  IpAddress all_ones{.is_ipv6 = group.is_ipv6};
  std::fill_n(all_ones.bytes.begin(), all_ones.get_bytes().size(), 0xff);
  const IpAddress mask = make_prefix(all_ones, group.prefix_length).address;
  std::vector<std::string> statements;
  for (const auto& jumps : maps) {
    if (jumps.size() == 1 && !uses_interface) {
      const NftablesRule* entry = jumps.begin()->second;
      statements.push_back(fmt::format("{0} {1} jump {2} comment \"{2}\"", field,
                                       get_jump_prefix(entry), entry->get_object_name("rule")));
      continue;
    }
    std::vector<std::string> elements;
    elements.reserve(jumps.size());
    for (const auto& [key, entry] : jumps)
      elements.push_back(fmt::format("{} : jump {}", key, entry->get_object_name("rule")));
    statements.push_back(fmt::format("{}{}{} vmap {{ {} }}", uses_interface ? "iifname . " : "",
                                     field, mask == all_ones ? "" : " & " + to_string(mask),
                                     fmt::join(elements, ", ")));
  }
  return statements;
}

}  // namespace

std::string build_jump_script(const NftablesConfig& config, const NftablesRules& rules,
                              const NftablesObjects& existing) {
  std::map<NftablesObject, BaseChain> chains;
  for (const NftablesRule& entry : rules | std::views::values) {
    const RuleMatch& match = entry.rule.match;
    const Prefix& prefix = get_jump_prefix(&entry);
    for (const auto& [object, device] : list_base_chains(config, entry)) {
      BaseChain& chain = chains[object];
      chain.hook = format_hook(match.direction, device);
      chain.has_several_interfaces = match.direction == wire::DIRECTION_IN && device.empty();
      chain
          .groups[{get_precedence(match.filter), prefix.address.is_ipv6,
                   is_source_keyed(match.filter), prefix.length}]
          .push_back(&entry);
    }
  }
  std::string script;
  for (const auto& [object, chain] : chains) {
    const std::string name = fmt::format("{} {}", object.table, object.name);
    script += existing.contains(object)
                  ? fmt::format("flush chain {}\n", name)
                  : fmt::format("add chain {} {{ type filter hook {}; }}\n", name, chain.hook);
    for (const auto& [group, entries] : chain.groups) {
      for (const std::string& statement :
           build_jump_statements(config, group, entries, chain.has_several_interfaces)) {
        script += fmt::format("add rule {} {}\n", name, statement);
      }
    }
  }
  return script;
}

}  // namespace bifrost
