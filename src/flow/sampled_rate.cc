#include "flow/sampled_rate.h"

#include "common/bit_rate.h"

namespace bifrost {
namespace {

constexpr Duration kSlotDuration = 100ms;
constexpr size_t kSlotsPerSecond = 1s / kSlotDuration;
constexpr size_t kMaxBatchSlotCount = 3;
constexpr size_t kMaxBatchPeriod = 2s / kSlotDuration;  // An exporter's longest allowed delay.

constexpr uint32_t kSufficientSampleCount = 100;  // The standard error is then 10%.
// An exporter's delay varies, and batches of few samples are not recognized.
constexpr double kMinWindowDurationS = 3;
constexpr double kJitterFraction = 0.5;  // Of a second's expected sample count.
constexpr double kChangeDeviations = 3;
constexpr double kPeakDeviations = 2;

struct SampleBatch {
  size_t newest_slot = 0;
  size_t slot_count = 0;
  SampledCount count;
};

struct RateWindow {
  SampledCount count;
  double duration_s = 0;
};

void add_count(SampledCount& total, const SampledCount& count, double factor = 1) {
  total.sample_count += factor * count.sample_count;
  total.packet_count += factor * count.packet_count;
  total.byte_count += factor * count.byte_count;
}

// Returns the short runs of many samples between empty slots, newest first.
std::vector<SampleBatch> find_batches(std::span<const SampledCount> slots) {
  std::vector<SampleBatch> batches;
  for (size_t index = 0; index < slots.size(); ++index) {
    SampleBatch run{.newest_slot = index};
    for (; index < slots.size() && slots[index].sample_count > 0; ++index, ++run.slot_count) {
      add_count(run.count, slots[index]);
    }
    if (run.slot_count <= kMaxBatchSlotCount && run.count.sample_count >= kMinRateSampleCount) {
      batches.push_back(run);
    }
  }
  return batches;
}

// Spreads each batch over its period, which for the first of a series is that of the second.
// Returns the number of newest slots whose samples the exporter still holds.
size_t spread_batches(std::span<SampledCount> slots) {
  const std::vector<SampleBatch> batches = find_batches(slots);
  const auto get_period = [&](size_t newer_index) -> std::optional<size_t> {
    if (newer_index + 1 >= batches.size()) return std::nullopt;
    const size_t period = batches[newer_index + 1].newest_slot - batches[newer_index].newest_slot;
    return period <= kMaxBatchPeriod ? std::optional(period) : std::nullopt;
  };
  const auto empty_slot_count = size_t(
      std::ranges::find_if(slots, [](const SampledCount& each) { return each.sample_count > 0; }) -
      slots.begin());
  const bool is_batch_pending = get_period(0) && batches[0].newest_slot == empty_slot_count &&
                                2 * empty_slot_count <= 3 * *get_period(0);
  for (size_t index = 0; index < batches.size(); ++index) {
    const SampleBatch& batch = batches[index];
    std::optional<size_t> period = get_period(index);
    if (!period && index > 0) period = get_period(index - 1);
    if (!period) continue;
    const std::span<SampledCount> older_slots = slots.subspan(batch.newest_slot);
    std::ranges::fill(older_slots.first(batch.slot_count), SampledCount{});
    for (SampledCount& slot : older_slots.first(std::min(*period, older_slots.size()))) {
      add_count(slot, batch.count, 1 / double(*period));
    }
  }
  return is_batch_pending ? empty_slot_count : 0;
}

// The window begins at the first of `seconds`, which are the newest first. It does not reach back
// beyond the start or the end of a flood.
RateWindow select_rate_window(std::span<const SampledCount> seconds) {
  RateWindow window;
  for (const SampledCount& second :
       seconds.first(std::min<size_t>(seconds.size(), kEvidenceWindow / 1s))) {
    const double window_sample_count = window.count.sample_count;
    if (window_sample_count >= kSufficientSampleCount && window.duration_s >= kMinWindowDurationS) {
      break;
    }
    // At a constant rate, the second's part of the samples is binomial.
    const double count = window_sample_count + second.sample_count;
    const double probability = 1 / (window.duration_s + 1);
    const double excess = second.sample_count - count * probability;
    const double tolerance =
        std::max(kChangeDeviations * std::sqrt(count * probability * (1 - probability)) + 1,
                 kJitterFraction * count * probability);
    if ((excess > tolerance && second.sample_count >= kMinRateSampleCount) ||
        (-excess > tolerance && window_sample_count >= kMinRateSampleCount)) {
      break;
    }
    add_count(window.count, second);
    ++window.duration_s;
  }
  return std::round(window.count.sample_count) < kMinRateSampleCount ? RateWindow{.duration_s = 1}
                                                                     : window;
}

}  // namespace

SampledRate::SampledRate(TimePoint start, TimePoint now)
    : now_(now),
      slots_(size_t(std::min<Duration>(now - start + kSlotDuration, kRetentionWindow) /
                    kSlotDuration)) {}

void SampledRate::add_sample(const FlowSample& sample) {
  const auto index = size_t((now_ - sample.sample.time) / kSlotDuration);
  if (sample.sample.time > now_ || index >= slots_.size()) return;
  add_count(slots_[index], {1, sample.weight, double{sample.weight} * sample.packet_size});
}

wire::RateReport SampledRate::build_report() const {
  std::vector<SampledCount> slots = slots_;
  const size_t pending_slot_count = spread_batches(slots);
  std::vector<SampledCount> seconds((slots.size() - pending_slot_count - 1) / kSlotsPerSecond + 1);
  for (size_t index = pending_slot_count; index < slots.size(); ++index) {
    add_count(seconds[(index - pending_slot_count) / kSlotsPerSecond], slots[index]);
  }

  wire::RateReport report;
  const RateWindow current = select_rate_window(seconds);
  report.set_offered_pps(current.count.packet_count / current.duration_s);
  report.set_offered_bps(kBitsPerByte * current.count.byte_count / current.duration_s);
  report.set_observed_packet_count(uint64_t(std::round(current.count.sample_count)));
  report.set_peak_pps(report.offered_pps());
  for (size_t age_s = 1; age_s < seconds.size(); ++age_s) {
    const RateWindow window = select_rate_window(std::span(seconds).subspan(age_s));
    if (window.count.sample_count == 0) continue;
    const double min_pps = window.count.packet_count / window.duration_s *
                           (1 - kPeakDeviations / std::sqrt(window.count.sample_count));
    if (min_pps <= report.peak_pps()) continue;
    report.set_peak_pps(min_pps);
    report.set_peak_age_ms(to_milliseconds(age_s * 1s + pending_slot_count * kSlotDuration));
  }
  return report;
}

}  // namespace bifrost
