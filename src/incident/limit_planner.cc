#include "incident/limit_planner.h"

#include <cmath>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// Applies when neither the link's probe nor the rule's drop counter shows whether the flood lasts.
constexpr Duration kUnobservedHoldTime = 10min;
constexpr double kMinLimitPps = 1;
// While its probe is down, a limit behind a first entry passes enough for the victim to sample.
constexpr double kMinUnsampledLimitPps = 10;

wire::Placement get_placement(EntryKind kind) {
  if (kind == EntryKind::kIngress) return wire::PLACEMENT_INGRESS;
  return kind == EntryKind::kReentry ? wire::PLACEMENT_REENTRY : wire::PLACEMENT_FALLBACK;
}

// The state of the first entries whose packets cross a link further downstream.
struct UpstreamState {
  double allowed_pps = 0;  // The sum of their limits.
  TimePoint last_limit_time;
  bool has_unlimited_entry = false;
  bool has_blocked_entry = false;
};

class LimitPlanner {
 public:
  LimitPlanner(EntryTable& table, const LeaseController& leases, TimePoint now)
      : table_(table), leases_(leases), now_(now) {}

  DesiredLimits plan_limits(double tolerated_pps) {
    std::vector<DirectedLink> links;
    for (auto& [link, entry] : table_.get_entries()) {
      const TrackedLease* lease = leases_.find_best_lease(link);
      update_start_time(entry.limited_since, lease != nullptr && lease->is_in_force(), now_);
      entry.granted_pps = entry.limited_since ? lease->status->limit().rate_pps() : 0;
      if (entry.kind == EntryKind::kIngress && plan_ingress(link, entry)) links.push_back(link);
    }
    for (auto& [link, entry] : table_.get_entries()) {
      if (entry.kind != EntryKind::kIngress && plan_downstream(link, entry)) links.push_back(link);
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
    if (entry.last_flood_time > now_ - kLimitHoldTime) return true;
    // A probe that has just started reports a rate of 0, so the first rates after an outage do not
    // show that the flood has ended.
    const bool is_recovering = entry.rate_recovery_time > entry.rate_time - kGracePeriod;
    if (!entry.is_rate_unknown && !is_recovering) return false;
    const std::optional<TimePoint> last_drop_time = leases_.find_best_lease(link)->last_drop_time;
    return last_drop_time ? last_drop_time > now_ - kLimitHoldTime
                          : entry.last_flood_time > now_ - kUnobservedHoldTime;
  }

  bool plan_ingress(const DirectedLink& link, Entry& entry) const {
    const bool needs_limit = has_recent_flood(link, entry);
    const TrackedLease* lease = leases_.find_best_lease(link);
    update_start_time(entry.unlimited_since, needs_limit && !entry.limited_since, now_);
    entry.is_blocked = entry.unlimited_since && ((lease != nullptr && lease->is_declined()) ||
                                                 now_ - *entry.unlimited_since >= kGracePeriod);
    return needs_limit;
  }

  bool plan_downstream(const DirectedLink& link, Entry& entry) const {
    const UpstreamState upstream = get_upstream_state(entry);
    // An outbound link that stands in for an unprobed reentry may also carry another flood in
    // transit. Behind its own limit, the samples no longer show the reentry's part.
    const double pps = link.direction == wire::DIRECTION_OUT && !has_lease(link)
                           ? entry.get_offered_pps()
                           : entry.link_pps;
    const bool has_excess =
        entry.is_flooding() && pps > table_.get_threshold_pps(link) + 2 * upstream.allowed_pps;
    // Time without a rate does not count: a resumed probe first reports its backlog.
    update_start_time(entry.unlimited_since, has_excess && !entry.is_rate_unknown, entry.rate_time);
    entry.is_blocked = false;
    if (!has_recent_flood(link, entry)) return false;
    if (has_lease(link)) {
      const bool is_limited_upstream = upstream.allowed_pps > 0 && !upstream.has_unlimited_entry &&
                                       entry.kind != EntryKind::kBoundary;
      return has_excess || !is_limited_upstream;
    }
    if (!entry.unlimited_since) return false;
    const bool has_grace_ended =
        entry.rate_time >=
        std::max(*entry.unlimited_since, upstream.last_limit_time) + kGracePeriod;
    if (entry.kind == EntryKind::kReentry) return upstream.has_blocked_entry || has_grace_ended;
    return has_grace_ended && link.direction == wire::DIRECTION_IN &&
           leases_.allows_fallback(link.asn) &&
           (entry.kind == EntryKind::kBoundary || upstream.has_blocked_entry);
  }

  UpstreamState get_upstream_state(const Entry& entry) const {
    UpstreamState state;
    for (const DirectedLink& link : entry.first_entries) {
      const Entry& first_entry = table_.get_entries().at(link);
      if (first_entry.kind != EntryKind::kIngress) continue;
      state.has_unlimited_entry |= first_entry.unlimited_since.has_value();
      state.has_blocked_entry |= first_entry.is_blocked;
      if (!first_entry.limited_since) continue;
      // A member that overstates its limit must not keep other links from being limited.
      state.allowed_pps += std::min(first_entry.granted_pps, 10 * first_entry.limit_pps);
      state.last_limit_time = std::max(state.last_limit_time, *first_entry.limited_since);
    }
    return state;
  }

  static void update_start_time(std::optional<TimePoint>& start, bool is_true, TimePoint time) {
    start = is_true ? std::optional(start.value_or(time)) : std::nullopt;
  }

  DesiredLimits assign_rates(const std::vector<DirectedLink>& links, double tolerated_pps) {
    std::vector<double> excess_pps;
    for (const DirectedLink& link : links) {
      const Entry& entry = table_.get_entries().at(link);
      const double link_excess_pps = entry.link_pps - table_.get_threshold_pps(link);
      excess_pps.push_back(entry.is_flooding() ? std::max(0.0, link_excess_pps) : 0);
    }
    const std::vector<double> shares = allocate_fair_shares(excess_pps, tolerated_pps);
    DesiredLimits limits;
    for (size_t index = 0; index < links.size(); ++index) {
      const DirectedLink& link = links[index];
      Entry& entry = table_.get_entries().at(link);
      // Between pulses an entry keeps its rate.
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
