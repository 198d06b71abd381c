#include "incident/planning/sampled_entries.h"

#include "incident/planning/observations.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// The limits with one rule on one member's sampled links.
struct UpstreamLimit {
  double peak_pps = 0;
  double passed_pps = 0;
  TimePoint settled_time = TimePoint::min();  // From then on, downstream counts show their effect.
};

using UpstreamLimits = std::map<Asn, std::map<TrafficFilter, UpstreamLimit>>;

UpstreamLimits list_upstream_limits(const PlanInput& input, const DesiredLimits& limits) {
  UpstreamLimits upstream;
  for (const auto& [key, desired] : limits) {
    if (!input.streams.front()->flow_links.confirmed_links.contains(key.link)) continue;
    TimePoint start_time = input.now;
    double passed_pps = desired.limit.rate_pps();
    bool has_failed = false;
    for (const auto& [other, lease] : input.leases.find_link_leases(key.link)) {
      if (other.rule != key.rule) continue;
      start_time = lease.state_time;
      passed_pps =
          std::max(lease.get_total_pps(), lease.status ? lease.status->limit().rate_pps() : 0);
      has_failed = lease.is_unenforced() &&
                   (lease.is_declined() || lease.state_time < input.now - kFallbackDelay);
    }
    if (has_failed) continue;
    UpstreamLimit& limit = upstream[key.link.asn][key.rule];
    limit.peak_pps += std::max(desired.get_peak_pps(), desired.flood_pps);
    limit.passed_pps += passed_pps;
    limit.settled_time = std::max(limit.settled_time, start_time + kFallbackDelay);
  }
  return upstream;
}

bool explains_flood(const PlanInput& input, const DirectedLink& link, const TrafficFilter& rule,
                    const UpstreamLimit& upstream) {
  // A limit that began later is for a flood that the upstream ones miss, even while that pauses.
  const TrackedLease* lease = input.leases.find_enforced_lease({link, rule});
  if (lease != nullptr && lease->state_time >= upstream.settled_time) return false;
  const LinkCount count = input.counts.find_count(link, rule, input.now).value_or(LinkCount{});
  const double own_fraction = get_own_fraction(input, link, rule);
  return input.now < upstream.settled_time
             ? upstream.peak_pps >= own_fraction * count.offered_pps / 2
             : own_fraction * count.offered_pps <= kMinEvasionFactor * upstream.passed_pps;
}

}  // namespace

std::set<DirectedLink> remove_downstream_limits(const PlanInput& input, const Verdicts& verdicts,
                                                DesiredLimits& limits) {
  const FlowEvidence& evidence = input.streams.front()->flow_links;
  if (evidence.confirmed_links.empty() && evidence.pending_members.empty()) return {};
  UpstreamLimits upstream = list_upstream_limits(input, limits);
  std::set<DirectedLink> explained_links;
  for (const auto& [link, entry] : verdicts.entries) {
    const bool is_boundary = entry.kind == EntryKind::kBoundary;
    if (!is_boundary && link.direction != wire::DIRECTION_OUT) continue;
    const Asn member = is_boundary ? entry.upstream_asn : link.asn;
    const bool awaits_lookup =
        evidence.pending_members.contains(member) && input.leases.find_link_leases(link).empty();
    std::vector<TrafficFilter> rules;
    for (const auto& [rule, limit] : upstream[member]) {
      if (explains_flood(input, link, rule, limit)) rules.push_back(rule);
    }
    bool has_other_limit = false;
    for (auto limit = limits.lower_bound({link});
         limit != limits.end() && limit->first.link == link;) {
      // The two back ends may have different rules for one group.
      const auto assessment = verdicts.assessments.find(limit->first);
      const TrafficFilter& flood = assessment == verdicts.assessments.end()
                                       ? limit->first.rule
                                       : assessment->second.group->filter;
      const auto matches_flood = [&](const TrafficFilter& rule) { return contains(rule, flood); };
      const bool is_kept =
          limit->second.is_manual || (!awaits_lookup && std::ranges::none_of(rules, matches_flood));
      has_other_limit |= is_kept;
      limit = is_kept ? std::next(limit) : limits.erase(limit);
    }
    const bool is_explained = !rules.empty() && rules.size() == upstream[member].size();
    if (!has_other_limit && (is_explained || (awaits_lookup && !is_boundary)))
      explained_links.insert(link);
  }
  return explained_links;
}

}  // namespace bifrost
