#include "lease/rule_merging.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// Takes the lists' first networks first, so that the result stays ordered by frequency.
std::vector<Prefix> merge_source_lists(const std::vector<const std::vector<Prefix>*>& lists) {
  std::vector<Prefix> merged;
  std::set<Prefix> seen;
  size_t max_size = 0;
  for (const auto* list : lists) max_size = std::max(max_size, list->size());
  for (size_t rank = 0; rank < max_size; ++rank) {
    for (const auto* list : lists) {
      if (rank < list->size() && merged.size() < kMaxVerifiedSourceCount &&
          seen.insert((*list)[rank]).second) {
        merged.push_back((*list)[rank]);
      }
    }
  }
  return merged;
}

// A link without a bit rate leaves a router-wide rule without one.
void add_bit_rate(const LeaseEntries& entries, size_t link_count, Rule& rule) {
  std::map<std::pair<LinkId, Direction>, const LeaseEntry*> strictest_entries;
  for (const LeaseEntry& entry : entries) {
    if (!entry.lease.bit_rate) continue;
    const LeaseEntry*& strictest =
        strictest_entries[{entry.lease.match.link, entry.lease.match.direction}];
    if (strictest == nullptr || std::pair(entry.lease.bit_rate, strictest->expiry) <
                                    std::pair(strictest->lease.bit_rate, entry.expiry)) {
      strictest = &entry;
    }
  }
  if (strictest_entries.size() < link_count) return;
  BitRate sum;
  for (const auto& [link, entry] : strictest_entries) {
    sum += entry->lease.bit_rate.value_or(BitRate{});
    rule.expiry = std::min(rule.expiry, entry->expiry + kRateHandoverTime);
  }
  rule.bit_rate = std::min(sum, kMaxRuleBitRate);
}

// The peers of the strictest lease include those of the others, which allow more.
void apply_peer_scope(const PeerScope& scope, Rule& rule) {
  rule.source_macs = scope.macs;
  const double fraction = 1 - scope.spared_fraction;
  rule.rate = std::max(PacketRate{fraction * rule.rate.pps}, kMinRuleRate);
  if (rule.bit_rate)
    rule.bit_rate = std::max(BitRate{fraction * rule.bit_rate->bps}, kMinRuleBitRate);
}

}  // namespace

Rule merge_leases(const RuleMatch& rule_match, const LeaseEntries& entries) {
  Rule rule{.match = rule_match, .expiry = TimePoint::min()};
  std::map<std::pair<LinkId, Direction>, const LeaseEntry*> strictest_entries;
  for (const LeaseEntry& entry : entries) {
    rule.expiry = std::max(rule.expiry, entry.expiry);
    const LeaseEntry*& strictest =
        strictest_entries[{entry.lease.match.link, entry.lease.match.direction}];
    // Of equal rates, the later expiry wins.
    if (strictest == nullptr || std::pair(entry.get_total_rate().pps, strictest->expiry) <
                                    std::pair(strictest->get_total_rate().pps, entry.expiry)) {
      strictest = &entry;
    }
  }
  ClientClasses classes;
  std::vector<const std::vector<Prefix>*> source_lists;
  for (const auto& [link, entry] : strictest_entries) {
    rule.rate = std::min(rule.rate + entry->lease.rate, kMaxRuleRate);
    rule.mean_length = std::max(rule.mean_length, entry->lease.mean_length);
    rule.expiry = std::min(rule.expiry, entry->expiry + kRateHandoverTime);
    const ClientClasses added = entry->lease.classes.value_or(ClientClasses{});
    classes.retransmitted_rate =
        std::min(classes.retransmitted_rate + added.retransmitted_rate, kMaxRuleRate);
    classes.verified_rate = std::min(classes.verified_rate + added.verified_rate, kMaxRuleRate);
    if (added.verified_rate.pps > 0 && entry->verified_sources) {
      source_lists.push_back(entry->verified_sources.get());
    }
  }
  for (const auto& [link, entry] : strictest_entries) {
    if (entry->lease.mean_length == 0) rule.mean_length = 0;
  }
  classes.verified_sources = merge_source_lists(source_lists);
  if (classes != ClientClasses{}) rule.classes = std::move(classes);
  add_bit_rate(entries, strictest_entries.size(), rule);
  if (!rule_match.link.value.empty() && !strictest_entries.empty())
    apply_peer_scope(strictest_entries.begin()->second->lease.peer_scope, rule);
  return rule;
}

}  // namespace bifrost
