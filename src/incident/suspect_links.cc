#include "incident/suspect_links.h"

#include <ranges>

#include "trace/validation.h"

namespace bifrost {
namespace {

// A link is hidden if it matched less than this fraction of the samples that its rate predicts.
constexpr double kMaxHiddenMatchFraction = 0.25;
// With fewer predicted samples, chance explains the lack of matches.
constexpr double kMinPredictedSampleCount = 12;
constexpr Duration kReportedRateWindow = 2s;

// Returns nullopt if the link's rate predicts too few samples to tell.
std::optional<bool> is_hidden(const LinkObservation& link, const WeightedSamples& samples,
                              Duration duration) {
  const double packet_count = link.rates->offered_pps() * to_seconds(duration);
  const double mean_weight =
      samples.weights.empty() ? 1 : samples.get_total_weight() / samples.weights.size();
  double matched_weight = 0;
  for (const uint32_t sample : link.matched_samples) matched_weight += samples.weights[sample];
  if (packet_count < kMinPredictedSampleCount * mean_weight) return std::nullopt;
  return matched_weight < kMaxHiddenMatchFraction * packet_count;
}

}  // namespace

bool SuspectLinks::record_round(const RoundResult& round, bool is_complete,
                                bool accepts_estimates) {
  awaits_exact_rates_ = false;
  const std::set<DirectedLink> previous_suspects = std::exchange(suspects_, {});
  Duration duration = round.get_sampled_duration();
  // The victim takes no samples at all if its last working probe is in front of a limit.
  if (duration == Duration::zero() &&
      std::ranges::any_of(leases_.get_leases() | std::views::values, &TrackedLease::is_in_force)) {
    duration = kReportedRateWindow;
  }
  std::multimap<double, DirectedLink, std::greater<>> hidden_by_rate;
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      const bool may_be_entry = link.is_inbound() ? link.is_edge() : member.has_unprobed_edge_links;
      if (!may_be_entry || !link.rates || !has_excess(*link.rates) || !needs_samples(link.link)) {
        continue;
      }
      suspects_.insert(link.link);
      // Legitimate traffic that bypasses the victim's probes is not part of the victim's baseline.
      if ((is_complete || link.rates->has_baseline_pps()) &&
          is_hidden(link, round.get_samples(), duration)
              .value_or(std::ranges::count(hidden_links_, link.link) > 0)) {
        const bool is_reliable = accepts_estimates || link.rates->is_exact();
        awaits_exact_rates_ |= !is_reliable;
        if (is_reliable) hidden_by_rate.emplace(link.rates->offered_pps(), link.link);
      }
    }
  }
  hidden_links_.clear();
  std::ranges::copy(hidden_by_rate | std::views::values | std::views::take(kMaxSampledLinkCount),
                    std::back_inserter(hidden_links_));
  return !std::ranges::includes(previous_suspects, suspects_);
}

std::vector<DirectedLink> SuspectLinks::get_hidden_links() const {
  std::vector<DirectedLink> links = hidden_links_;
  std::erase_if(links, [&](const DirectedLink& link) { return !needs_samples(link); });
  return links;
}

bool SuspectLinks::needs_samples(const DirectedLink& link) const {
  const auto named = entries_.get_entries().find(link);
  if (named == entries_.get_entries().end()) return true;
  const TrackedLease* lease = leases_.find_best_lease(link);
  return named->second.kind != EntryKind::kIngress || !named->second.rule ||
         (lease != nullptr && !lease->is_held() && leases_.lacks_evidence());
}

bool SuspectLinks::has_excess(const wire::RateReport& rates) const {
  std::optional<LinkBaseline> baseline;
  if (rates.has_baseline_pps()) {
    baseline = {std::min(rates.baseline_pps(), victim_.profile.baseline_pps)};
  }
  const RateEstimate rate{rates.offered_pps(), static_cast<double>(rates.observed_packet_count())};
  return rate.get_lower_bound() >
         get_excess_threshold(baseline, victim_.profile) + victim_.tolerated_pps;
}

}  // namespace bifrost
