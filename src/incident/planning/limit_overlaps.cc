#include "incident/planning/limit_overlaps.h"

#include <cmath>
#include <ranges>

#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

constexpr double kMaxDeviationCount = 3;

using LimitKeys = std::vector<const LimitKey*>;

// The limits to which one limit leaves the packets that both count.
struct OverlapCandidates {
  LimitKeys wider_limits;  // On the same link.
  std::map<DirectedLink, LimitKeys> upstream_limits;
};

// The samples that match one limit.
struct OverlapTally {
  size_t sample_count = 0;
  double weight = 0;
  double transit_weight = 0;  // Of the samples that entered elsewhere and match no wider limit.
  std::map<LimitKey, double> wider_weights;
  std::map<LimitKey, double> upstream_weights;
};

// A strict order, so that two rules never leave their common packets to each other.
bool has_wider_vector(const TrafficFilter& wider, const TrafficFilter& rule) {
  return wider.vector != rule.vector && wider.destination.overlaps(rule.destination) &&
         (rule.vector == wire::VECTOR_FRAGMENT || intersects_as_wider(wider, rule));
}

OverlapCandidates list_candidates(std::span<SampleStream* const> streams,
                                  const DesiredLimits& limits, const LimitKey& key) {
  OverlapCandidates candidates;
  for (auto other = limits.lower_bound({key.link});
       other != limits.end() && other->first.link == key.link; ++other) {
    if (has_wider_vector(other->first.rule, key.rule))
      candidates.wider_limits.push_back(&other->first);
  }
  if (!has_transit(streams, key.link, limits.at(key).limit.placement())) return candidates;
  for (const LimitKey& other : limits | std::views::keys) {
    if (other.link == key.link || !other.rule.destination.overlaps(key.rule.destination)) continue;
    LimitKeys& keys = candidates.upstream_limits[other.link];
    keys.insert(other.rule == key.rule ? keys.begin() : keys.end(), &other);
  }
  return candidates;
}

bool matches_packet(const TrafficFilter& rule, const ObservedPacket& packet) {
  return packet.ttl ? rule.matches_with_ttl(packet.input, *packet.ttl) : rule.matches(packet.input);
}

const LimitKey* find_matching_limit(const LimitKeys& keys, const ObservedPacket& packet) {
  const auto found = std::ranges::find_if(
      keys, [&](const LimitKey* key) { return matches_packet(key->rule, packet); });
  return found == keys.end() ? nullptr : *found;
}

// Returns, by sample, the link of its first entry. Null if that is unknown.
std::vector<const DirectedLink*> list_first_entries(const EvidenceWindow::Round& round) {
  std::vector<const DirectedLink*> links(round.result->get_sample_count());
  for (const auto& [entry, attribution] : round.attributions) {
    if (entry.kind != EntryKind::kIngress && entry.kind != EntryKind::kBoundary) continue;
    for (const uint32_t sample : attribution.samples) links[sample] = &entry.link;
  }
  return links;
}

// Copies of a packet also match on links that are not on the same path.
bool has_entered_elsewhere(const EvidenceWindow::Round& round,
                           std::span<const DirectedLink* const> first_entries, uint32_t sample,
                           const DirectedLink& link) {
  return first_entries[sample] != nullptr && *first_entries[sample] != link &&
         !round.has_several_paths[sample];
}

OverlapTally count_overlaps(const EvidenceWindow& window, const LimitKey& key,
                            const OverlapCandidates& candidates) {
  OverlapTally tally;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    const LinkObservation* observation = round.result->find_link(key.link);
    if (observation == nullptr) continue;
    std::vector<const DirectedLink*> entries;
    if (!candidates.upstream_limits.empty()) entries = list_first_entries(round);
    for (const uint32_t sample : observation->matched_samples) {
      const ObservedPacket packet = round.result->get_samples().get_packet(sample);
      if (packet.weight_pps <= 0 || !matches_packet(key.rule, packet)) continue;
      ++tally.sample_count;
      tally.weight += packet.weight_pps;
      if (const LimitKey* wider = find_matching_limit(candidates.wider_limits, packet)) {
        tally.wider_weights[*wider] += packet.weight_pps;
        continue;
      }
      if (entries.empty() || !has_entered_elsewhere(round, entries, sample, key.link)) continue;
      tally.transit_weight += packet.weight_pps;
      const auto keys = candidates.upstream_limits.find(*entries[sample]);
      if (keys == candidates.upstream_limits.end()) continue;
      if (const LimitKey* upstream = find_matching_limit(keys->second, packet))
        tally.upstream_weights[*upstream] += packet.weight_pps;
    }
  }
  return tally;
}

