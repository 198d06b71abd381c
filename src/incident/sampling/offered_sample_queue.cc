#include "incident/sampling/offered_sample_queue.h"

#include <numeric>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kCapacity = kMaxSamplesPerQuery;

bool is_usable(const Sample& sample, const SampleSet& errors, const TrafficFilter& filter,
               TimePoint now) {
  return sample.time >= now - kRetentionWindow - errors.error_after &&
         sample.time <= now + errors.error_before && filter.matches(sample.input);
}

}  // namespace

void OfferedSampleQueue::add_samples(const SampleSet& samples, uint64_t omitted_count) {
  unused_count_ += samples.samples.size() + omitted_count;
  if (samples_.empty()) errors_ = {};
  errors_.widen_errors(samples);
  for (const Sample& sample : select_evenly(samples.samples, kCapacity)) {
    if (samples_.size() == kCapacity) samples_.pop_front();
    samples_.push_back(sample);
  }
}

void OfferedSampleQueue::remove_unusable(const TrafficFilter& filter, TimePoint now) {
  std::erase_if(samples_,
                [&](const Sample& sample) { return !is_usable(sample, errors_, filter, now); });
}

WeightedSamples OfferedSampleQueue::take_samples(size_t max_count) {
  if (!std::ranges::is_sorted(samples_, {}, &Sample::time)) {
    std::ranges::stable_sort(samples_, {}, &Sample::time);
  }
  size_t window_begin = 0;
  size_t window_size = 0;
  for (size_t begin = 0, last = 0; last < samples_.size(); ++last) {
    while (samples_[last].time - samples_[begin].time >= kEvidenceWindow) ++begin;
    if (last + 1 - begin >= window_size) {
      window_begin = begin;
      window_size = last + 1 - begin;
    }
  }
  std::vector<size_t> window(window_size);
  std::iota(window.begin(), window.end(), window_begin);
  const std::vector<size_t> selected = select_evenly(window, max_count);

  WeightedSamples taken{errors_};
  std::deque<Sample> remaining;
  for (size_t index = 0; index < samples_.size(); ++index) {
    if (taken.samples.size() < selected.size() && selected[taken.samples.size()] == index) {
      taken.add_sample(samples_[index]);
    } else {
      remaining.push_back(samples_[index]);
    }
  }
  samples_ = std::move(remaining);
  unused_count_ -= taken.samples.size();
  return taken;
}

WeightedSamples OfferedSampleQueue::get_samples() const {
  WeightedSamples samples{errors_};
  for (const Sample& sample : samples_) samples.add_sample(sample);
  return samples;
}

SampleSet select_usable_samples(const SampleSet& samples, const TrafficFilter& filter,
                                TimePoint now) {
  SampleSet usable;
  usable.widen_errors(samples);
  for (const Sample& sample : samples.samples) {
    if (is_usable(sample, samples, filter, now)) usable.samples.push_back(sample);
  }
  return usable;
}

}  // namespace bifrost
