#include "incident/entry_candidates.h"

#include <algorithm>

#include "evidence/onset.h"
#include "incident/transit_balance.h"

namespace bifrost {
namespace {

// An entry on an outbound link needs at least twice this part of the whole baseline.
constexpr double kMinOwnBaselineFraction = 0.75;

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

bool CandidateEvaluator::may_carry_other_flood(const DirectedLink& link) const {
  const auto is_unlimited = [&](const DirectedLink& first_entry) {
    const auto named = table_.entries.find(first_entry);
    return named == table_.entries.end() ? !table_.minor_entries.contains(first_entry)
                                         : !named->second.limited_since;
  };
  // For a boundary, the tally considers all of the link's samples.
  return std::ranges::any_of(tally_.find_first_entries({link, EntryKind::kBoundary}), is_unlimited);
}

// Sums the baselines of the minor entries, except those whose samples bypass `link`.
double CandidateEvaluator::sum_crossing_baselines(const DirectedLink& link) const {
  const std::set<DirectedLink> first_entries =
      tally_.find_first_entries({link, EntryKind::kBoundary});
  double baseline_pps = 0;
  for (const auto& [minor_link, entry] : table_.minor_entries) {
    if (first_entries.contains(minor_link) ||
        tally_.count_observed_samples({minor_link, EntryKind::kIngress}, {link}) <
            kMinBypassSampleCount) {
      baseline_pps += table_.baselines.get_legitimate_pps(minor_link);
    }
  }
  return baseline_pps;
}

// A limit or congestion further downstream lowers the delivered rate. The enclosed rate replaces it
// if that and the member's rate balance both show an excess.
std::optional<ExcessMeasurement> CandidateEvaluator::measure_enclosed_excess(
    const ConfirmedEntry& confirmed, const wire::RateReport& rates,
    const std::optional<LinkBaseline>& baseline, const FloodProfile& profile) const {
  if (confirmed.key.kind != EntryKind::kIngress || !confirmed.enclosed_rate || !rates.is_exact())
    return std::nullopt;
  const ConfirmedEntry enclosed{
      .key = confirmed.key,
      .sample_fraction = 1,
      .link_fraction =
          std::min(1.0, confirmed.enclosed_rate->pps / std::max(rates.offered_pps(), 1.0)),
      .delivered_rate = confirmed.enclosed_rate};
  const ExcessMeasurement measurement = measure_excess(enclosed, rates, baseline, profile, false);
  const double outflow_pps =
      compute_unexplained_outflow_pps(table_.entries, round_, confirmed.key.link.asn, time_);
  if (measurement.excess_pps == 0 ||
      outflow_pps <= measurement.offered_pps - measurement.excess_pps)
    return std::nullopt;
  return measurement;
}

Candidate CandidateEvaluator::measure_candidate(const ConfirmedEntry& confirmed,
                                                double named_fraction) const {
  Candidate candidate{.confirmed = &confirmed, .flood_time = time_};
  const LinkObservation* observation = round_.find_link(confirmed.key.link);
  if (observation == nullptr || !observation->rates) return candidate;
  std::optional<LinkBaseline> baseline = table_.baselines.find_baseline(confirmed.key.link);
  const bool is_baseline_void =
      confirmed.delivered_rate && table_.baselines.includes_dropped_flood(confirmed.key.link);
  if (is_baseline_void) baseline.reset();
  FloodProfile profile = table_.victim.profile;
  if (!baseline) profile.baseline_pps = bound_unknown_baseline(confirmed, named_fraction);
  candidate.steady_s = observation->rates->steady_s();
  // The test below applies to the entry's own part of the link, and a limit to all of it.
  candidate.max_baseline_pps =
      may_carry_transit(confirmed.key)
          ? table_.baselines.widen_partial_baseline(table_.victim.profile.baseline_pps)
          : profile.baseline_pps;
  // An outbound link that has doubled without a flood in transit is compared as a whole.
  if (baseline && confirmed.key.link.direction == wire::DIRECTION_OUT &&
      confirmed.link_fraction > 0.5 &&
      observation->rates->offered_pps() > 2 * baseline->pps + table_.victim.tolerated_pps &&
      !may_carry_other_flood(confirmed.key.link)) {
    baseline->pps *= std::max(confirmed.link_fraction, kMinOwnBaselineFraction);
    baseline->resolution_pps *= std::max(confirmed.link_fraction, kMinOwnBaselineFraction);
  }
  const auto measure = [&](bool uses_peak_rate) {
    return measure_excess(confirmed, *observation->rates, baseline, profile, uses_peak_rate);
  };
  candidate.measurement = measure(false);
  if (confirmed.key.kind == EntryKind::kIngress) {
    // The link's transit is measured. A larger bound could hide the flood, and so end its limit.
    double transit_pps =
        std::max(0.0, observation->rates->offered_pps() - candidate.measurement.offered_pps);
    if (!baseline && confirmed.key.link.direction == wire::DIRECTION_OUT) {
      transit_pps = std::min(transit_pps, sum_crossing_baselines(confirmed.key.link));
    }
    candidate.max_baseline_pps =
        std::min(candidate.max_baseline_pps, profile.baseline_pps + transit_pps);
  }
  if (is_baseline_void) {
    // The link's other traffic may also have gone elsewhere, so only what arrived counts.
    if (confirmed.delivered_rate->get_lower_bound() <= get_excess_threshold(baseline, profile)) {
      candidate.measurement.excess_pps = 0;
    }
    return candidate;
  }
  if (candidate.measurement.excess_pps == 0 && confirmed.delivered_rate) {
    candidate.measurement =
        measure_enclosed_excess(confirmed, *observation->rates, baseline, profile)
            .value_or(candidate.measurement);
  }
  // Samples from after the first limit do not show the mix of traffic at the link's peak.
  const TimePoint sample_time = confirmed.samples.get_newest_time();
  const bool is_from_earlier_flood =
      sample_time < time_ - kMaxCurrentSampleAge &&
      (!table_.first_naming_time ||
       sample_time + confirmed.samples.error_after < *table_.first_naming_time);
  if (candidate.measurement.excess_pps == 0 && is_from_earlier_flood) {
    if (const ExcessMeasurement peak = measure(true); peak.excess_pps > 0) {
      candidate = {&confirmed, peak, sample_time, candidate.max_baseline_pps};
    }
  }
  return candidate;
}

// A link may carry the victim's baseline, less that of the known minor entries. Their members are
// believed as far as the victim's own samples or several members agree.
double CandidateEvaluator::bound_unknown_baseline(const ConfirmedEntry& confirmed,
                                                  double named_fraction) const {
  const double baseline_pps = table_.victim.profile.baseline_pps;
  std::map<Asn, double> sums;
  double claimed_pps = 0;
  for (const auto& [link, entry] : table_.minor_entries) {
    if (link.direction != wire::DIRECTION_IN) continue;
    const double pps = std::min(table_.baselines.get_legitimate_pps(link), entry.link_pps);
    sums[link.asn] += pps;
    claimed_pps += pps;
  }
  const double other_pps = confirmed.victim_pps * (1 - named_fraction - confirmed.sample_fraction);
  const double known_pps = std::max(sum_without_largest(sums), std::min(claimed_pps, other_pps));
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
  const auto peer = round_.get_members().find(near_end->peer_asn);
  if (peer == round_.get_members().end() || peer->second.unprobed_peers.contains(link.asn))
    return std::nullopt;
  std::optional<double> baseline_pps;
  for (const LinkObservation& far_end : peer->second.links) {
    if (!far_end.is_peer_link(wire::DIRECTION_IN, link.asn)) continue;
    const std::optional<LinkBaseline> baseline = table_.baselines.find_baseline(far_end.link);
    if (!baseline) return std::nullopt;
    baseline_pps = baseline_pps.value_or(0) + baseline->pps;
  }
  return baseline_pps;
}

TransitResult CandidateEvaluator::check_transit(const Candidate& candidate) const {
  using enum TransitResult;
  const EntryKey& key = candidate.confirmed->key;
  if (key.link.direction == wire::DIRECTION_IN || candidate.flood_time != time_) return kOwnTraffic;
  const auto [offered_pps, excess_pps] = candidate.measurement;
  const double outflow_pps =
      compute_unexplained_outflow_pps(table_.entries, round_, key.link.asn, time_);
  if (candidate.confirmed->delivered_rate) {
    // A small error in a large transit is enough for an excess. The rates refute it, unless the
    // transit may also leave on an unprobed member link, or a limit drops it whose order got no
    // confirmation.
    const bool may_drop_transit =
        outflow_pps < -offered_pps && std::ranges::any_of(
                                          table_.entries,
                                          [&](const auto& named) {
                                            return named.first.asn == key.link.asn &&
                                                   named.second.is_blocked;
                                          });
    const bool is_refuted = !may_drop_transit && key.kind != EntryKind::kBoundary &&
                            excess_pps > 0 && candidate.confirmed->link_fraction < 0.5 &&
                            outflow_pps < offered_pps / 2 &&
                            round_.get_members().at(key.link.asn).unprobed_peers.empty();
    return is_refuted ? kPossibleTransit : kOwnTraffic;
  }
  if (excess_pps == 0 || outflow_pps < offered_pps / 2) return kPossibleTransit;
  // A victim without own samples does not wait at the start, when no limit has changed a rate.
  if (table_.victim.delivered_pps == 0 && !table_.first_naming_time &&
      outflow_pps - compute_unobserved_inflow_pps(table_.entries, round_, key.link.asn, time_) >=
          offered_pps / 2)
    return kOwnTraffic;
  const std::optional<RateEstimate>& rate = candidate.confirmed->enclosed_rate;
  const double threshold_pps = offered_pps - excess_pps;
  return rate && rate->get_lower_bound() > threshold_pps ? kOwnTraffic : kDeferred;
}

std::vector<bool> find_undated_candidates(const std::vector<Candidate>& candidates,
                                          const EntryMap& entries, const VictimState& victim) {
  std::vector<bool> is_undated(candidates.size());
  const FloodProfile& profile = victim.profile;
  if (profile.onset || (profile.baseline_pps > 0 && !profile.has_partial_baseline)) {
    return is_undated;
  }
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
    // A longer history than the largest entry's may reach back before the flood.
    const size_t max_steady_s = kMinSteadyLinkSeconds + (is_flood_steady ? largest.second : 0);
    is_undated[index] = candidates[index].steady_s >= max_steady_s ||
                        (located_pps < victim.delivered_pps / 2 &&
                         candidates[index].confirmed->key.kind != EntryKind::kBoundary);
  }
  return is_undated;
}

}  // namespace bifrost
