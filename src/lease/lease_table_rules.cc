// The part of LeaseTable that derives the data plane's rules from the leases.
#include "lease/lease_annotation.h"
#include "lease/lease_table.h"
#include "lease/rule_merging.h"

namespace bifrost {

RuleMatch LeaseTable::get_rule_match(const Lease& lease) const {
  if (!options_.is_router_wide) return lease.match;
  // Equal packet sets must be one rule, because a router replaces a rule with the same match.
  TrafficFilter filter = lease.match.filter;
  if (filter.vector == wire::VECTOR_DNS_RESPONSE) {
    filter.source_port = get_vector_definition(filter.vector, false).source_port;
    filter.vector = wire::VECTOR_UDP;
  }
  const RuleScope scope = get_scope(lease.match.link);
  return {scope.name, scope.has_directions ? lease.match.direction : wire::DIRECTION_IN, filter};
}

RuleScope LeaseTable::get_scope(const LinkId& link) const {
  const auto scope = options_.scopes.find(link);
  return scope == options_.scopes.end() ? RuleScope{} : scope->second;
}

RuleMatch LeaseTable::get_counting_match(const Lease& lease) const {
  RuleMatch match = get_rule_match(lease);
  match.is_count_only = true;
  return match;
}

size_t LeaseTable::get_rule_cost(const RuleMatch& rule_match) const {
  return options_.get_rule_cost ? options_.get_rule_cost(rule_match.filter) : 1;
}

std::optional<Rule> LeaseTable::build_rule(const RuleMatch& rule_match) const {
  if (rule_match.is_count_only && !counting_matches_.contains(rule_match)) return std::nullopt;
  const std::set<std::string> lease_ids = list_lease_ids(rule_match);
  if (lease_ids.empty()) return std::nullopt;
  LeaseEntries entries;
  for (const std::string& lease_id : lease_ids) entries.emplace_back(entries_.at(lease_id));
  Rule rule = merge_leases(rule_match, entries);
  // A restart removes a count-only rule, and the next order restores it.
  if (options_.is_router_wide || rule_match.is_count_only) return rule;
  for (const LeaseEntry& entry : entries) {
    rule.annotations.push_back(format_annotation({entry.lease, entry.expiry - rule.expiry}));
  }
  return rule;
}

std::vector<RuleMatch> LeaseTable::list_rule_matches() const {
  std::vector<RuleMatch> matches;
  matches.reserve(rule_leases_.size());
  for (const auto& rule : rule_leases_) matches.push_back(rule.first);
  matches.insert(matches.end(), counting_matches_.begin(), counting_matches_.end());
  return matches;
}

}  // namespace bifrost
