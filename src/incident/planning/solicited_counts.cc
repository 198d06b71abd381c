#include "incident/planning/solicited_counts.h"

#include <ranges>

#include "incident/planning/observations.h"

namespace bifrost {
namespace {

// A transfer that starts under a rule is recognized within this time, and its rate meanwhile varies
// by less than this factor.
constexpr Duration kMaxLabellingDelay = 3 * kEvidenceWindow;
constexpr double kMaxTransferRateRatio = 4;
// Rates of replies that differ by less than this fraction are equal within their errors.
constexpr double kReplyMarginFraction = 0.2;

// True if requests explain all of the vector's replies, including the dropped ones, and the count
// of `lease` has them: it is most of them, or it is above the margin of that comparison and has
// not been constant.
bool explains_count(const TrafficGroup& solicited, const TrackedLease& lease) {
  return solicited.requested_pps > 0 && solicited.filter.pattern.sources.empty() && lease.count &&
         lease.count->offered_pps > kReplyMarginFraction * solicited.requested_pps &&
         (lease.count->offered_pps > solicited.requested_pps / 2 ||
          lease.min_peak_pps < (1 - kReplyMarginFraction) * lease.max_offered_pps);
}

// What the victim's samples show about the hosts of a solicited group on one link.
struct SampledHosts {
  double delivered_pps = 0;
  // The victim answers all their ports. A flood that forges such a host's address has others.
  bool are_all_answered = false;
};

SampledHosts find_sampled_hosts(const PlanInput& input, const DirectedLink& link,
                                const TrafficGroup& solicited) {
  const SampleStream& stream = *input.streams.front();
  const auto group =
      std::ranges::find(stream.found_groups, solicited.filter, &TrafficGroup::filter);
  const auto entry = std::ranges::find(stream.found.entries, EntryKey{link}, &ConfirmedEntry::key);
  if (group == stream.found_groups.end() || entry == stream.found.entries.end()) return {};
  const auto is_answered = [&](const Sample& sample) {
    const DigestInput& input = sample.input;
    return solicited.answered_keys.contains(
        {input.get_source(), input.get_source_port(), input.get_destination_port()});
  };
  const size_t index = group - stream.found_groups.begin();
  const GroupEvidence& evidence = entry->groups[index];
  return {entry->traffic[index].delivered_pps,
          evidence.is_confirmed && std::ranges::all_of(evidence.samples.samples, is_answered)};
}

// Returns the highest rate that the packets of `solicited` can offer to the rule of `lease`. A
// flood may forge their sources, but it does not slow down under the rule as a transfer does.
double bound_solicited_pps(const TrafficGroup& solicited, const TrackedLease& lease) {
  // Otherwise, a count that has neither paused nor halved is still the flood's.
  if (!explains_count(solicited, lease) && lease.pause.time == TimePoint::min() &&
      (!lease.count || lease.count->offered_pps > lease.max_offered_pps / 2)) {
    return 0;
  }
  if (solicited.requested_pps > 0) return solicited.requested_pps;
  return kMaxTransferRateRatio * std::max(lease.get_total_pps(), lease.status->limit().rate_pps());
}

// Returns upper bounds on the parts of the rate and the peak of `total` that are from `earlier`.
std::pair<double, double> bound_earlier_group(const PlanInput& input, const DirectedLink& link,
                                              const TrackedLease& lease,
                                              const TrafficGroup& earlier, const LinkCount& total) {
  const std::optional<LinkCount> part = input.counts.find_count(link, earlier.filter, input.now);
  const bool is_comparable = part && part->counted_duration >= kMinComparableDuration;
  const bool covers_peak = is_comparable && part->time - part->counted_duration <
                                                total.peak_time - kMinComparableDuration;
  double offered_pps = is_comparable ? part->offered_pps : INFINITY;
  double peak_pps = covers_peak ? part->peak_pps : INFINITY;
  if (!earlier.is_solicited || earlier.filter.pattern.sources.empty())
    return {offered_pps, peak_pps};

  // The count of a list of hosts restarts with each change, which ordinary clients cause often.
  const SampledHosts hosts = find_sampled_hosts(input, link, earlier);
  const double rule_pps = std::max(lease.get_total_pps(), lease.status->limit().rate_pps());
  // A rule drops all sources alike, so they have the same fraction of its input and its output.
  const bool are_minority = hosts.delivered_pps < rule_pps / 2;
  if (are_minority && !is_comparable) offered_pps = total.offered_pps / 2;
  if (!hosts.are_all_answered || are_minority)
    offered_pps = std::min(offered_pps, bound_solicited_pps(earlier, lease));
  if (is_comparable || are_minority)
    peak_pps = std::max(part ? part->peak_pps : 0, kMaxTransferRateRatio / 2 * rule_pps);
  return {offered_pps, peak_pps};
}

// For a new limit, count_group() takes an uncertain difference for 0. That would end the limit of
// `lease` during its flood, so this returns a lower bound. Absent if `group` overlaps no other.
std::optional<LinkCount> bound_overlapped_count(const PlanInput& input, const DirectedLink& link,
                                                const TrackedLease& lease,
                                                const TrafficGroup& group) {
  const std::vector<TrafficGroup>& groups = input.streams.front()->groups;
  const auto own = std::ranges::find_if(groups, [&](const TrafficGroup& each) {
    return each.filter == group.filter && each.is_overlapped;
  });
  const std::optional<LinkCount> total = count_filter(input.counts, link, groups, group, input.now);
  if (!group.is_overlapped || own == groups.end() || !total) return std::nullopt;
  LinkCount rest = *total;
  for (const TrafficGroup& earlier : std::ranges::subrange(groups.begin(), own)) {
    if (!may_overlap(group.filter, earlier.filter)) continue;
    const auto [offered_pps, peak_pps] = bound_earlier_group(input, link, lease, earlier, *total);
    rest.offered_pps = std::max(0.0, rest.offered_pps - offered_pps);
    rest.peak_pps -= peak_pps;
  }
  // A small difference between two peaks may be their error.
  if (rest.peak_pps <= std::max(rest.offered_pps, total->peak_pps / 2)) {
    rest.peak_pps = rest.offered_pps;
    rest.peak_time = rest.time;
  }
  return rest;
}

}  // namespace

LinkCount remove_solicited_traffic(const PlanInput& input, const DirectedLink& link,
                                   const TrackedLease& lease, const TrafficGroup& group,
                                   LinkCount count) {
  if (const auto rest = bound_overlapped_count(input, link, lease, group)) count = *rest;
  double max_host_pps = 0;
  for (const TrafficGroup& solicited : input.streams.front()->groups) {
    if (!solicited.is_solicited || !may_overlap(group.filter, solicited.filter)) continue;
    const double max_pps = bound_solicited_pps(solicited, lease);
    if (solicited.filter.pattern.sources.empty()) {
      count.offered_pps -= std::min(solicited.requested_pps, max_pps);
      count.peak_pps -= std::min(solicited.requested_pps, max_pps);
      continue;
    }
    max_host_pps +=
        find_sampled_hosts(input, link, solicited).are_all_answered ? INFINITY : max_pps;
  }
  const auto narrowed = input.counts.find_narrowed_count(link, group.filter, input.now);
  if (narrowed && group.is_signature && count.offered_pps - narrowed->offered_pps <= max_host_pps) {
    count.offered_pps = std::min(count.offered_pps, narrowed->offered_pps);
    count.peak_pps = std::min(count.peak_pps, narrowed->peak_pps);
    count.peak_time = narrowed->peak_time;
    count.counted_duration = narrowed->counted_duration;
  }
  return count;
}

bool has_solicited_rise(const PlanInput& input, const LimitKey& key, const FloodPause& pause,
                        const LinkCount& rule_count, const LinkCount& flood_count,
                        double threshold_pps) {
  const auto is_solicited = [&](const TrafficGroup& group) {
    return group.is_solicited && may_overlap(key.rule, group.filter);
  };
  return pause.time > input.now - kMaxLabellingDelay && rule_count.offered_pps > threshold_pps &&
         flood_count.offered_pps <= threshold_pps &&
         flood_count.counted_duration >= kMinComparableDuration &&
         pause.max_later_pps <= kMaxTransferRateRatio * rule_count.offered_pps &&
         std::ranges::any_of(input.streams.front()->groups, is_solicited);
}

}  // namespace bifrost
