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
    uint64_t key_hash = 0;
    int condition_count = 0;
  };

  explicit XdpRuleTable(const XdpProgram& program);

  const std::map<RuleMatch, Entry>& get_entries() const { return entries_; }
  // Returns the slot of the rule with this match, or else the free one that was used longest ago.
  Result<uint32_t> choose_slot(const RuleMatch& match) const;

  // Requires a slot that is free or is the match's own, and a rule that passes validate_xdp_rule().
  // An existing rule must keep its `vlan_id`.
  Result<> set_rule(const Rule& rule, uint32_t slot, uint32_t interface_index, uint16_t vlan_id);
  void remove_rule(const RuleMatch& match);

 private:
  Result<> write_verified_set(Entry& entry, const Rule& rule);
  void link_rule(Entry& entry, uint32_t interface_index);
  void unlink_rule(const Entry& entry);
  // Writes the links of a chain or of the list that has `tuple`, from the end. A packet on its way
  // then misses no rule that stays.
  void write_chain(uint32_t chain_index);
  void write_tuple_list(uint32_t tuple);
  void write_filter_word(uint64_t key_hash);

  const XdpProgram& program_;
  std::map<RuleMatch, Entry> entries_;
  // By chain index, each in the order of evaluation.
  std::map<uint32_t, std::vector<const Entry*>> chains_;
  std::map<uint32_t, size_t> tuple_rule_counts_;  // Of the tuples in use.
  // Reused last, because a core may still be reading what was just freed.
  std::deque<uint32_t> free_slots_;
  std::deque<uint32_t> free_set_indexes_;
};

// Rejects what the BPF programs would not enforce as `rule` states it.
Result<> validate_xdp_rule(const Rule& rule);

}  // namespace bifrost
