#include "incident/planning/flood_counts.h"

#include <ranges>

#include "common/protocol_limits.h"
#include "incident/planning/observations.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// A transfer that starts under a rule is recognized within this time.
constexpr Duration kMaxLabellingDelay = 3 * kEvidenceWindow;
// Meanwhile its rate varies by less than this factor. One that reacts to loss also stays below this
// multiple of the rule's rate.
constexpr double kMaxTransferRateRatio = 4;
// The highest second of a steady rate is below this multiple of it.
constexpr double kMaxSteadyPeakRatio = 1.25;

// For a new limit, count_group() takes an uncertain difference for 0. That would end a limit during
// its flood, so this returns a lower bound. Absent if `group` overlaps no other.
std::optional<LinkCount> bound_overlapped_count(const PlanInput& input, const DirectedLink& link,
                                                const TrafficGroup& group) {
  const std::vector<TrafficGroup>& groups = input.streams.front()->groups;
  const auto own = std::ranges::find_if(groups, [&](const TrafficGroup& each) {
    return each.filter == group.filter && each.is_overlapped;
  });
  const std::optional<LinkCount> total = count_filter(input.counts, link, groups, group, input.now);
  if (!group.is_overlapped || own == groups.end() || !total) return std::nullopt;
  LinkCount rest = *total;
  for (const TrafficGroup& earlier : std::ranges::subrange(groups.begin(), own)) {
    if (!intersects_as_wider(group.filter, earlier.filter)) continue;
    const std::optional<LinkCount> part = input.counts.find_count(link, earlier.filter, input.now);
    const bool is_comparable = part && part->counted_duration >= kMinComparableDuration;
    const bool covers_peak = is_comparable && part->time - part->counted_duration <
                                                  total->peak_time - kMinComparableDuration;
    rest.offered_pps = is_comparable ? std::max(0.0, rest.offered_pps - part->offered_pps) : 0;
    rest.peak_pps -= covers_peak ? part->peak_pps : INFINITY;
  }
  // A small difference between two peaks may be their error.
  if (rest.peak_pps <= std::max(rest.offered_pps, total->peak_pps / 2)) {
    rest.peak_pps = rest.offered_pps;
    rest.peak_time = rest.time;
  }
  return rest;
}

}  // namespace

LinkCount bound_flood_count(const PlanInput& input, const DirectedLink& link,
                            const TrackedLease& lease, const TrafficGroup& group, LinkCount count) {
  const double fraction = input.streams.front()->get_unproven_fraction(link, group.filter);
  std::optional<LinkCount> total = bound_overlapped_count(input, link, group);
  if (total) {
    count = *total;
    count.offered_pps *= fraction;
    count.peak_pps *= fraction;
  }
  if (fraction == 1 || link.direction == wire::DIRECTION_OUT) return count;
  if (!total) total = input.counts.find_count(link, group.filter, input.now);
  // A pulse between two rounds has no samples, but it exceeds the proven traffic.
  const double rule_pps = std::max(lease.get_total_pps(), lease.status->limit().rate_pps());
  const double max_proven_pps = (1 - fraction) * std::max(kMaxSteadyPeakRatio * total->offered_pps,
                                                          kMaxTransferRateRatio * rule_pps);
  count.peak_pps = std::max(count.peak_pps, total->peak_pps - max_proven_pps);
  return count;
}

bool has_proven_rise(const PlanInput& input, const LimitKey& key, const FloodPause& pause,
                     const LinkCount& rule_count, const LinkCount& flood_count,
                     double threshold_pps) {
  return pause.time > input.now - kMaxLabellingDelay && rule_count.offered_pps > threshold_pps &&
         flood_count.offered_pps <= threshold_pps &&
         flood_count.counted_duration >= kMinComparableDuration &&
         pause.max_later_pps <= kMaxTransferRateRatio * rule_count.offered_pps &&
         input.streams.front()->get_unproven_fraction(key.link, key.rule) < 1;
}

}  // namespace bifrost
