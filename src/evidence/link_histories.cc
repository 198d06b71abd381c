#include "evidence/link_histories.h"

#include <algorithm>

#include "evidence/onset.h"
#include "evidence/rate_total.h"

namespace bifrost {
namespace {

// The part of the traffic that must be steady to show that there is no flood.
constexpr double kMinSteadyFraction = 0.25;
// A history has the packet counts of whole seconds.
constexpr double kHistoryResolutionPps = 1;

bool is_outbound_edge(const LinkObservation& link) {
  return link.is_edge() && !link.is_inbound();
}

std::optional<LinkBaseline> read_reported_baseline(const wire::RateReport& rates,
                                                   const FloodProfile& profile,
                                                   TimePoint start_time) {
  if (!rates.has_baseline_pps()) {
    // A link whose stored rates reach back before the onset without a rise still has its baseline.
    const bool is_unchanged =
        profile.onset && start_time - 1ms * rates.stored_steady_age_ms() <
                             *profile.onset - profile.onset_error - kMaxRiseAgeError;
    return is_unchanged ? std::optional(LinkBaseline{rates.pre_onset_pps(), kHistoryResolutionPps})
                        : std::nullopt;
  }
  LinkBaseline baseline{rates.baseline_pps(), rates.baseline_resolution_pps()};
  baseline.has_rise = has_baseline_rise(rates);
  if (baseline.has_rise && rates.has_onset_age_ms()) baseline.pre_rise_pps = rates.pre_onset_pps();
  // Without an onset, the probe reports the baseline of whichever onset it was last asked about.
  if (!profile.onset && profile.has_partial_baseline && rates.steady_s() >= kMinSteadyLinkSeconds &&
      baseline.pps > profile.peak_pps / 2) {
    return std::nullopt;
  }
  if (profile.onset_error == 0s || baseline.pps <= kMaxUnseenBaselineFraction * profile.peak_pps) {
    return baseline;
  }
  if (!profile.onset) return std::nullopt;
  const Duration max_onset_age = start_time - *profile.onset + profile.onset_error;
  if (!has_rise(rates) && std::chrono::seconds(rates.steady_s()) <= max_onset_age) {
    return std::nullopt;
  }
  return get_rise_age(rates) <= max_onset_age ? remove_rise(baseline) : baseline;
}

// Corrects `reported` for a link whose member has an own onset, with the age `onset_age`.
std::optional<LinkBaseline> apply_member_onset(const wire::RateReport& rates,
                                               const std::optional<LinkBaseline>& reported,
                                               Duration onset_age, bool is_reported_valid) {
  const Duration max_age = onset_age + kMaxRiseAgeError;
  const double resolution_pps = reported ? reported->resolution_pps : kHistoryResolutionPps;
  if (has_rise(rates) && get_rise_age(rates) <= max_age) {
    if (reported && is_reported_valid) return remove_rise(*reported);
    if (!rates.has_onset_age_ms() || rates.is_pre_onset_mixed()) return std::nullopt;
    return LinkBaseline{rates.pre_onset_pps(), resolution_pps};
  }
  const bool has_history = has_rise(rates) || std::chrono::seconds(rates.steady_s()) > max_age;
  if (!has_history) return std::nullopt;
  if (reported && is_reported_valid) return reported;
  return LinkBaseline{has_rise(rates) ? rates.offered_pps() : rates.pre_onset_pps(),
                      resolution_pps};
}

}  // namespace

bool has_rise(const wire::RateReport& rates) {
  return rates.has_onset_age_ms() || rates.has_undated_rise();
}

bool has_baseline_rise(const wire::RateReport& rates) {
  return has_rise(rates) && rates.baseline_pps() > 2 * rates.pre_onset_pps();
}

Duration get_rise_age(const wire::RateReport& rates) {
  return 1ms *
         (rates.has_onset_age_ms() ? rates.onset_age_ms() : rates.undated_rise().min_age_ms());
}

std::optional<TimePoint> find_member_onset(Asn asn, const FloodProfile& profile) {
  const auto onset = profile.member_onsets.find(asn);
  if (onset == profile.member_onsets.end()) return std::nullopt;
  const bool is_superseded =
      profile.onset && !profile.has_uncorroborated_onset && *profile.onset <= onset->second;
  return is_superseded ? std::nullopt : std::optional(onset->second);
}

std::optional<LinkBaseline> read_baseline(const LinkObservation& link, const FloodProfile& profile,
                                          TimePoint start_time) {
  if (!link.rates) return std::nullopt;
  std::optional<LinkBaseline> baseline = read_reported_baseline(*link.rates, profile, start_time);
  if (const std::optional<TimePoint> onset = find_member_onset(link.link.asn, profile)) {
    // Another member may have invented an earlier onset, at which the link carried less.
    const bool is_valid =
        !profile.has_uncorroborated_onset || profile.onset >= *onset - kMaxRiseAgeError;
    baseline = apply_member_onset(*link.rates, baseline, start_time - *onset, is_valid);
  }
  if (baseline && link.rates->has_baseline_pps() && profile.onset && !profile.may_have_late_onset)
    baseline->has_doubled = link.rates->peak_pps() > 2 * baseline->pps;
  return baseline;
}

std::optional<LinkBaseline> remove_rise(const LinkBaseline& baseline) {
  if (!baseline.has_rise) return baseline;
  if (!baseline.pre_rise_pps) return std::nullopt;
  return LinkBaseline{*baseline.pre_rise_pps, baseline.resolution_pps};
}

size_t get_steady_second_count(const wire::RateReport& rates) {
  const size_t stored_count =
      std::min<size_t>(rates.stored_steady_age_ms() / 1000, kMinSteadyLinkSeconds);
  return std::max<size_t>(rates.steady_s(), stored_count);
}

size_t get_steady_second_count(const RoundResult& round) {
  std::vector<const LinkObservation*> links = find_reporting_links(round);
  std::ranges::stable_sort(links, std::greater<>{}, [](const LinkObservation* link) {
    return get_steady_second_count(*link->rates);
  });
  const double min_pps =
      kMinSteadyFraction * sum_rates(round, &wire::RateReport::peak_pps).get_pps();
  RateTotal steady(round.get_origin());
  for (const LinkObservation* link : links) {
    steady.add_rate(*link, link->rates->peak_pps());
    if (steady.get_pps() > min_pps) return get_steady_second_count(*link->rates);
  }
  return 0;
}

double get_total_offered_pps(const RoundResult& round) {
  return sum_rates(round, &wire::RateReport::offered_pps).get_pps();
}

double get_net_offered_pps(const RoundResult& round) {
  double exit_pps = 0;
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (is_outbound_edge(*link) && link->link.asn != round.get_origin()) {
      exit_pps += link->rates->offered_pps();
    }
  }
  const double total_pps = get_total_offered_pps(round);
  return std::max(total_pps - exit_pps, total_pps / 2);
}

