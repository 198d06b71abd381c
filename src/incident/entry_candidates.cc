#include "incident/entry_candidates.h"

#include <algorithm>

#include "evidence/link_ends.h"
#include "evidence/onset.h"
#include "evidence/rate_total.h"
#include "evidence/rise_evidence.h"

namespace bifrost {
namespace {

// An exit that feeds a link may report this little of its rise, because its rate lags.
constexpr double kMinExitFraction = 0.25;
constexpr Duration kMaxUnsampledRiseAge = 4s;
// A link's current rate says nothing about samples that are older than this.
constexpr Duration kMaxCurrentSampleAge = 1s;
// With fewer samples, a link may carry half of an entry's traffic and match almost none of them.
constexpr size_t kMinBypassSampleCount = 16;

}  // namespace

double sum_without_largest(const std::map<Asn, double>& values) {
  double sum = 0;
  double largest = 0;
  for (const auto& [asn, value] : values) {
    sum += std::min(largest, value);
    largest = std::max(largest, value);
  }
  return sum;
}

bool may_carry_transit(const EntryKey& key) {
  return key.link.direction == wire::DIRECTION_OUT || key.kind == EntryKind::kBoundary ||
         key.kind == EntryKind::kAdjacent;
}

CandidateEvaluator::CandidateEvaluator(const TableState& table, const Tally& tally,
                                       const RoundResult& round, TimePoint time)
    : table_(table), tally_(tally), round_(round), time_(time) {
  std::map<Asn, double> sums;
  for (const auto& [link, entry] : table_.minor_entries) {
    if (link.direction != wire::DIRECTION_IN) continue;
    const double pps = std::min(table_.baselines.get_legitimate_pps(link), entry.link_pps);
    sums[link.asn] += pps;
    claimed_minor_pps_ += pps;
  }
  corroborated_minor_pps_ = sum_without_largest(sums);
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (link->is_edge() && !link->is_inbound() && link->link.asn != round.get_origin()) {
      exit_pps_ += link->rates->offered_pps();
    }
  }
}

// Sums the baselines of the other entries whose samples cross `link`.
double CandidateEvaluator::sum_transit_baselines(const DirectedLink& link) const {
  double baseline_pps = 0;
  // For a boundary, the tally considers all of the link's samples.
  for (const DirectedLink& first_entry : tally_.find_first_entries({link, EntryKind::kBoundary})) {
    baseline_pps += table_.baselines.get_legitimate_pps(first_entry);
  }
  return baseline_pps;
}

// Sums the baselines of the other minor entries, except those whose samples bypass `link`.
double CandidateEvaluator::sum_crossing_baselines(const DirectedLink& link) const {
  const std::set<DirectedLink> first_entries =
      tally_.find_first_entries({link, EntryKind::kBoundary});
  double baseline_pps = 0;
  for (const auto& [minor_link, entry] : table_.minor_entries) {
    if (minor_link == link) continue;
    if (first_entries.contains(minor_link) ||
        tally_.count_observed_samples({minor_link, EntryKind::kIngress}, {link}) <
            kMinBypassSampleCount) {
      baseline_pps += table_.baselines.get_legitimate_pps(minor_link);
    }
  }
  return baseline_pps;
}

