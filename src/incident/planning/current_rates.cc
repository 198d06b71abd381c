#include "incident/planning/current_rates.h"

#include "evidence/routing_loops.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

auto list_entry_lists(wire::IncidentFindings& findings) {
  return std::array{findings.mutable_ingress(), findings.mutable_reentries(),
                    findings.mutable_boundaries(), findings.mutable_undecided_entries(),
                    findings.mutable_minor_entries()};
}

// `traffic` has one element for each of `groups`.
double sum_other_vectors(std::span<const LinkTraffic> traffic, std::span<const TrafficGroup> groups,
                         Vector vector) {
  double pps = 0;
  for (size_t index = 0; index < std::min(traffic.size(), groups.size()); ++index) {
    if (groups[index].filter.vector != vector) pps += traffic[index].delivered_pps;
  }
  return pps;
}

// Returns the fraction of the samples of `filter` on `link`, by weight, that entered elsewhere.
double measure_transit_fraction(const EvidenceWindow& window, const DirectedLink& link,
                                const TrafficFilter& filter) {
  constexpr size_t kSufficientSampleCount = 1024;
  size_t sample_count = 0;
  double total_weight = 0;
  double transit_weight = 0;
  for (const EvidenceWindow::Round& round : window.get_rounds() | std::views::reverse) {
    const LinkObservation* observation = round.result->find_link(link);
    if (observation == nullptr || sample_count >= kSufficientSampleCount) continue;
    const auto starts_here = [&](uint32_t sample, EntryKind kind) {
      const auto entry = round.attributions.find({link, kind});
      return entry != round.attributions.end() &&
             std::ranges::binary_search(entry->second.samples, sample);
    };
    const WeightedSamples& samples = round.result->get_samples();
    for (const uint32_t sample : observation->matched_samples) {
      if (!filter.matches(samples.samples[sample].input)) continue;
      ++sample_count;
      total_weight += samples.details[sample].weight;
      if (!starts_here(sample, EntryKind::kIngress) && !starts_here(sample, EntryKind::kBoundary) &&
          !starts_here(sample, EntryKind::kReentry))
        transit_weight += samples.details[sample].weight;
    }
  }
  return sample_count >= kMinGroupSampleCount && total_weight > 0 ? transit_weight / total_weight
                                                                  : 0;
}

double estimate_lease_drops(const TrackedLease& lease) {
  if (!lease.is_in_force() || !lease.count) return 0;
  return std::max(0.0, lease.count->offered_pps - lease.status->limit().rate_pps());
}

// Returns `counted_pps`, the count of `filter` on `link`, without its transit.
double subtract_transit(const RateSources& sources, const DirectedLink& link,
                        const TrafficFilter& filter, double counted_pps) {
  const EvidenceWindow& window = sources.stream.window;
  const bool has_transit = std::ranges::any_of(window.get_rounds(), [&](const auto& round) {
    const LinkObservation* observation = round.result->find_link(link);
    return observation != nullptr && observation->has_transit();
  });
  if (!has_transit) return counted_pps;
  double passed_pps = counted_pps;
  double transit_pps = 0;
  // The samples lack what a rule drops, which is like what it passes. A port's rule spares the
  // members.
  for (const auto& [key, lease] : sources.leases.find_link_leases(link)) {
    if (!intersects_as_wider(filter, key.rule)) continue;
    const double dropped_pps = std::min(passed_pps, estimate_lease_drops(lease));
    passed_pps -= dropped_pps;
    if (link.direction == wire::DIRECTION_OUT)
      transit_pps += dropped_pps * measure_transit_fraction(window, link, key.rule);
  }
  transit_pps += passed_pps * measure_transit_fraction(window, link, filter);
  return std::max(0.0, counted_pps - transit_pps);
}

double estimate_other_vector_pps(const RateSources& sources,
                                 const wire::IncidentFindings::Entry& entry, Vector vector) {
  const DirectedLink link = get_directed_link(entry);
  TrafficFilter filter = sources.filter;
  filter.vector = vector;
  if (const auto count = sources.counts.find_count(link, filter, sources.now)) {
    return std::max(
        0.0, entry.offered_pps() - subtract_transit(sources, link, filter, count->offered_pps));
  }
  for (const ConfirmedEntry& found : sources.stream.found.entries) {
    if (found.key.link == link)
      return sum_other_vectors(found.traffic, sources.stream.groups, vector);
  }
  return 0;
}

