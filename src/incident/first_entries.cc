#include "incident/first_entries.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr double kDefaultMinLimitPps = 100;  // The lowest rate that the default policy grants.

}  // namespace

UpstreamState get_upstream_state(const EntryMap& entries, const Entry& entry) {
  UpstreamState state;
  for (const DirectedLink& link : entry.first_entries) {
    const Entry& first_entry = entries.at(link);
    if (first_entry.kind != EntryKind::kIngress) continue;
    state.has_flooding_entry |= first_entry.last_flood_time >= entry.rate_time;
    state.has_unlimited_entry |= first_entry.awaits_limit();
    state.has_blocked_entry |= first_entry.state == LimitState::kBlocked;
    if (!first_entry.is_limited()) continue;
    // A member that overstates its limit must not keep other links from being limited.
    state.granted_pps += std::min(first_entry.granted_pps,
                                  std::max(10 * first_entry.limit_pps, kDefaultMinLimitPps));
    state.last_limit_time = std::max(state.last_limit_time, first_entry.state_time);
  }
  return state;
}

void record_exit_rates(const RoundResult& round, const FloodPath& path, Entry& entry) {
  for (auto& [link, rate] : entry.exit_rates) {
    const LinkObservation* exit = round.find_link(link);
    if (!round.get_members().contains(link.asn) || (exit != nullptr && exit->has_gap)) continue;
    rate.pps = exit != nullptr && exit->rates ? exit->rates->offered_pps() : 0;
    rate.peak_pps = get_peak_pps(path, link);
  }
}

double bound_remainder_pps(const Entry& entry, const UpstreamState& upstream) {
  const double max_passed_pps = 2 * upstream.granted_pps;
  if (entry.exit_rates.empty()) return max_passed_pps;
  // The exits' probes count the same packets as the link's, in slightly different windows.
  double exit_pps = entry.link_error_pps;
  for (const auto& [link, rate] : entry.exit_rates) {
    // A link that never came near an exit's peak receives only a part of its traffic.
    const double max_pps = 2 * entry.peak_pps;
    exit_pps += rate.peak_pps > max_pps ? rate.pps * max_pps / rate.peak_pps : rate.pps;
  }
  return std::min(exit_pps, max_passed_pps);
}

Duration get_steady_duration(const Entry& entry, const UpstreamState& upstream) {
  return entry.rate_time -
         std::max({entry.naming_time, entry.excess_start_time,
                   entry.excess_end_time.value_or(TimePoint{}), upstream.last_limit_time,
                   entry.rate_recovery_time.value_or(TimePoint{})});
}

bool is_relieved(const Entry& entry, const UpstreamState& upstream) {
  if (entry.has_excess || upstream.granted_pps == 0) return false;
  // No flood enters on a fallback's link.
  if (entry.kind > EntryKind::kReentry) {
    return entry.kind == EntryKind::kAdjacent && upstream.is_limited();
  }
  return upstream.has_flooding_entry && !entry.has_own_flood &&
         get_steady_duration(entry, upstream) >= kEvidenceWindow;
}

}  // namespace bifrost
