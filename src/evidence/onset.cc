#include "evidence/onset.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "evidence/rate_estimate.h"

namespace bifrost {
namespace {

// Rates of consecutive recorded seconds, newest first.
using Rates = std::span<const double>;

constexpr size_t kPlateauSeconds = 3;
constexpr size_t kBaselineSeconds = 30;
constexpr size_t kMaxPulseGapSeconds = 60;
constexpr size_t kStepSeconds = 10;
constexpr double kNoiseDeviations = 4;
// Traffic below this fraction of the peak belongs to the flood only while it keeps rising.
constexpr double kMinStageFraction = 0.05;
constexpr double kMinEstablishedStageFraction = 0.2;

Rates get_first(Rates rates, size_t count) {
  return rates.first(std::min(count, rates.size()));
}

double get_mean(Rates rates) {
  return std::accumulate(rates.begin(), rates.end(), 0.0) / rates.size();
}

double get_plateau_rate(Rates rates, size_t index) {
  return std::ranges::max(get_first(rates.subspan(index), kPlateauSeconds));
}

double get_baseline(Rates rates) {
  return std::max(get_mean(get_first(rates, kPlateauSeconds)),
                  get_mean(get_first(rates, kBaselineSeconds)));
}

// True if `rate` exceeds `factor` times `reference` by more than counting noise.
bool exceeds(double rate, double factor, double reference) {
  return rate > factor * reference + kNoiseDeviations * std::sqrt(rate);
}

// True if the mean rate doubled after the second `index`. Single seconds of slow traffic are too
// noisy to show that.
bool has_step(Rates rates, size_t index) {
  const auto count_rate = [](Rates seconds) {
    return CountedRate{get_mean(seconds), 1.0 / seconds.size()};
  };
  return count_excess_deviations(count_rate(rates.first(index).last(std::min(index, kStepSeconds))),
                                 2, count_rate(get_first(rates.subspan(index), kStepSeconds))) >
         kNoiseDeviations;
}

// Returns the index of the second before the oldest pulse that reaches half of the peak.
std::optional<size_t> find_rise(Rates rates, size_t peak_index) {
  std::optional<size_t> rise;
  size_t last_high_index = peak_index;
  for (size_t index = peak_index + 1;
       index < rates.size() && index <= last_high_index + kMaxPulseGapSeconds; ++index) {
    // A second within counting noise of half the peak is neither a pulse nor evidence of a rise.
    if (rates[index] >= rates[peak_index] / 2) {
      last_high_index = index;
    } else if (exceeds(rates[peak_index], 2, get_plateau_rate(rates, index)) ||
               (index == last_high_index + 1 && has_step(rates, index))) {
      rise = last_high_index + 1;
    }
  }
  return rise;
}

// True if the rate does not rise during the plateau whose newest second is `index`.
bool is_steady(Rates rates, size_t index) {
  const size_t oldest_index = index + kPlateauSeconds - 1;
  return oldest_index < rates.size() && rates[oldest_index] > 0 &&
         !exceeds(get_plateau_rate(rates, index), 1, rates[oldest_index]);
}

// If `rates` holds traffic that began after an idle period and is not the flood's ramp, returns the
// count of its complete seconds.
std::optional<size_t> count_steady_seconds(Rates rates, double peak_pps) {
  size_t idle_index = 0;
  while (idle_index < rates.size() && get_plateau_rate(rates, idle_index) > 0) ++idle_index;
  if (idle_index == rates.size() || idle_index < 2) return std::nullopt;
  for (size_t index = idle_index; index-- > 0;) {
    if (is_steady(rates, index)) return index + kPlateauSeconds;
  }
  // Too short for a plateau, but followed by a step that no ramp has.
  const bool precedes_step =
      idle_index <= kPlateauSeconds + 1 && rates[idle_index - 2] <= kMinStageFraction * peak_pps;
  const bool is_ramp = std::ranges::is_sorted(rates.first(idle_index), std::greater<>{});
  return precedes_step || !is_ramp ? std::optional(idle_index - 1) : std::nullopt;
}

// True if the traffic at `index` is too small for a stage, given how long it has been level.
bool is_below_stage(Rates rates, size_t index, double peak_pps) {
  const double rate = get_plateau_rate(rates, index);
  const Rates earlier_rates = get_first(rates.subspan(index), kEstablishedSeconds);
  const bool is_established =
      earlier_rates.size() == kEstablishedSeconds && !exceeds(rate, 1.1, earlier_rates.back());
  return is_established ? rate < kMinEstablishedStageFraction * peak_pps
                        : rate <= kMinStageFraction * peak_pps;
}

// Returns the count of the newest seconds that are above the lowest plateau of `rates`.
size_t count_ramp_seconds(Rates rates, double peak_pps) {
  double lowest_rate = get_plateau_rate(rates, 0);
  for (size_t index = 1; index + 1 < rates.size(); ++index) {
    lowest_rate = std::min(lowest_rate, get_plateau_rate(rates, index));
  }
  size_t index = 0;
  while (exceeds(get_plateau_rate(rates, index), kMaxBaselineVariation, lowest_rate)) {
    const bool is_rising =
        index + 1 < rates.size() && exceeds(rates[index], 1, get_plateau_rate(rates, index + 1));
    if (!is_rising && is_below_stage(rates, index, peak_pps)) return index;
    ++index;
  }
  const size_t max_index = std::min(index + kPlateauSeconds, std::max<size_t>(rates.size(), 3) - 2);
  for (; index < max_index && index + 1 < rates.size(); ++index) {
    // A ramp's first seconds either rise or form a short step that doubles the rate.
    const double earlier_rate = get_plateau_rate(rates, max_index);
    const bool is_step = rates[index] > std::max(2 * earlier_rate, kMinStageFraction * peak_pps) &&
                         exceeds(rates[index], 1, earlier_rate);
    if (!is_step && !exceeds(rates[index], 1.1, get_plateau_rate(rates, index + 1))) break;
  }
  return index;
}

}  // namespace

HistoryAnalysis analyze_history(std::span<const double> history_pps, double reported_peak_pps,
                                Duration max_peak_age) {
  std::vector<double> rates;
  std::vector<size_t> history_indexes;
  size_t peak_index = 0;
  for (size_t index = 0; index < history_pps.size(); ++index) {
    if (!(history_pps[index] >= 0)) continue;
    rates.push_back(history_pps[index]);
    history_indexes.push_back(index);
    if (std::chrono::seconds(index) < max_peak_age && rates.back() > rates[peak_index]) {
      peak_index = rates.size() - 1;
    }
  }
  if (rates.empty()) return {};

  HistoryAnalysis analysis{.baseline_pps = get_baseline(rates),
                           .peak_pps = rates[peak_index],
                           .initial_pps = get_plateau_rate(
                               rates, rates.size() - std::min(rates.size(), kPlateauSeconds)),
                           .recorded_second_count = rates.size()};
  const std::optional<size_t> rise = find_rise(rates, peak_index);
  if (!rise) return analysis;

  Rates earlier_rates = get_first(Rates(rates).subspan(*rise), kMaxRampSeconds);
  const double peak_pps = std::clamp(reported_peak_pps, analysis.peak_pps, 4 * analysis.peak_pps);
  const auto steady_count = count_steady_seconds(earlier_rates, peak_pps);
  if (steady_count) earlier_rates = earlier_rates.first(*steady_count);
  const size_t ramp_count = count_ramp_seconds(earlier_rates, peak_pps);
  analysis.last_baseline_index = history_indexes[*rise + ramp_count];
  analysis.baseline_pps = get_baseline(earlier_rates.subspan(ramp_count));
  analysis.baseline_second_count = rates.size() - *rise - ramp_count;
  analysis.has_idle_start = steady_count.has_value();
  analysis.has_short_baseline = steady_count && *steady_count < ramp_count + kPlateauSeconds;
  return analysis;
}

}  // namespace bifrost
