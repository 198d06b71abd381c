// What an incident knows about one named link.
#pragma once

#include <limits>
#include <map>
#include <set>

#include "evidence/tally.h"
#include "packet/traffic_filter.h"

namespace bifrost {

// The time that a first entry's limit gets to show its effect further downstream.
inline constexpr Duration kGracePeriod = 5s;
inline constexpr Duration kLimitHoldTime = 60s;

// limit_planner.h has the transitions.
enum class LimitState {
  kIdle,     // The link needs no limit.
  kOrdered,  // It needs a limit that is not in force yet.
  kBlocked,  // Its member has declined the limit, or has not confirmed it for the grace period.
  kLimited,
  // An outbound ingress that had no flood for the hold time. A new rise may be transit, so the link
  // must pass the flood test again.
  kRetired,
};

struct ExitRate {
  double pps = std::numeric_limits<double>::infinity();  // Until the first report.
  double peak_pps = 0;
};

struct Entry {
  EntryKind kind = EntryKind::kIngress;  // entry_kinds.h has the transitions.
  Asn upstream_asn;
  Confirmation confirmation;
  SampleSet evidence;
  // Absent until there are samples or a lease to derive it from.
  std::optional<TrafficFilter> rule;
  // The named links on which the link's samples first entered. For an ingress or a reentry, only
  // the samples that reentered count.
  std::set<DirectedLink> first_entries;
  // The last known rates of the links on which repeated packets left before they reentered here.
  std::map<DirectedLink, ExitRate> exit_rates;
  // Samples have shown that a link with reentering packets is the first entry of a flood too.
  bool has_own_flood = false;
  // The last time at which such a link may have had a flood that its first entries do not explain.
  std::optional<TimePoint> hold_start_time;
  TimePoint naming_time;

  double link_pps = 0;        // Offered on the link.
  double link_error_pps = 0;  // The standard deviation of `link_pps`.
  double link_fraction = 1;   // The entry's part of `link_pps`.
  double peak_pps = 0;  // The link's highest reported rate, also from before this driver started.
  TimePoint rate_time;
  std::optional<TimePoint> rate_recovery_time;  // Of the first rate after a time without one.
  bool is_rate_unknown = false;  // The link's probe has a gap; `link_pps` is the last known rate.
  double share = 0;
  // For a link without history: the part of the victim's baseline that it may carry.
  std::optional<double> max_baseline_pps;
  // Another bound on that baseline, which follows what other links report after the naming.
  std::optional<double> inferred_baseline_pps;
  std::optional<TimePoint> last_flood_time;

  // Maintained by the limit planner.
  LimitState state = LimitState::kIdle;
  TimePoint state_time;     // Of the last change of `state`.
  bool has_excess = false;  // The link floods beyond what its first entries' limits pass.
  TimePoint excess_start_time;
  std::optional<TimePoint> excess_end_time;
  double demand_pps = 0;  // The excess for which `limit_pps` has a share of the tolerated rate.
  double limit_pps = 0;
  double granted_pps = 0;  // The rate of the limit in force, which the member's policy may raise.

  double get_offered_pps() const { return link_pps * link_fraction; }
  bool is_flooding() const { return last_flood_time >= rate_time; }
  bool is_in_hold_time() const { return hold_start_time > rate_time - kLimitHoldTime; }
  bool is_limited() const { return state == LimitState::kLimited; }
  bool awaits_limit() const {
    return state == LimitState::kOrdered || state == LimitState::kBlocked;
  }
};

using EntryMap = std::map<DirectedLink, Entry>;

}  // namespace bifrost
