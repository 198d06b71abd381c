// The part of LeaseTable that divides its capacity between the requesters.
#include <algorithm>
#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "lease/lease_table.h"

namespace bifrost {
namespace {

constexpr size_t kMaxLeaseCount = 20'000;

}  // namespace

std::optional<wire::LeaseStatus> LeaseTable::reserve_capacity(const Entry& entry) {
  const Asn requester = entry.lease.requester;
  if (entries_.size() >= kMaxLeaseCount && !entries_.contains(entry.lease.id)) {
    const size_t own_count = requester_lease_counts_[requester];
    if (std::ranges::max(requester_lease_counts_ | std::views::values) <= own_count + 1 ||
        !preempt_lease(requester, list_lease_ids())) {
      return make_refusal(entry.lease, wire::REFUSAL_CAPACITY, "the lease table is full");
    }
  }
  if (!has_rule(entry.state)) return std::nullopt;
  const auto rule = rule_leases_.find(get_rule_match(entry.lease));
  if (rule == rule_leases_.end()) {
    const size_t cost = get_rule_cost(get_rule_match(entry.lease));
    if (rule_count_ + cost <= options_.max_rules || preempt_rules(requester, cost)) {
      return std::nullopt;
    }
    return make_refusal(entry.lease, wire::REFUSAL_CAPACITY,
                        fmt::format("{} of {} rules are in use, and the limit needs {}",
                                    rule_count_, options_.max_rules, cost));
  }
  if (options_.is_router_wide || rule->second.size() < kMaxLeasesPerMatch ||
      rule->second.contains(entry.lease.id) ||
      preempt_lease(requester, {rule->second.begin(), rule->second.end()})) {
    return std::nullopt;
  }
  return make_refusal(entry.lease, wire::REFUSAL_CAPACITY,
                      fmt::format("{} leases already share this rule", kMaxLeasesPerMatch));
}

// Each preemption lowers the largest share involved, so two requesters never alternate.
bool LeaseTable::preempt_rules(Asn requester, size_t cost) {
  std::map<Asn, size_t> counts = requester_rule_counts_;
  const size_t own_count = counts[requester] + cost;
  std::set<RuleMatch> preempted;
  for (size_t used_count = rule_count_; used_count + cost > options_.max_rules;) {
    if (std::ranges::max(counts | std::views::values) <= own_count) return false;
    const RuleMatch* selected = nullptr;
    std::pair highest_rank(own_count, TimePoint::max());
    for (const auto& [match, lease_ids] : rule_leases_) {
      // A shared rule ranks with its smallest requester and its oldest lease.
      std::pair rank(SIZE_MAX, TimePoint::max());
      for (const std::string& lease_id : lease_ids) {
        const Entry& entry = entries_.at(lease_id);
        rank = {std::min(rank.first, counts[entry.lease.requester]),
                std::min(rank.second, entry.first_nonce_time)};
      }
      if (rank <= highest_rank || preempted.contains(match)) continue;
      highest_rank = rank;
      selected = &match;
    }
    if (selected == nullptr) return false;
    preempted.insert(*selected);
    used_count -= get_rule_cost(*selected);
    for (auto& [holder, count] : counts) {
      if (has_requester(rule_leases_.at(*selected), holder)) count -= get_rule_cost(*selected);
    }
  }
  for (const RuleMatch& match : preempted) {
    for (const std::string& lease_id : list_lease_ids(match)) end_preempted_lease(lease_id);
  }
  return true;
}

bool LeaseTable::preempt_lease(Asn requester, const std::vector<std::string>& lease_ids) {
  std::map<Asn, size_t> counts;
  for (const std::string& lease_id : lease_ids) ++counts[find_lease(lease_id)->requester];
  const std::string& selected = *std::ranges::max_element(lease_ids, {}, [&](const auto& lease_id) {
    const Entry& entry = entries_.at(lease_id);
    return std::pair(counts[entry.lease.requester], entry.first_nonce_time);
  });
  if (counts[find_lease(selected)->requester] <= counts[requester] + 1) return false;
  end_preempted_lease(selected);
  return true;
}

void LeaseTable::end_preempted_lease(const std::string& lease_id) {
  static auto& counter = get_counter("preempted_leases_total",
                                     "Leases that ended to make room for a smaller requester");
  counter.Increment();
  end_lease(make_refusal(*find_lease(lease_id), wire::REFUSAL_CAPACITY,
                         "preempted by a requester that holds fewer rules"));
}

// A back end with count-only rules has the cost 1 for each rule.
std::set<RuleMatch> LeaseTable::update_counting_rules(bool is_supported) {
  for (const RuleMatch& match : changed_counting_matches_) {
    if (!dry_run_leases_.contains(match)) counting_matches_.erase(match);
  }
  const size_t free_count = options_.max_rules - std::min(rule_count_, options_.max_rules);
  const size_t rule_count = is_supported ? std::min(free_count, dry_run_leases_.size()) : 0;
  while (counting_matches_.size() > rule_count) {
    changed_counting_matches_.insert(counting_matches_.extract(counting_matches_.begin()));
  }
  for (auto next = dry_run_leases_.begin(); counting_matches_.size() < rule_count; ++next) {
    if (counting_matches_.insert(next->first).second) changed_counting_matches_.insert(next->first);
  }
  return std::exchange(changed_counting_matches_, {});
}

}  // namespace bifrost