Candidate CandidateEvaluator::measure_candidate(const ConfirmedEntry& confirmed,
                                                double named_fraction) const {
  const DirectedLink& link = confirmed.key.link;
  const bool is_outbound = link.direction == wire::DIRECTION_OUT;
  Candidate candidate{.confirmed = &confirmed, .flood_time = time_};
  const LinkObservation* observation = round_.find_link(link);
  if (observation == nullptr || !observation->rates) return candidate;
  const wire::RateReport& rates = *observation->rates;
  candidate.steady_s = get_steady_second_count(rates);
  FloodTestInput input{confirmed, rates, table_.baselines.find_baseline(link),
                       table_.victim.profile};
  const bool is_baseline_void =
      confirmed.delivered_rate && table_.baselines.includes_dropped_flood(link);
  if (is_baseline_void) input.baseline.reset();
  if (!input.baseline)
    input.profile.baseline_pps = bound_unknown_baseline(confirmed, named_fraction);

  if (is_outbound) {
    std::tie(candidate.measurement, candidate.transit) =
        measure_outbound_excess(input, sum_transit_baselines(link), table_.entries, round_, time_);
  } else {
    candidate.measurement = measure_excess(confirmed, rates, input.baseline, input.profile, false);
  }
  // The flood test applies to the entry's own part of the link, and a limit to all of it.
  candidate.max_baseline_pps =
      may_carry_transit(confirmed.key)
          ? table_.baselines.widen_partial_baseline(table_.victim.profile.baseline_pps)
          : input.profile.baseline_pps;
  if (confirmed.key.kind == EntryKind::kIngress) {
    // A larger bound could hide the flood, and so end its limit.
    const double own_pps = candidate.measurement.offered_pps;
    const double transit_pps = is_outbound ? std::min(own_pps / confirmed.link_fraction - own_pps,
                                                      sum_crossing_baselines(link))
                                           : std::max(0.0, rates.offered_pps() - own_pps);
    candidate.max_baseline_pps =
        std::min(candidate.max_baseline_pps, input.profile.baseline_pps + transit_pps);
  }
  if (!is_baseline_void) {
    apply_peak_rate(input, candidate);
  } else if (confirmed.delivered_rate->get_lower_bound() <=
             get_excess_threshold(input.baseline, input.profile)) {
    // The link's other traffic may also have gone elsewhere, so only what arrived counts.
    candidate.measurement.excess_pps = 0;
  }
  if (!input.baseline && candidate.measurement.excess_pps > 0 &&
      may_be_unmeasured_baseline(confirmed, candidate.measurement.offered_pps)) {
    candidate.measurement.excess_pps = 0;
  }
  if (!is_outbound && may_be_unsampled_reentry(candidate, rates))
    candidate.transit = TransitResult::kDeferred;
  return candidate;
}

// Samples without a rate may all precede the link's rise, and then do not show where it comes from.
bool CandidateEvaluator::may_be_unsampled_reentry(const Candidate& candidate,
                                                  const wire::RateReport& rates) const {
  const ConfirmedEntry& confirmed = *candidate.confirmed;
  const auto [offered_pps, excess_pps] = candidate.measurement;
  if (confirmed.delivered_rate || confirmed.key.kind != EntryKind::kIngress || excess_pps == 0 ||
      exit_pps_ < kMinExitFraction * excess_pps || !rates.has_onset_age_ms() ||
      1ms * rates.onset_age_ms() > kMaxUnsampledRiseAge) {
    return false;
  }
  const std::vector<ConcurrentRate> own_rates = tally_.estimate_concurrent_rates(confirmed.key);
  return own_rates.empty() || own_rates.back().get_lower_bound() <= offered_pps - excess_pps;
}

bool CandidateEvaluator::may_be_unmeasured_baseline(const ConfirmedEntry& confirmed,
                                                    double pps) const {
  const VictimState& victim = table_.victim;
  if (!victim.profile.onset || !victim.profile.may_omit_traffic()) return false;
  // The link's own earlier rate outweighs the alert's figure.
  const wire::RateReport& rates = *round_.find_link(confirmed.key.link)->rates;
  if (has_rise(rates) && pps <= kMinPathRiseFactor * rates.pre_onset_pps()) return true;
  const double dated_pps = get_dated_flood_pps(round_, time_ - *victim.profile.onset);
  const bool is_main_traffic = pps > std::max(dated_pps, victim.profile.peak_pps / 2);
  return !is_main_traffic && victim.reported_pps < dated_pps + pps / 2 &&
         !has_rise_on_path(confirmed, pps, round_, table_.baselines);
}

void CandidateEvaluator::apply_peak_rate(const FloodTestInput& input, Candidate& candidate) const {
  // Samples from after the first limit do not show the mix of traffic at the link's peak.
  const SampleSet& samples = input.entry.samples;
  const TimePoint sample_time = samples.get_newest_time();
  const bool is_from_earlier_flood =
      sample_time < time_ - kMaxCurrentSampleAge &&
      (!table_.first_naming_time || sample_time + samples.error_after < *table_.first_naming_time);
  if (candidate.measurement.excess_pps > 0 || !is_from_earlier_flood) return;
  const ExcessMeasurement peak =
      measure_excess(input.entry, input.rates, input.baseline, input.profile, true);
  if (peak.excess_pps > 0) {
    candidate = {&input.entry, peak, sample_time, candidate.max_baseline_pps};
  }
}

