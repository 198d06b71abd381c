// Writes rules into the tables of a loaded XdpProgram while it handles packets. Each step leaves
// the tables consistent, and a rule's expiry is absolute, so the process may stop at any point.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "dataplane/xdp_program.h"
#include "lease/rule.h"

namespace bifrost {

class XdpRuleTable {
 public:
  struct Entry {
    Rule rule;
    uint32_t slot = 0;
    uint32_t interface_index = 0;
    std::optional<uint32_t> verified_set_index;
  };

  XdpRuleTable(const XdpProgram& program, size_t verified_set_count);

  const std::map<RuleMatch, Entry>& get_entries() const { return entries_; }
  // Returns the slot of the rule with this match, or else the free one that was used longest ago.
  Result<uint32_t> choose_slot(const RuleMatch& match) const;

  // Requires a slot that is free or is the match's own, and a rule that passes validate_xdp_rule().
  Result<> set_rule(const Rule& rule, uint32_t slot, uint32_t interface_index, uint16_t vlan_id);
  Result<> remove_rule(const RuleMatch& match);

 private:
  struct TrieKey {
    uint32_t interface_index = 0;
    Direction direction = wire::DIRECTION_IN;
    Prefix prefix;

    bool contains(const TrieKey& other) const {
      return interface_index == other.interface_index && direction == other.direction &&
             prefix.contains(other.prefix);
    }
    XdpDestination encode() const;
    auto operator<=>(const TrieKey&) const = default;
  };

  Result<> write_verified_set(Entry& entry, const Rule& rule);
  // Updates the trie and the chains of overlapping rules.
  Result<> link_rules();
  Result<> write_trie(const std::map<TrieKey, XdpChains>& chains);

  const XdpProgram& program_;
  std::map<RuleMatch, Entry> entries_;
  std::map<TrieKey, XdpChains> chains_;  // The content of the trie.
  // Reused last, because a core may still be reading what was just freed.
  std::deque<uint32_t> free_slots_;
  std::deque<uint32_t> free_set_indexes_;
};

// Rejects what the BPF programs would not enforce as `rule` states it.
Result<> validate_xdp_rule(const Rule& rule);

}  // namespace bifrost