double get_own_detour_pps(const RoundResult& round) {
  double exit_pps = 0;
  std::vector<uint32_t> exit_counts(round.get_sample_count());
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (!is_outbound_edge(*link) || link->link.asn != round.get_origin()) continue;
    exit_pps += link->rates->offered_pps();
    for (const uint32_t sample : link->matched_samples) ++exit_counts[sample];
  }
  double duplicate_count = 0;
  for (uint32_t sample = 0; sample < exit_counts.size(); ++sample) {
    if (exit_counts[sample] > 1 && !round.is_repeated(sample)) {
      duplicate_count += 1 - 1.0 / exit_counts[sample];
    }
  }
  return exit_pps * duplicate_count / std::max<size_t>(exit_counts.size(), 1);
}

double get_corroborated_peak_pps(const RoundResult& round) {
  return sum_rates(round, &wire::RateReport::peak_pps).get_corroborated_pps();
}

double get_corroborated_increase_pps(const RoundResult& round) {
  const auto get_increase_pps = [](const wire::RateReport& rates) {
    return rates.has_baseline_pps() ? rates.peak_pps() - rates.baseline_pps() : 0;
  };
  return sum_rates(round, get_increase_pps).get_corroborated_pps();
}

double get_total_baseline_pps(const RoundResult& round, const FloodProfile& profile,
                              TimePoint start_time, const LinkPredicate& is_named,
                              double max_member_pps) {
  RateTotal total(round.get_origin());
  for (const LinkObservation* link : find_reporting_links(round)) {
    const wire::RateReport& rates = *link->rates;
    LinkBaseline baseline = read_baseline(*link, profile, start_time).value_or(LinkBaseline{});
    // A transit link includes unprobed entries. Without a rise, its baseline may be the flood.
    if (!link->is_edge() || !link->is_inbound()) {
      baseline.pps = has_rise(rates) ? std::min(rates.baseline_pps(), rates.pre_onset_pps()) : 0;
    }
    if (baseline.pps <= 2 * kMaxUnseenBaselineFraction * profile.peak_pps ||
        !is_named(link->link) || (baseline.has_doubled && !baseline.has_rise)) {
      total.add_rate(*link, baseline.pps);
    }
  }
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (is_outbound_edge(*link)) total.subtract_exit(link->link.asn, link->rates->baseline_pps());
  }
  return total.get_pps(max_member_pps);
}

}  // namespace bifrost