// A link may carry the victim's baseline, less that of the known minor entries. Their members are
// believed as far as the victim's own samples or several members agree.
double CandidateEvaluator::bound_unknown_baseline(const ConfirmedEntry& confirmed,
                                                  double named_fraction) const {
  const double baseline_pps = table_.victim.profile.baseline_pps;
  const double other_pps = confirmed.victim_pps * (1 - named_fraction - confirmed.sample_fraction);
  const double known_pps =
      std::max(corroborated_minor_pps_, std::min(claimed_minor_pps_, other_pps));
  return table_.baselines.widen_partial_baseline(
      std::max(baseline_pps - known_pps, kMinResidualFraction * baseline_pps));
}

double CandidateEvaluator::infer_baseline_pps(const DirectedLink& link) const {
  if (link.direction == wire::DIRECTION_IN) return bound_unknown_baseline({}, 0);
  if (const std::optional<double> pps = find_far_end_baseline_pps(link)) return *pps;
  return bound_unknown_baseline({.victim_pps = table_.victim.delivered_pps}, 0) +
         sum_crossing_baselines(link);
}

std::optional<double> CandidateEvaluator::find_far_end_baseline_pps(
    const DirectedLink& link) const {
  const LinkObservation* near_end = round_.find_link(link);
  if (near_end == nullptr || near_end->is_edge()) return std::nullopt;
  const auto has_baseline = [this](const LinkObservation& end) {
    return table_.baselines.find_baseline(end.link).has_value();
  };
  const std::optional<LinkEnds> ends =
      select_link_ends(round_, near_end->peer_asn, wire::DIRECTION_IN, link.asn, has_baseline);
  if (!ends || ends->empty()) return std::nullopt;
  double baseline_pps = 0;
  for (const LinkObservation* end : *ends) {
    baseline_pps += table_.baselines.find_baseline(end->link).value_or(LinkBaseline{}).pps;
  }
  return baseline_pps;
}

std::vector<bool> find_undated_candidates(const std::vector<Candidate>& candidates,
                                          const EntryMap& entries, const VictimState& victim) {
  std::vector<bool> is_undated(candidates.size());
  const FloodProfile& profile = victim.profile;
  const bool is_dated =
      profile.onset || (profile.baseline_pps > 0 && !profile.has_partial_baseline);
  if (is_dated && !profile.has_uncorroborated_onset) return is_undated;
  double located_pps = 0;
  double steady_pps = 0;
  std::pair<double, uint32_t> largest;  // The rate and steady_s of the largest candidate.
  for (const auto& [link, entry] : entries) {
    if (entry.kind == EntryKind::kIngress) located_pps += entry.get_offered_pps();
  }
  for (const Candidate& candidate : candidates) {
    if (candidate.confirmed->key.kind != EntryKind::kIngress) continue;
    located_pps += candidate.measurement.offered_pps;
    if (candidate.steady_s >= kMinSteadyLinkSeconds)
      steady_pps += candidate.measurement.offered_pps;
    largest = std::max(largest, {candidate.measurement.offered_pps, candidate.steady_s});
  }
  // Only the alert's rate can show that steady traffic is a flood.
  const bool is_flood_steady =
      victim.reported_pps > 0 &&
      steady_pps >= std::max(victim.profile.peak_pps / 2, victim.reported_pps / 4);
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (profile.member_onsets.contains(candidates[index].confirmed->key.link.asn)) continue;
    // A longer history than the largest entry's may reach back before the flood.
    const size_t max_steady_s = kMinSteadyLinkSeconds + (is_flood_steady ? largest.second : 0);
    is_undated[index] = (profile.has_uncorroborated_onset && !profile.may_be_undated) ||
                        candidates[index].steady_s >= max_steady_s ||
                        (located_pps < victim.delivered_pps / 2 &&
                         candidates[index].confirmed->key.kind != EntryKind::kBoundary);
  }
  return is_undated;
}

}  // namespace bifrost
