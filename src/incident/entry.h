// What an incident knows about one named link.
#pragma once

#include <map>
#include <set>

#include "evidence/tally.h"
#include "packet/traffic_filter.h"

namespace bifrost {

// The time that a first entry's limit gets to show its effect further downstream.
inline constexpr Duration kGracePeriod = 5s;
inline constexpr Duration kLimitHoldTime = 60s;

struct Entry {
  EntryKind kind = EntryKind::kIngress;
  Asn upstream_asn;
  Confirmation confirmation;
  SampleSet evidence;
  // Absent until there are samples or a lease to derive it from.
  std::optional<TrafficFilter> rule;
  // The named links on which the link's samples first entered. For an ingress or a reentry, only
  // the samples that reentered count.
  std::set<DirectedLink> first_entries;
  bool has_own_excess = false;  // Samples that did not reenter have shown a flood, which lasts.

  double link_pps = 0;       // Offered on the link.
  double link_fraction = 1;  // The entry's part of `link_pps`.
  double peak_pps = 0;  // The link's highest reported rate, also from before this driver started.
  TimePoint rate_time;
  std::optional<TimePoint> rate_recovery_time;  // Of the first rate after a long time without one.
  bool is_rate_unknown = false;  // The link's probe has a gap; `link_pps` is the last known rate.
  double share = 0;
  // For a link without history: the part of the victim's baseline that it may carry.
  std::optional<double> max_baseline_pps;
  // Another bound on that baseline, which follows what other links report after the naming.
  std::optional<double> inferred_baseline_pps;
  std::optional<TimePoint> last_flood_time;
  // An outbound ingress that had no flood for the hold time. A new rise may be transit, so the link
  // must pass the flood test again.
  bool needs_flood_test = false;

  // Maintained by the limit planner.
  double limit_pps = 0;
  double granted_pps = 0;   // The rate of the limit in force, which the member's policy may raise.
  bool is_blocked = false;  // The entry needs a limit but cannot get one.
  std::optional<TimePoint> unlimited_since;
  std::optional<TimePoint> limited_since;

  double get_offered_pps() const { return link_pps * link_fraction; }
  bool is_flooding() const { return last_flood_time >= rate_time; }
};

using EntryMap = std::map<DirectedLink, Entry>;

}  // namespace bifrost
