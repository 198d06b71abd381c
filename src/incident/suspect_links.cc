#include "incident/suspect_links.h"

#include <ranges>

#include "trace/validation.h"

namespace bifrost {
namespace {

// A link is hidden if it matched less than this fraction of the samples that its rate predicts.
constexpr double kMaxHiddenMatchFraction = 0.25;
constexpr double kMaxHiddenOutboundFraction = 0.75;
// With fewer predicted samples, chance explains the lack of matches.
constexpr double kMinPredictedSampleCount = 12;
// A limited link can hide a suspect only if it carries this much of the suspect's rate.
constexpr double kMinHidingRateFraction = 0.2;

// Returns nullopt if the link's rate predicts too few samples to tell.
std::optional<bool> is_hidden(const LinkObservation& link, const RoundResult& round) {
  const WeightedSamples& samples = round.get_samples();
  const double packet_count = link.rates->offered_pps() * to_seconds(round.get_sampled_duration());
  const double mean_weight =
      samples.weights.empty() ? 1 : samples.get_total_weight() / samples.weights.size();
  double matched_weight = 0;
  for (const uint32_t sample : link.matched_samples) matched_weight += samples.weights[sample];
  for (const uint32_t sample : link.unknown_samples) matched_weight += samples.weights[sample];
  if (packet_count < kMinPredictedSampleCount * mean_weight) return std::nullopt;
  // Only samples measure an outbound link's own traffic, so a smaller loss can hide its excess.
  const RateEstimate matched{matched_weight, static_cast<double>(link.matched_samples.size() +
                                                                 link.unknown_samples.size())};
  return matched_weight < kMaxHiddenMatchFraction * packet_count ||
         (!link.is_inbound() &&
          matched.get_upper_bound() < kMaxHiddenOutboundFraction * packet_count);
}

}  // namespace

bool SuspectLinks::record_round(const RoundResult& round, bool is_complete, bool is_settled) {
  has_undecided_links_ = false;
  unsampled_own_links_.clear();
  const std::set<DirectedLink> previous_suspects = std::exchange(suspects_, {});
  hidden_rates_.clear();
  hidden_exits_.clear();
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      if (asn == round.get_origin() && link.is_inbound() && !link.is_edge() && link.rates &&
          has_excess(*link.rates) && is_hidden(link, round).value_or(true)) {
        unsampled_own_links_.push_back(link.link);
      }
      const bool may_be_entry = link.is_inbound() ? link.is_edge() : member.has_unprobed_edge_links;
      if (!may_be_entry || !link.rates || !has_excess(*link.rates) || !needs_samples(link.link)) {
        continue;
      }
      suspects_.insert(link.link);
      // Legitimate traffic that bypasses the victim's probes is missing from a partial baseline.
      const bool has_valid_threshold =
          is_complete || link.rates->has_baseline_pps() || !victim_.profile.has_partial_baseline;
      const std::optional<bool> is_link_hidden = is_hidden(link, round);
      if (!has_valid_threshold || is_link_hidden == false) continue;
      // Samples that are too few to tell are too few to name the link, so it needs its own.
      if (is_settled || (link.rates->is_exact() && is_link_hidden.has_value())) {
        hidden_rates_.emplace(link.link, link.rates->offered_pps());
        if (link.is_edge() && !link.is_inbound() && asn != round.get_origin())
          hidden_exits_.push_back(link.link);
      } else {
        has_undecided_links_ = true;
      }
    }
  }
  return !std::ranges::includes(previous_suspects, suspects_);
}

std::vector<DirectedLink> SuspectLinks::select_sampled_links(Asn local_asn,
                                                             bool is_sole_protector) const {
  std::vector<DirectedLink> links;
  std::optional<double> min_remote_pps;
  for (const auto& [link, pps] : hidden_rates_) {
    if (!needs_samples(link)) continue;
    if (is_sole_protector || link.asn == local_asn) {
      links.push_back(link);
    } else {
      min_remote_pps = std::min(min_remote_pps.value_or(pps), pps);
    }
  }
  if (min_remote_pps) std::ranges::copy(unsampled_own_links_, std::back_inserter(links));
  // An ingress may be a reentry that was named while its first entry's member was silent.
  for (const bool is_ingress : {false, true}) {
    if (!min_remote_pps) break;
    for (const auto& [link, entry] : entries_.get_entries()) {
      const TrackedLease* lease = leases_.find_best_lease(link);
      if ((entry.kind == EntryKind::kIngress) == is_ingress && lease != nullptr &&
          lease->is_in_force() && entry.link_pps > kMinHidingRateFraction * *min_remote_pps &&
          std::ranges::count(links, link) == 0) {
        links.push_back(link);
      }
    }
  }
  links.resize(std::min<size_t>(links.size(), kMaxSampledLinkCount));
  return links;
}

std::vector<DirectedLink> SuspectLinks::find_return_links() const {
  std::vector<DirectedLink> links;
  for (const DirectedLink& exit : hidden_exits_) {
    if (!needs_samples(exit)) continue;
    for (const auto& [link, entry] : entries_.get_entries()) {
      if (link.asn == exit.asn && link.direction == wire::DIRECTION_IN && entry.is_limited() &&
          entry.link_pps > kMinHidingRateFraction * hidden_rates_.at(exit)) {
        links.push_back(link);
      }
    }
  }
  return links;
}

bool SuspectLinks::has_suspects() const {
  return std::ranges::any_of(suspects_,
                             [&](const DirectedLink& link) { return needs_samples(link); });
}

bool SuspectLinks::needs_samples(const DirectedLink& link) const {
  const auto named = entries_.get_entries().find(link);
  if (named == entries_.get_entries().end()) return true;
  const TrackedLease* lease = leases_.find_best_lease(link);
  const Entry& entry = named->second;
  // Only samples can tell an own flood from what the first entries' limits pass.
  const bool may_be_reentry = !entry.first_entries.empty() && !entry.has_excess;
  return entry.kind != EntryKind::kIngress || may_be_reentry || !entry.rule ||
         entry.state == LimitState::kRetired ||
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
