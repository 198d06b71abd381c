#include "evidence/flood_test.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace bifrost {
namespace {

// The margin over a baseline's bound that must be significant, if stored rates show a rise too.
constexpr double kRisenLinkMargin = 1.5;
constexpr Duration kMinRerouteDetectionTime = 1500ms;
// Every round tests every link, so a constant rate must practically never seem to have risen.
constexpr double kMinRiseDeviations = 4.5;
constexpr double kMinDoublingDeviations = 1.5;

std::vector<size_t> sort_indexes(std::span<const double> values) {
  std::vector<size_t> indexes(values.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return values[index]; });
  return indexes;
}

std::optional<LinkBaseline> get_upper_bound(std::optional<LinkBaseline> baseline) {
  if (baseline) {
    baseline->pps +=
        2 * std::sqrt(baseline->pps * baseline->resolution_pps) + 3 * baseline->resolution_pps;
  }
  return baseline;
}

// Returns the entry's part of `link_rate`.
RateRange get_entry_rate(const ConfirmedEntry& entry, const RateEstimate& link_rate) {
  const RateEstimate fraction{entry.link_fraction,
                              static_cast<double>(entry.samples.samples.size())};
  return {link_rate.pps * fraction.pps,
          link_rate.get_lower_bound() *
              (entry.is_exclusive() ? fraction.pps : fraction.get_lower_bound())};
}

RateRange estimate_current_rate(const ConfirmedEntry& entry, const wire::RateReport& rates) {
  const RateEstimate link_rate{rates.offered_pps(),
                               static_cast<double>(rates.observed_packet_count())};
  const RateRange reported = get_entry_rate(entry, link_rate);
  if (!entry.delivered_rate) return reported;
  if (rates.is_exact() && entry.is_exclusive()) return reported;

  // The reported rate may include traffic that is not the entry's: transit, or traffic to other
  // hosts of the subnet. The delivered rate includes other entries if packets are identical.
  const RateEstimate& delivered = *entry.delivered_rate;
  if (link_rate.packet_count == 0 || reported.lower_bound > delivered.get_upper_bound()) {
    return {delivered.pps, delivered.get_lower_bound()};
  }
  const double max_pps = link_rate.get_upper_bound();
  const bool prefers_reported =
      link_rate.packet_count > delivered.packet_count || max_pps < delivered.get_lower_bound();
  return {prefers_reported ? reported.estimate : delivered.pps,
          std::max(std::min(delivered.get_lower_bound(), max_pps),
                   std::min(reported.lower_bound, delivered.pps))};
}

RateRange estimate_peak_rate(const ConfirmedEntry& entry, const wire::RateReport& rates,
                             const FloodProfile& profile) {
  // The link's history reaches back before the onset without a rise, so its peak was legitimate.
  if (rates.has_baseline_pps() && rates.steady_s() > 0 && !rates.has_undated_rise()) return {};
  RateRange rate = get_entry_rate(entry, {rates.peak_pps(), rates.peak_pps()});
  const auto apply_bound = [&](double max_pps) {
    rate = {std::min(rate.estimate, max_pps), std::min(rate.lower_bound, max_pps)};
  };
  if (profile.onset && profile.peak_pps > 0) apply_bound(entry.sample_fraction * profile.peak_pps);
  // An outbound link's peak may be transit that had stopped when the samples were taken.
  if (entry.key.link.direction == wire::DIRECTION_OUT) {
    apply_bound(entry.delivered_rate.value_or(RateEstimate{}).get_lower_bound());
  }
  return rate;
}

std::optional<CountedRate> measure_long_rate(const ConfirmedEntry& entry,
                                             const wire::RateReport& rates) {
  if (entry.key.link.direction != wire::DIRECTION_IN || !entry.is_exclusive() ||
      rates.sustained_duration_ms() == 0)
    return std::nullopt;
  const double duration_s = to_seconds(1ms * rates.sustained_duration_ms());
  return CountedRate{entry.link_fraction * rates.sustained_packet_count() / duration_s,
                     1 / duration_s};
}

