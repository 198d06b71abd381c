#include "flow/sampled_rate.h"

#include "common/bit_rate.h"

namespace bifrost {
namespace {

constexpr uint32_t kSufficientSampleCount = 100;  // The standard error is then 10%.
// A sample has the time of its arrival, and an exporter may hold it for up to a second.
constexpr double kMinWindowDurationS = 3;
constexpr double kJitterFraction = 0.5;  // Of a second's expected sample count.
constexpr double kChangeDeviations = 3;
constexpr double kPeakDeviations = 2;

}  // namespace

void SampledRate::add_sample(const FlowSample& sample) {
  const auto age_s = size_t((now_ - sample.sample.time) / 1s);
  if (age_s >= seconds_.size()) return;
  Count& second = seconds_[age_s];
  ++second.sample_count;
  second.packet_count += sample.weight;
  second.byte_count += double{sample.weight} * sample.packet_size;
}

// The window ends `age_s` ago. It does not reach back beyond the start or the end of a flood.
SampledRate::Count SampledRate::select_window(size_t age_s) const {
  const size_t end_s = std::min<size_t>(
      {seconds_.size(), age_s + kEvidenceWindow / 1s, size_t((now_ - start_) / 1s) + 1});
  // An exporter that takes over a second to fill its buffer leaves single seconds empty. They are
  // no change of the rate, and only a longer window evens them out.
  const auto is_between_batches = [&](size_t index) {
    return index > age_s && index < end_s - 1 && seconds_[index].sample_count == 0 &&
           std::min(seconds_[index - 1].sample_count, seconds_[index + 1].sample_count) >=
               kSufficientSampleCount;
  };
  bool has_batches = false;
  for (size_t index = age_s; index < end_s; ++index) has_batches |= is_between_batches(index);
  Count window;
  for (size_t index = age_s; index < end_s; ++index) {
    if (!has_batches && window.sample_count >= kSufficientSampleCount &&
        window.duration_s >= kMinWindowDurationS) {
      break;
    }
    const Count& second = seconds_[index];
    // At a constant rate, the second's part of the samples is binomial.
    const double count = window.sample_count + second.sample_count;
    const double probability = 1 / (window.duration_s + 1);
    const double excess = second.sample_count - count * probability;
    const double tolerance =
        std::max(kChangeDeviations * std::sqrt(count * probability * (1 - probability)) + 1,
                 kJitterFraction * count * probability);
    const bool is_change = (excess > tolerance && second.sample_count >= kMinRateSampleCount) ||
                           (-excess > tolerance && window.sample_count >= kMinRateSampleCount);
    if (is_change && !is_between_batches(index) && !is_between_batches(index - 1)) break;
    window = {window.sample_count + second.sample_count, window.packet_count + second.packet_count,
              window.byte_count + second.byte_count, window.duration_s + 1};
  }
  return window.sample_count < kMinRateSampleCount ? Count{.duration_s = 1} : window;
}

wire::RateReport SampledRate::build_report() const {
  wire::RateReport report;
  const Count current = select_window(0);
  report.set_offered_pps(current.packet_count / current.duration_s);
  report.set_offered_bps(kBitsPerByte * current.byte_count / current.duration_s);
  report.set_observed_packet_count(current.sample_count);
  report.set_counted_ms(
      to_milliseconds(std::clamp<Duration>(now_ - start_, 1ms, kRetentionWindow)));
  report.set_peak_pps(report.offered_pps());
  for (size_t age_s = 1; age_s < seconds_.size(); ++age_s) {
    const Count window = select_window(age_s);
    if (window.sample_count == 0) continue;
    const double min_pps = window.packet_count / window.duration_s *
                           (1 - kPeakDeviations / std::sqrt(window.sample_count));
    if (min_pps <= report.peak_pps()) continue;
    report.set_peak_pps(min_pps);
    report.set_peak_age_ms(1000 * age_s);
  }
  return report;
}

}  // namespace bifrost
