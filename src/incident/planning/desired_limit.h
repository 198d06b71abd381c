// What planning asks of the lease controller.
#pragma once

#include <map>

#include "incident/sampling/link_counts.h"
#include "proto/incident.pb.h"

namespace bifrost {

// A limit ends this long after its flood.
inline constexpr Duration kLimitHoldTime = 65s;

struct LimitKey {
  DirectedLink link;
  TrafficFilter rule;
  auto operator<=>(const LimitKey&) const = default;
};

// Absent if the filter is invalid.
std::optional<LimitKey> parse_limit_key(const wire::IncidentFindings::Lease& lease);

// The latest count of a rule that showed no flood.
struct FloodPause {
  TimePoint time = TimePoint::min();
  TimePoint flood_time = TimePoint::min();  // The latest sign of the flood until then.
  double max_later_pps = 0;
};

// The highest recent flood threshold of a rule with classes, which follows the link's clients.
struct PeakThreshold {
  double pps = 0;
  TimePoint time = TimePoint::min();  // When the threshold was last at least half of `pps`.
};

// The fractions of a limit's packets that other limits count too: those of entries upstream, and
// those of a wider vector on the same link.
using LimitOverlaps = std::map<LimitKey, double>;

struct OwnCount {
  TimePoint time;
  double own_pps = 0;
};

struct DesiredLimit {
  wire::Limit limit;
  const SampleSet* evidence = nullptr;      // See may_create_lease().
  TimePoint flood_time = TimePoint::min();  // The latest sign of the flood.
  std::optional<LinkCount> count;           // Of the rule's match.
  LimitOverlaps overlaps;
  // The judged traffic before any limit, and at the victim. 0 if unknown.
  double flood_pps = 0;
  double delivered_pps = 0;
  double flood_threshold_pps = 0;  // See LimitDecision.
  FloodPause pause;
  PeakThreshold peak_threshold;
  bool corrects_flood_time = false;  // The signs after `pause` were proven traffic.
  std::optional<double> legitimate_loss;
  bool is_manual = false;          // An operator has ordered a limit on the link.
  bool hides_flood = false;        // Its count shows a flood that began behind the operator's rule.
  bool has_operator_rate = false;  // Not an estimate, so even a small change is sent at once.
  // A member without capacity may end these to make room, because this rule matches their floods.
  std::vector<std::string> replaceable_lease_ids;

  // The member of a sampled link checks its own exporter instead of the order's samples.
  bool may_create_lease() const { return evidence != nullptr || (count && count->is_sampled); }
  double get_peak_pps() const { return count ? count->peak_pps : 0; }
};

using DesiredLimits = std::map<LimitKey, DesiredLimit>;

}  // namespace bifrost