// On a slow link, only a count over several seconds can show that the rate has doubled.
bool has_sustained_excess(const CountedRate& rate, const LinkBaseline& baseline) {
  const CountedRate reference{baseline.pps, baseline.resolution_pps};
  return count_excess_deviations(rate, 1, reference) >= kMinRiseDeviations &&
         count_excess_deviations(rate, 2, reference) >= kMinDoublingDeviations;
}

}  // namespace

bool supersedes(const FloodProfile& profile, const FloodProfile& other) {
  const auto get_rank = [](const FloodProfile& ranked) {
    return std::pair(ranked.revision, !ranked.has_partial_baseline && ranked.baseline_pps > 0);
  };
  return get_rank(profile) > get_rank(other);
}

double get_excess_threshold(const std::optional<LinkBaseline>& baseline,
                            const FloodProfile& profile) {
  const double link_pps = baseline ? baseline->pps : 0;
  const bool is_reliable = baseline && !profile.has_short_baseline;
  return 2 * (is_reliable ? link_pps : std::max(link_pps, profile.baseline_pps));
}

ExcessMeasurement measure_excess(const ConfirmedEntry& entry, const wire::RateReport& rates,
                                 const std::optional<LinkBaseline>& baseline,
                                 const FloodProfile& profile, bool uses_peak_rate) {
  RateRange rate = uses_peak_rate ? estimate_peak_rate(entry, rates, profile)
                                  : estimate_current_rate(entry, rates);
  rate.long_rate = measure_long_rate(entry, rates);
  return test_rate(rate, entry, rates, baseline, profile);
}

ExcessMeasurement test_rate(RateRange rate, const ConfirmedEntry& entry,
                            const wire::RateReport& rates,
                            const std::optional<LinkBaseline>& baseline,
                            const FloodProfile& profile) {
  // A stalled probe stamps its backlog late, which inflates the delivered rate but not the mix.
  if (entry.delivered_rate && !entry.is_exclusive()) {
    rate.lower_bound = std::min(rate.lower_bound, entry.sample_fraction * profile.peak_pps);
  }
  ExcessMeasurement measurement{.offered_pps = rate.estimate};
  // Rerouted traffic shows on its new link before its old link's fall is significant.
  if (rates.has_onset_age_ms() && 1ms * rates.onset_age_ms() < kMinRerouteDetectionTime &&
      rate.estimate < profile.baseline_pps / 2) {
    return measurement;
  }
  if (rate.lower_bound > get_excess_threshold(get_upper_bound(baseline), profile) ||
      (baseline && rate.long_rate && has_sustained_excess(*rate.long_rate, *baseline))) {
    measurement.excess_pps = std::max(0.0, rate.estimate - get_excess_threshold(baseline, profile));
  } else if (!baseline && rates.has_undated_rise() && entry.is_exclusive() &&
             entry.key.link.direction == wire::DIRECTION_IN &&
             entry.key.kind == EntryKind::kIngress) {
    const double threshold_pps =
        std::max(2 * rates.pre_onset_pps(), kRisenLinkMargin * profile.baseline_pps);
    if (rate.lower_bound > threshold_pps) {
      measurement.excess_pps =
          std::max(0.0, rate.estimate - get_excess_threshold(baseline, profile));
    }
  }
  return measurement;
}

std::vector<bool> select_minor_entries(std::span<const double> excess_pps, double tolerated_pps) {
  std::vector<bool> is_minor(excess_pps.size());
  double sum_pps = 0;
  for (const size_t index : sort_indexes(excess_pps)) {
    sum_pps += excess_pps[index];
    is_minor[index] = sum_pps <= tolerated_pps;
  }
  return is_minor;
}

std::vector<double> allocate_fair_shares(std::span<const double> demands, double capacity) {
  std::vector<double> shares(demands.size());
  size_t remaining_count = demands.size();
  for (const size_t index : sort_indexes(demands)) {
    shares[index] = std::min(demands[index], capacity / remaining_count--);
    capacity -= shares[index];
  }
  return shares;
}

}  // namespace bifrost