// Uses the first stream that has enough samples, or else the victim's own.
OverlapTally count_overlaps(std::span<SampleStream* const> streams, const LimitKey& key,
                            const OverlapCandidates& candidates) {
  OverlapTally own_tally;
  for (const SampleStream* stream : streams) {
    OverlapTally tally = count_overlaps(stream->window, key, candidates);
    if (tally.sample_count >= kMinGroupSampleCount) return tally;
    if (stream == streams.front()) own_tally = std::move(tally);
  }
  return own_tally;
}

// A wider rule removes all but `passed_fraction` of the common packets from the samples. The
// `previous_fraction`, which may be from before that rule, stays unless the samples contradict it.
double update_fraction(double previous_fraction, double sampled_fraction, size_t sample_count,
                       double passed_fraction) {
  const auto get_error = [&](double fraction) {
    return kMaxDeviationCount *
           std::sqrt(fraction * (1 - fraction) / static_cast<double>(sample_count));
  };
  if (previous_fraction >= 1) return sampled_fraction;
  const double common_fraction = previous_fraction * passed_fraction;
  const double min_fraction = common_fraction / (common_fraction + 1 - previous_fraction);
  const bool is_consistent = sampled_fraction >= min_fraction - get_error(min_fraction) &&
                             sampled_fraction <= previous_fraction + get_error(previous_fraction);
  return is_consistent ? previous_fraction : sampled_fraction;
}

LimitOverlaps update_overlaps(LimitOverlaps previous, const LimitKey& key,
                              const OverlapCandidates& candidates, OverlapTally tally,
                              const LeaseSet& leases) {
  if (tally.sample_count == 0) return previous;
  LimitOverlaps overlaps;
  for (const LimitKey* wider : candidates.wider_limits) {
    const TrackedLease* lease = leases.find_enforced_lease(*wider);
    overlaps[*wider] =
        update_fraction(previous[*wider], tally.wider_weights[*wider] / tally.weight,
                        tally.sample_count, lease == nullptr ? 1 : lease->get_passed_fraction());
  }
  if (tally.sample_count < kMinGroupSampleCount) {
    std::erase_if(previous, [&](const auto& element) { return element.first.link == key.link; });
    overlaps.merge(previous);
    return overlaps;
  }
  // A rule passes clients first, so the samples overstate the transit of entries without a limit.
  double limited_weight = 0;
  for (const double weight : tally.upstream_weights | std::views::values) limited_weight += weight;
  for (const auto& [upstream, weight] : tally.upstream_weights)
    overlaps[upstream] = weight / limited_weight * tally.transit_weight / tally.weight;
  return overlaps;
}

// Returns what the member of an outbound limit receives and does not send on a link without such a
// limit. Infinite if a count is missing.
double bound_transit_pps(const EvidenceWindow& window, const LinkCounts& counts, TimePoint now,
                         const DesiredLimits& limits, const LimitKey& key) {
  constexpr double kMaxCountRatio = 1.05;  // Probes count the same packets over different seconds.
  if (window.get_rounds().empty()) return INFINITY;
  const MemberObservation* member = window.get_rounds().back().result->find_member(key.link.asn);
  if (member == nullptr || !member->unprobed_peers.empty()) return INFINITY;
  double transit_pps = 0;
  // The counts also have the links that were idle in the latest round of samples.
  for (const DirectedLink& link : counts.list_links(key.link.asn)) {
    const bool is_inbound = link.direction == wire::DIRECTION_IN;
    if (!is_inbound && limits.contains({link, key.rule})) continue;
    const std::optional<LinkCount> count = counts.find_count(link, key.rule, now);
    if (!count) return INFINITY;
    transit_pps += (is_inbound ? kMaxCountRatio : -1) * count->offered_pps;
  }
  return std::max(0.0, transit_pps);
}

// Counts are newer than samples, so they show first that transit has been limited or rerouted.
void reduce_transit(const DesiredLimits& limits, const LimitKey& key, double max_transit_pps,
                    DesiredLimit& limit) {
  if (!limit.count) return;
  double transit_pps = 0;
  for (const auto& [other, fraction] : limit.overlaps) {
    if (other.link == key.link) continue;
    transit_pps += fraction * limit.count->offered_pps;
    // A paused flood uses its share on no other path, and needs it at its next pulse.
    const auto upstream = limits.find(other);
    if (upstream == limits.end()) continue;
    if (const std::optional<LinkCount>& count = upstream->second.count)
      max_transit_pps += std::max(0.0, upstream->second.limit.rate_pps() - count->offered_pps);
  }
  if (transit_pps <= max_transit_pps) return;
  for (auto& [other, fraction] : limit.overlaps) {
    if (other.link != key.link) fraction *= max_transit_pps / transit_pps;
  }
}

}  // namespace