// Rules may overlap, so the one that drops the most stands for all of `link`.
double estimate_link_drops(const RateSources& sources, const DirectedLink& link) {
  double dropped_pps = 0;
  for (const auto& [key, lease] : sources.leases.find_link_leases(link)) {
    dropped_pps = std::max(dropped_pps, estimate_lease_drops(lease));
  }
  return dropped_pps;
}

// True if a routing loop, and not an entry, causes most of the sampled packets of `link`.
bool returns_loop(const EvidenceWindow& window, const DirectedLink& link) {
  size_t match_count = 0;
  size_t entry_count = 0;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    if (const LinkObservation* observation = round.result->find_link(link))
      match_count += observation->matched_samples.size();
    if (const auto entry = round.attributions.find({link}); entry != round.attributions.end())
      entry_count += entry->second.samples.size();
  }
  return 2 * entry_count < match_count;
}

struct UnmatchedSamples {
  double min_packet_fraction = 0;  // Their packets, relative to the passes of all samples.
  size_t looped_count = 0;
};

// Measures the samples that match none of `links`.
UnmatchedSamples measure_unmatched_samples(const EvidenceWindow& window,
                                           std::span<const DirectedLink> links) {
  double total_weight = 0;
  double unmatched_weight = 0;
  size_t looped_count = 0;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    std::vector<bool> is_matched(round.result->get_sample_count());
    for (const DirectedLink& link : links) {
      const LinkObservation* observation = round.result->find_link(link);
      if (observation == nullptr) continue;
      for (const uint32_t sample : observation->matched_samples) is_matched[sample] = true;
    }
    for (size_t sample = 0; sample < is_matched.size(); ++sample) {
      const double weight = round.result->get_samples().details[sample].weight;
      total_weight += weight;
      if (is_matched[sample]) continue;
      looped_count += round.has_looped[sample] ? 1 : 0;
      unmatched_weight += round.has_looped[sample] ? weight / kMaxLoopPassCount : weight;
    }
  }
  return {total_weight > 0 ? unmatched_weight / total_weight : 1, looped_count};
}

struct DeliveredRate {
  double pps = 0;
  bool is_lower_bound = false;
};

// The victim's probes count every pass of a routing loop, but a packet enters its member once. No
// probe counts that entry on an unprobed link, so the number of passes is then unknown.
DeliveredRate estimate_delivered_rate(const RateSources& sources) {
  const double counted_pps = sources.victim.offered_pps;
  const EvidenceWindow& window = sources.stream.window;
  size_t looped_count = 0;
  for (const EvidenceWindow::Round& round : window.get_rounds())
    looped_count += std::ranges::count(round.has_looped, true);
  if (looped_count < kMinGroupSampleCount) return {counted_pps};
  const RoundResult& round = *window.get_rounds().back().result;
  const MemberObservation* origin = round.find_member(round.get_origin());
  if (origin == nullptr) return {counted_pps};
  double arriving_pps = 0;
  std::vector<DirectedLink> arrival_links;
  for (const LinkObservation& link : origin->links) {
    if (!link.is_inbound() || (link.is_edge() && returns_loop(window, link.link))) continue;
    const auto count = sources.counts.find_count(link.link, sources.filter, sources.now);
    if (!count) return {counted_pps};
    arriving_pps += std::max(0.0, count->offered_pps - estimate_link_drops(sources, link.link));
    arrival_links.push_back(link.link);
  }
  UnmatchedSamples unmatched;
  if (origin->has_unprobed_edge_links || !origin->unprobed_peers.empty())
    unmatched = measure_unmatched_samples(window, arrival_links);
  arriving_pps += counted_pps * unmatched.min_packet_fraction;
  return {std::min(counted_pps, arriving_pps), unmatched.looped_count >= kMinGroupSampleCount};
}

