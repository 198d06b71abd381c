#include "incident/limit_planner.h"

#include <cmath>

#include "common/protocol_limits.h"
#include "incident/entry_kinds.h"
#include "incident/first_entries.h"

namespace bifrost {
namespace {

// Applies when neither the link's probe nor the rule's drop counter shows whether the flood lasts.
constexpr Duration kUnobservedHoldTime = 10min;
constexpr double kMinLimitPps = 1;

wire::Placement get_placement(EntryKind kind) {
  if (kind == EntryKind::kIngress) return wire::PLACEMENT_INGRESS;
  return kind == EntryKind::kReentry ? wire::PLACEMENT_REENTRY : wire::PLACEMENT_FALLBACK;
}

class LimitPlanner {
 public:
  LimitPlanner(EntryTable& table, const LeaseController& leases, TimePoint now)
      : table_(table), leases_(leases), now_(now) {}

  DesiredLimits plan_limits(double tolerated_pps) {
    EntryMap& entries = table_.get_entries();
    for (auto& [link, entry] : entries) {
      record_drops(link, entry);
      update_excess(link, entry);
    }
    update_kinds_from_rates(entries);
    std::vector<DirectedLink> links;
    // The other kinds depend on the states of their first entries.
    for (const bool is_ingress : {true, false}) {
      for (auto& [link, entry] : entries) {
        if ((entry.kind == EntryKind::kIngress) != is_ingress) continue;
        const bool is_needed = needs_limit(link, entry);
        update_state(link, entry, is_needed);
        if (is_needed) links.push_back(link);
      }
    }
    return assign_rates(links, tolerated_pps);
  }

 private:
  bool has_lease(const DirectedLink& link) const {
    const TrackedLease* lease = leases_.find_best_lease(link);
    return lease != nullptr && lease->is_held();
  }

  bool has_recent_flood(const DirectedLink& link, const Entry& entry) const {
    if (!has_lease(link)) return entry.last_flood_time > now_ - kEvidenceWindow;
    const bool is_unobserved =
        entry.is_rate_unknown && !leases_.find_best_lease(link)->last_drop_time;
    return entry.last_flood_time > now_ - (is_unobserved ? kUnobservedHoldTime : kLimitHoldTime);
  }

  // The rule's drop counter stands in for a probe that is down. A limit also drops bursts of
  // legitimate traffic, so a short gap does not make an idle link count as flooding.
  void record_drops(const DirectedLink& link, Entry& entry) const {
    if (!entry.is_rate_unknown || !has_lease(link)) return;
    const std::optional<TimePoint> drop_time = leases_.find_best_lease(link)->last_drop_time;
    if (entry.is_flooding() || drop_time > entry.rate_time + kEvidenceWindow) {
      entry.last_flood_time = std::max(entry.last_flood_time, drop_time);
    }
  }

  void update_state(const DirectedLink& link, Entry& entry, bool is_limit_needed) const {
    const TrackedLease* lease = leases_.find_best_lease(link);
    const LimitState state = select_state(link, entry, lease, is_limit_needed);
    if (std::exchange(entry.state, state) != state) entry.state_time = now_;
    entry.granted_pps = entry.is_limited() ? lease->status->limit().rate_pps() : 0;
  }

  LimitState select_state(const DirectedLink& link, const Entry& entry, const TrackedLease* lease,
                          bool is_limit_needed) const {
    using enum LimitState;
    if (lease != nullptr && lease->is_in_force()) return kLimited;
    if (!is_limit_needed) {
      const bool has_hold_ended = entry.last_flood_time < entry.rate_time - kLimitHoldTime &&
                                  entry.rate_time != TimePoint{};
      return has_hold_ended && link.direction == wire::DIRECTION_OUT &&
                     entry.kind == EntryKind::kIngress
                 ? kRetired
                 : kIdle;
    }
    const bool is_overdue = entry.state == kOrdered && now_ >= entry.state_time + kGracePeriod;
    return entry.state == kBlocked || is_overdue || (lease != nullptr && lease->is_declined())
               ? kBlocked
               : kOrdered;
  }

  void update_excess(const DirectedLink& link, Entry& entry) const {
    // An outbound link that stands in for an unprobed reentry may also carry another flood in
    // transit. Behind its own limit, the samples no longer show the reentry's part.
    const double pps = link.direction == wire::DIRECTION_OUT && !has_lease(link)
                           ? entry.get_offered_pps()
                           : entry.link_pps;
    const double remainder_pps =
        bound_remainder_pps(entry, get_upstream_state(table_.get_entries(), entry));
    const bool has_excess =
        entry.is_flooding() && pps > table_.get_threshold_pps(link) + remainder_pps;
    if (has_excess && !entry.has_excess) entry.excess_start_time = entry.rate_time;
    if (!has_excess && entry.has_excess) entry.excess_end_time = entry.rate_time;
    entry.has_excess = has_excess;
  }

  bool needs_limit(const DirectedLink& link, const Entry& entry) const {
    if (!has_recent_flood(link, entry)) return false;
    if (entry.kind == EntryKind::kIngress) return true;
    const UpstreamState upstream = get_upstream_state(table_.get_entries(), entry);
    if (has_lease(link)) {
      return !is_relieved(entry, upstream) || entry.is_in_hold_time();
    }
    if (!entry.has_excess || entry.is_rate_unknown) return false;
    const bool has_grace_ended = get_steady_duration(entry, upstream) >= kGracePeriod;
    if (entry.kind == EntryKind::kReentry) return upstream.has_blocked_entry || has_grace_ended;
    return has_grace_ended && link.direction == wire::DIRECTION_IN &&
           leases_.allows_fallback(link.asn) &&
           (entry.kind == EntryKind::kBoundary || upstream.has_blocked_entry);
  }

  DesiredLimits assign_rates(const std::vector<DirectedLink>& links, double tolerated_pps) {
    std::vector<double> demands_pps;
    for (const DirectedLink& link : links) {
      // Between pulses an entry keeps its rate, and therefore its share.
      Entry& entry = table_.get_entries().at(link);
      if (entry.is_flooding()) {
        entry.demand_pps = std::max(0.0, entry.link_pps - table_.get_threshold_pps(link));
      }
      demands_pps.push_back(entry.demand_pps);
    }
    const std::vector<double> shares = allocate_fair_shares(demands_pps, tolerated_pps);
    DesiredLimits limits;
    for (size_t index = 0; index < links.size(); ++index) {
      const DirectedLink& link = links[index];
      Entry& entry = table_.get_entries().at(link);
      if (entry.is_flooding() || entry.limit_pps == 0) {
        entry.limit_pps =
            std::max(kMinLimitPps, std::round(table_.get_baseline_pps(link) + shares[index]));
      }
      if (entry.kind != EntryKind::kIngress && entry.is_rate_unknown) {
        entry.limit_pps = std::max(entry.limit_pps, kMinUnsampledLimitPps);
      }
      limits[link] = {entry.rule, entry.limit_pps, get_placement(entry.kind), &entry.evidence,
                      entry.link_pps};
    }
    return limits;
  }

  EntryTable& table_;
  const LeaseController& leases_;
  TimePoint now_;
};

}  // namespace

DesiredLimits plan_limits(EntryTable& table, const LeaseController& leases, double tolerated_pps,
                          TimePoint now) {
  return LimitPlanner(table, leases, now).plan_limits(tolerated_pps);
}

}  // namespace bifrost
