#include "incident/vector_watcher.h"

#include "evidence/onset.h"
#include "evidence/rule_narrowing.h"

namespace bifrost {
namespace {

constexpr Duration kWatchInterval = 500ms;
constexpr size_t kWatchSampleCount = 512;
constexpr size_t kEarlierPeakSeconds = 30;

std::map<Vector, RateEstimate> estimate_uncovered_rates(const Measurement& measurement,
                                                        const VectorWatcher::Settings& settings) {
  std::map<Vector, RateEstimate> rates;
  if (measurement.sampled_duration <= 0s) return rates;
  const WeightedSamples& samples = measurement.samples;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const std::optional<Vector> vector =
        settings.find_uncovered_vector(samples.samples[index].input);
    if (!vector) continue;
    RateEstimate& rate = rates[*vector];
    rate.pps += samples.weights[index] / to_seconds(measurement.sampled_duration);
    ++rate.packet_count;
  }
  return rates;
}

// Returns the peak of the last kEarlierPeakSeconds recorded seconds before `end_time`, or nothing
// if fewer than `min_second_count` were recorded.
std::optional<double> find_peak_before(const Measurement& measurement, TimePoint end_time,
                                       size_t min_second_count) {
  const auto age = std::chrono::ceil<std::chrono::seconds>(measurement.history_end_time - end_time);
  double peak_pps = 0;
  size_t second_count = 0;
  for (size_t index = 1 + std::max<int64_t>(age.count(), 0);
       index < measurement.history_pps.size() && second_count < kEarlierPeakSeconds; ++index) {
    if (measurement.history_pps[index] < 0) continue;
    peak_pps = std::max(peak_pps, measurement.history_pps[index]);
    ++second_count;
  }
  return second_count >= min_second_count ? std::optional(peak_pps) : std::nullopt;
}

}  // namespace

std::optional<Vector> VectorWatcher::Settings::find_uncovered_vector(
    const DigestInput& input) const {
  const auto matches_input = [&](Vector vector) { return matches_vector(input, vector); };
  if (std::ranges::any_of(covered_vectors, matches_input)) return std::nullopt;
  const auto* vector = std::ranges::find_if(kSpecificVectors, matches_input);
  return vector == kSpecificVectors.end() ? wire::VECTOR_ANY : *vector;
}

bool VectorWatcher::Settings::exceeds_baseline(const RateEstimate& rate,
                                               double baseline_pps) const {
  return rate.get_lower_bound() > 2 * baseline_pps + std::max(min_excess_pps, 1.0);
}

VectorWatcher::VectorWatcher(EventLoop& loop, ProbeClient& probes, const Prefix& destination,
                             VectorHandler on_flood, VectorHandler on_undated)
    : loop_(loop),
      probes_(probes),
      destination_(destination),
      on_flood_(std::move(on_flood)),
      on_undated_(std::move(on_undated)) {
  schedule_sampling();
}

void VectorWatcher::update_settings(Settings settings) {
  if (std::chrono::abs(settings.onset - settings_.onset) >= 500ms) earlier_peak_pps_.clear();
  settings_ = std::move(settings);
}

void VectorWatcher::schedule_sampling() {
  timer_ = loop_.schedule(kWatchInterval, [this] { sample_traffic(); });
}

void VectorWatcher::sample_traffic() {
  // A new monitor samples the last 3 s, which a small flood needs for a significant count.
  monitor_.emplace(loop_, probes_, TrafficFilter{destination_});
  monitor_->measure_traffic({.max_sample_count = kWatchSampleCount},
                            [this](const Measurement& measurement) {
                              candidate_rates_ = estimate_uncovered_rates(measurement, settings_);
                              timer_ = loop_.schedule(0s, [this] { check_next_candidate(); });
                            });
}

void VectorWatcher::check_next_candidate() {
  std::erase_if(candidate_rates_, [&](const auto& candidate) {
    return !settings_.exceeds_baseline(candidate.second, earlier_peak_pps_[candidate.first]);
  });
  if (candidate_rates_.empty()) return schedule_sampling();
  const auto largest = candidate_rates_.extract(std::ranges::max_element(
      candidate_rates_, {}, [](const auto& candidate) { return candidate.second.pps; }));
  const auto on_history = [this, vector = largest.key(),
                           rate = largest.mapped()](const Measurement& measurement) {
    const std::optional<bool> is_flood = detect_flood(vector, rate, measurement);
    if (!is_flood) {
      on_undated_(vector);
    } else if (*is_flood && settings_.covered_vectors.insert(vector).second) {
      candidate_rates_.clear();  // `vector` may cover their samples too.
      on_flood_(vector);
    }
    timer_ = loop_.schedule(0s, [this] { check_next_candidate(); });
  };
  monitor_.emplace(loop_, probes_, TrafficFilter{destination_, largest.key()});
  monitor_->measure_traffic({.max_sample_count = 1, .includes_history = true}, on_history);
}

std::optional<bool> VectorWatcher::detect_flood(Vector vector, const RateEstimate& rate,
                                                const Measurement& measurement) {
  const HistoryAnalysis analysis = analyze_history(measurement.history_pps);
  const std::optional<Duration> onset_age = analysis.get_onset_age();
  auto peak_pps = find_peak_before(measurement, settings_.onset, 1);
  if (peak_pps) {
    earlier_peak_pps_[vector] = *peak_pps;
  } else if (onset_age) {
    peak_pps = find_peak_before(measurement, measurement.history_end_time - *onset_age,
                                kMinSteadyLinkSeconds);
  }
  if (!peak_pps) return std::nullopt;
  return onset_age && settings_.exceeds_baseline(rate, std::max(*peak_pps, analysis.baseline_pps));
}

}  // namespace bifrost