bool has_transit(const DirectedLink& link, wire::Placement placement) {
  return link.direction == wire::DIRECTION_OUT || placement == wire::PLACEMENT_FALLBACK;
}

bool has_transit(std::span<SampleStream* const> streams, const DirectedLink& link,
                 wire::Placement placement) {
  for (const SampleStream* stream : streams) {
    for (const EvidenceWindow::Round& round : stream->window.get_rounds()) {
      const LinkObservation* observation = round.result->find_link(link);
      if (observation != nullptr && observation->has_transit()) return true;
    }
  }
  return has_transit(link, placement);
}

std::optional<OwnTraffic> measure_own_traffic(const EvidenceWindow& window, const LimitKey& key) {
  constexpr size_t kSufficientSampleCount = 400;  // The standard error is then 5%.
  size_t sample_count = 0;
  std::vector<const WeightedSamples*> sample_sets;
  double weight = 0;
  double own_weight = 0;
  for (const EvidenceWindow::Round& round : window.get_rounds() | std::views::reverse) {
    const LinkObservation* observation = round.result->find_link(key.link);
    if (observation == nullptr || round.result->get_samples().is_partial) continue;
    const std::vector<const DirectedLink*> entries = list_first_entries(round);
    for (const uint32_t sample : observation->matched_samples) {
      const ObservedPacket packet = round.result->get_samples().get_packet(sample);
      if (packet.weight_pps <= 0 || !matches_packet(key.rule, packet)) continue;
      ++sample_count;
      weight += packet.weight_pps;
      if (!has_entered_elsewhere(round, entries, sample, key.link)) own_weight += packet.weight_pps;
    }
    sample_sets.push_back(&round.result->get_samples());
    if (sample_count >= kSufficientSampleCount) break;
  }
  if (sample_count < kMinGroupSampleCount) return std::nullopt;
  return OwnTraffic{own_weight * get_pps_per_packet(sample_sets), own_weight / weight};
}

void measure_overlaps(std::span<SampleStream* const> streams, const LeaseSet& leases,
                      const LinkCounts& counts, TimePoint now, DesiredLimits& limits) {
  for (auto& [key, limit] : limits) {
    const OverlapCandidates candidates = list_candidates(streams, limits, key);
    if (candidates.wider_limits.empty() && candidates.upstream_limits.empty()) continue;
    const TrackedLease* lease = leases.find_counted_lease(key);
    limit.overlaps = update_overlaps(lease == nullptr ? LimitOverlaps() : lease->overlaps, key,
                                     candidates, count_overlaps(streams, key, candidates), leases);
    if (key.link.direction == wire::DIRECTION_OUT && !limit.overlaps.empty()) {
      reduce_transit(limits, key,
                     bound_transit_pps(streams.front()->window, counts, now, limits, key), limit);
    }
  }
}

double sum_traversing_pps(const LeaseSet& leases, const LimitKey& key, double judged_pps,
                          bool includes_other_vectors) {
  const TrackedLease* lease = leases.find_counted_lease(key);
  if (lease == nullptr || !lease->count) return judged_pps;
  judged_pps = std::min(judged_pps, lease->bound_own_peak_pps());
  double sum_pps = judged_pps;
  if (includes_other_vectors && leases.applies_all_rules(key.link)) {
    for (const TrackedLease& other : leases.find_link_leases(key.link) | std::views::values) {
      const auto overlap = other.overlaps.find(key);
      if (other.count && overlap != other.overlaps.end())
        sum_pps += overlap->second * other.count->peak_pps;
    }
  }
  sum_pps = std::min(sum_pps, leases.get_exclusive_peak_pps(key.link, *lease));
  for (const auto& [other, fraction] : lease->overlaps) {
    const TrackedLease* upstream = leases.find_counted_lease(other);
    if (other.rule != key.rule || upstream == nullptr) continue;
    // Only a part of that flood may take this link.
    const double arriving_pps = fraction * lease->count->offered_pps;
    const double passed_fraction = upstream->is_in_force() ? upstream->get_passed_fraction() : 1;
    if (passed_fraction == 0) continue;
    sum_pps += std::min(arriving_pps / passed_fraction,
                        leases.get_exclusive_peak_pps(other.link, *upstream));
  }
  return std::max(sum_pps, judged_pps);
}

}  // namespace bifrost