// Requires the packet rates of `findings`. A rate stays 0 if a probe reports no bits.
void add_bit_rates(const RateSources& sources, wire::IncidentFindings& findings) {
  for (auto* entries : list_entry_lists(findings)) {
    for (wire::IncidentFindings::Entry& entry : *entries) {
      const auto count =
          sources.counts.find_count(get_directed_link(entry), sources.filter, sources.now);
      entry.set_offered_bps(count ? entry.offered_pps() * count->bits_per_packet : 0);
    }
  }
  const Measurement& victim = sources.victim;
  findings.set_delivered_bps(victim.offered_bps * findings.delivered_pps() /
                             std::max(victim.offered_pps, 1.0));
  // The rules' matches give the size of the dropped packets.
  double matched_pps = 0;
  double matched_bps = 0;
  for (const auto& [key, lease] : sources.leases.get_leases()) {
    if (!lease.is_in_force() || !lease.count || lease.count->bits_per_packet == 0) continue;
    matched_pps += lease.count->offered_pps;
    matched_bps += lease.count->offered_pps * lease.count->bits_per_packet;
  }
  const double dropped_pps = std::max(0.0, findings.offered_pps() - findings.delivered_pps());
  const bool is_known =
      (dropped_pps == 0 || matched_pps > 0) && (victim.offered_pps == 0 || victim.offered_bps > 0);
  findings.set_offered_bps(is_known ? findings.delivered_bps() +
                                          dropped_pps * matched_bps / std::max(matched_pps, 1.0)
                                    : 0);
}

}  // namespace

void add_current_rates(const RateSources& sources, wire::IncidentFindings& findings) {
  const auto lacks_count = [&](const DirectedLink& link) {
    return !sources.counts.find_count(link, sources.filter, sources.now);
  };
  const bool has_one_vector = sources.filter.vector == wire::VECTOR_ANY &&
                              findings.vectors_size() == 1 &&
                              findings.vectors(0) != wire::VECTOR_ANY;
  double entering_pps = 0;
  for (auto* entries : list_entry_lists(findings)) {
    const bool is_first_entry =
        entries != &findings.reentries() && entries != &findings.boundaries();
    for (wire::IncidentFindings::Entry& entry : *entries) {
      const DirectedLink link = get_directed_link(entry);
      entry.set_is_offered_unknown(lacks_count(link));
      entry.set_offered_pps(subtract_transit(sources, link, sources.filter, entry.offered_pps()));
      if (is_first_entry && entry.direction() == wire::DIRECTION_IN)
        entering_pps += entry.offered_pps();
      if (has_one_vector) {
        entry.set_other_vector_pps(estimate_other_vector_pps(sources, entry, findings.vectors(0)));
      }
    }
  }
  const auto [delivered_pps, is_lower_bound] = estimate_delivered_rate(sources);
  // The victim's mean still includes packets from before a new limit, which count as dropped too.
  findings.set_offered_pps(std::min(delivered_pps + sources.leases.estimate_dropped_pps(),
                                    std::max(sources.flood_pps, entering_pps)));
  findings.set_delivered_pps(delivered_pps);
  add_bit_rates(sources, findings);
  // The probes of idle links still answer when those that carry the traffic have failed.
  findings.set_is_delivered_unknown(is_lower_bound || !sources.victim.is_available ||
                                    (!sources.victim.is_complete && sources.has_local_gap));
  findings.set_is_offered_unknown(
      findings.is_delivered_unknown() ||
      std::ranges::any_of(sources.leases.get_leases(), [&](const auto& lease) {
        return lease.second.is_in_force() && lacks_count(lease.first.link);
      }));
  if (has_one_vector) {
    findings.set_other_vector_pps(
        sum_other_vectors(sources.stream.found.totals, sources.stream.groups, findings.vectors(0)));
  }
}

void subtract_other_vectors(wire::IncidentFindings& findings) {
  const auto subtract_from_offered = [](auto& message) {
    message.set_offered_pps(std::max(0.0, message.offered_pps() - message.other_vector_pps()));
    message.clear_other_vector_pps();
  };
  for (auto* entries : list_entry_lists(findings))
    std::ranges::for_each(*entries, subtract_from_offered);
  findings.set_delivered_pps(std::max(0.0, findings.delivered_pps() - findings.other_vector_pps()));
  subtract_from_offered(findings);
}

}  // namespace bifrost
