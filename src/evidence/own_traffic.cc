#include "evidence/own_traffic.h"

#include <limits>
#include <ranges>

namespace bifrost {
namespace {

struct SampleSum {
  double count = 0;
  double weight = 0;

  void add_sample(double sample_weight) {
    ++count;
    weight += sample_weight;
  }
};

void raise_estimate(RateEstimate& best_rate, const RateEstimate& rate) {
  if (rate.get_lower_bound() > best_rate.get_lower_bound()) best_rate = rate;
}

std::span<const uint32_t> get_reentered_copies(const Tally::Round& round,
                                               const DirectedLink& link) {
  const auto attribution = round.attributions.find({link, EntryKind::kReentry});
  if (attribution == round.attributions.end()) return {};
  return attribution->second.repeated_samples;
}

// Returns the sorted samples for which `link` is the first entry although `detour` was observed.
std::vector<uint32_t> select_own_samples(const Tally::Round& round, const DirectedLink& link,
                                         const Detour& detour, bool includes_copies) {
  const auto attribution = round.attributions.find({link, EntryKind::kIngress});
  if (attribution == round.attributions.end()) return {};
  std::vector<uint32_t> samples = attribution->second.samples;
  for (const auto* links : {&detour.first_entries, &detour.exits}) {
    for (const DirectedLink& upstream_link : *links) {
      if (!round.result->get_members().contains(upstream_link.asn)) return {};
      const LinkObservation* upstream = round.result->find_link(upstream_link);
      if (upstream == nullptr) continue;
      std::erase_if(samples, [&](uint32_t sample) {
        // Copies of a repeated packet match at every entry.
        return std::ranges::binary_search(upstream->unknown_samples, sample) ||
               (std::ranges::binary_search(upstream->matched_samples, sample) &&
                !(includes_copies &&
                  std::ranges::binary_search(attribution->second.repeated_samples, sample)));
      });
    }
  }
  return samples;
}

}  // namespace

OwnTraffic measure_own_traffic(const Tally& tally, const DirectedLink& link,
                               const std::optional<TrafficFilter>& rule, const Detour& detour,
                               bool includes_copies) {
  OwnTraffic traffic;
  SampleSum own;
  SampleSum matching_own;
  SampleSum matching;
  double min_link_pps = std::numeric_limits<double>::infinity();
  Duration duration{};
  for (const Tally::Round& round : std::views::reverse(tally.get_rounds())) {
    const LinkObservation* observation = round.result->find_link(link);
    if (observation == nullptr || !observation->rates) break;
    const WeightedSamples& samples = round.result->get_samples();
    // Rates decide whether copies reentered, and a later round has the better ones.
    includes_copies &= get_reentered_copies(round, link).empty();
    const std::vector<uint32_t> own_samples =
        select_own_samples(round, link, detour, includes_copies);
    for (const uint32_t sample : observation->matched_samples) {
      const bool is_own = std::ranges::binary_search(own_samples, sample);
      if (is_own) own.add_sample(samples.weights[sample]);
      if (rule && !rule->matches(samples.samples[sample].input)) continue;
      matching.add_sample(samples.weights[sample]);
      if (is_own) matching_own.add_sample(samples.weights[sample]);
    }
    min_link_pps = std::min(min_link_pps, observation->rates->offered_pps());
    if (round.result->get_sampled_duration() > Duration::zero()) {
      duration += round.result->get_sampled_duration() + samples.error_before;
    }
    if (matching_own.count >= kMinSharedSampleCount) {
      raise_estimate(traffic.offered_rate,
                     {min_link_pps * matching_own.weight / matching.weight, matching_own.count});
    }
    if (own.count >= kMinSharedSampleCount && duration > Duration::zero()) {
      raise_estimate(traffic.delivered_rate,
                     {std::min(min_link_pps, own.weight / to_seconds(duration)), own.count});
    }
  }
  return traffic;
}

bool has_own_excess(const Tally& tally, const DirectedLink& link, double threshold_pps) {
  const auto is_excess = [&](const RateEstimate& rate) {
    return rate.get_lower_bound() > threshold_pps;
  };
  const OwnTraffic traffic = measure_own_traffic(
      tally, link, std::nullopt, {tally.find_first_entries({link, EntryKind::kReentry})});
  return is_excess(traffic.delivered_rate) ||
         (is_excess(traffic.offered_rate) &&
          std::ranges::any_of(tally.estimate_concurrent_rates({link, EntryKind::kIngress}),
                              is_excess));
}

std::set<DirectedLink> find_exits_of_copies(const Tally& tally, const DirectedLink& link) {
  std::set<DirectedLink> exits;
  for (const Tally::Round& round : tally.get_rounds()) {
    const std::span<const uint32_t> copies = get_reentered_copies(round, link);
    if (copies.empty()) continue;
    const auto is_exit = [&](const LinkObservation& other) {
      const auto is_matched = [&](uint32_t sample) {
        return std::ranges::binary_search(other.matched_samples, sample);
      };
      return other.is_edge() && !other.is_inbound() && other.link != link &&
             std::cmp_greater_equal(std::ranges::count_if(copies, is_matched),
                                    kMinSharedSampleCount);
    };
    for (const auto& [asn, member] : round.result->get_members()) {
      std::vector<DirectedLink> links;
      for (const auto& exit : member.links | std::views::filter(is_exit))
        links.push_back(exit.link);
      const bool is_delivery = asn == round.result->get_origin() && links.size() == 1;
      if (!is_delivery) exits.insert(links.begin(), links.end());
    }
  }
  return exits;
}

}  // namespace bifrost
