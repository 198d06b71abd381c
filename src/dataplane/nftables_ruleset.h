// Translates rules into the objects of Bifrost's own nftables tables. An inbound rule is in the
// inet table. An outbound rule is in the netdev table, whose egress hook is the only one that sees
// fragments once connection tracking reassembles them. Each rule has:
//
//   - a chain rule_ID with the match, to which a base chain jumps (nftables_jumps.h), and a counter
//   of that name;
//   - a gate: a set of interfaces that time out, without which the rule matches no packet. The
//     comments of its other elements, which stay, store the rule and its annotations;
//   - a chain limit_ID with the token buckets, which only the match leads to;
//   - with classes, the sets verified_ID, seen_ID and recent_ID.
//
// A renewal creates a new gate, because adding an element again does not reset its timeout. The
// token buckets stay unless their statements change, and the sets stay as long as their class does.
#pragma once

#include <compare>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "lease/rule.h"

namespace bifrost {

struct NftablesConfig {
  std::string table = "bifrost";
  std::map<LinkId, std::string> interfaces;
  uint32_t max_tracked_syns = 1'000'000;  // For each rule with a retransmitted class.
  // No setting: the macvlan and ipvlan interfaces on each link's, which a gate also holds.
  std::map<LinkId, std::set<std::string>> child_interfaces;
  // No setting: where a link's inbound packets can bypass the prerouting hook, the devices whose
  // ingress hooks replace it.
  std::map<LinkId, std::set<std::string>> ingress_devices;
  std::string boot_id;  // No setting: tells a ruleset that was saved before a reboot.
};

struct NftablesRule {
  Rule rule;
  uint64_t id = 0;  // Random, and constant across renewals.
  std::string gate;
  // Installed by an earlier process, so the limit chain and the verified sources are unknown.
  bool is_adopted = false;
  // An outbound rule of release 0.3.0, which stays in the inet table until its renewal.
  bool is_legacy_outbound = false;

  std::string get_object_name(std::string_view prefix) const {
    return fmt::format("{}_{:016x}", prefix, id);
  }
};

using NftablesRules = std::map<RuleMatch, NftablesRule>;

inline bool has_class(const Rule& rule, RuleFeature feature) {
  return rule.classes && (get_required_features(*rule.classes) & feature) != 0;
}

// A packet meets the rules in decreasing order of this value.
inline std::pair<int, int> get_precedence(const TrafficFilter& filter) {
  return {count_conditions(filter), filter.destination.length};
}

struct NftablesObject {
  std::string type;   // Chains sort first, which is the order in which objects can be deleted.
  std::string table;  // With its family.
  std::string name;
  auto operator<=>(const NftablesObject&) const = default;
};

using NftablesObjects = std::set<NftablesObject>;

// True if `text` is not empty and has only letters, digits and `punctuation`.
bool is_nftables_literal(std::string_view text, std::string_view punctuation, size_t max_length);
// A valid name needs no escaping in a script.
Result<std::string> parse_interface_name(std::string_view text);
Result<std::string> parse_table_name(std::string_view text);

std::string get_nftables_family(Direction direction);
std::string get_nftables_table(const NftablesConfig& config, Direction direction);
std::string get_nftables_table(const NftablesConfig& config, const NftablesRule& entry);
// These three require that the link has an interface.
std::set<std::string> list_gate_interfaces(const NftablesConfig& config, const LinkId& link);
// Gives each chain's device, or "" for a hook without one.
std::map<NftablesObject, std::string> list_base_chains(const NftablesConfig& config,
                                                       const NftablesRule& entry);
NftablesObjects list_rule_objects(const NftablesConfig& config, const NftablesRule& entry);

// Each script is one transaction.
std::string build_setup_script(const NftablesConfig& config);
std::string build_teardown_script(const NftablesConfig& config);  // The tables need not exist.
// Requires that the gates of `new_rules` exist.
std::string build_update_script(const NftablesConfig& config, const NftablesRules& old_rules,
                                const NftablesRules& new_rules);
// Deletes those of `objects` that `rules` do not use. Empty if there are none.
std::string build_cleanup_script(const NftablesConfig& config, const NftablesRules& rules,
                                 const NftablesObjects& objects);

}  // namespace bifrost
