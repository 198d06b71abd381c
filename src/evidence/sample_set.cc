#include "evidence/sample_set.h"

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "packet/packet_identity.h"

namespace bifrost {
namespace {

// Returns an upper bound on the number of `samples` that share one packet identity.
size_t bound_repeat_count(std::span<const Sample> samples) {
  std::vector<uint32_t> counts(std::bit_ceil(samples.size()));
  uint32_t largest_count = 0;
  for (const Sample& sample : samples) {
    const size_t hash = std::hash<DigestInput>{}(get_packet_identity(sample.input));
    largest_count = std::max(largest_count, ++counts[hash & (counts.size() - 1)]);
  }
  return largest_count;
}

}  // namespace

std::vector<Sample> SampleSet::select_new_inputs(std::vector<Sample> candidates) const {
  boost::unordered_flat_set<DigestInput, std::hash<DigestInput>> inputs;
  for (const Sample& sample : samples) inputs.insert(get_packet_identity(sample.input));
  std::erase_if(candidates, [&](const Sample& sample) {
    return inputs.contains(get_packet_identity(sample.input));
  });
  return candidates;
}

void SampleSet::widen_errors(const SampleSet& other) {
  error_before = std::max(error_before, other.error_before);
  error_after = std::max(error_after, other.error_after);
  path_delay = std::max(path_delay, other.path_delay);
}

wire::SampleBatch SampleSet::encode_batch(TimePoint reference_time) const {
  return encode_sample_batch(samples, reference_time, error_before + path_delay, error_after);
}

void WeightedSamples::add_sample(const Sample& sample, const SampleDetail& detail) {
  samples.push_back(sample);
  details.push_back(detail);
}

Duration WeightedSamples::get_backlog_duration() const {
  constexpr Duration kMaxLiveError = 500ms;
  return std::max(error_before - kMaxLiveError, Duration::zero());
}

double get_pps_per_packet(std::span<const WeightedSamples* const> batches) {
  Duration duration{};
  Duration backlog_duration{};
  for (const WeightedSamples* batch : batches) {
    duration += batch->duration;
    backlog_duration = std::max(backlog_duration, batch->get_backlog_duration());
  }
  return duration > Duration::zero() ? 1 / to_seconds(duration + backlog_duration) : 0;
}

WeightedSamples limit_repeats(const WeightedSamples& samples, size_t max_repeat_count) {
  if (bound_repeat_count(samples.samples) <= max_repeat_count) return samples;
  struct Repeats {
    size_t total_count = 0;
    size_t credit = 0;
    double pending_weight = 0;
    double pending_uniform_weight = 0;
  };
  boost::unordered_flat_map<DigestInput, Repeats, std::hash<DigestInput>> inputs;
  inputs.reserve(samples.samples.size());
  size_t largest_count = 0;
  for (const Sample& sample : samples.samples) {
    largest_count =
        std::max(largest_count, ++inputs[get_packet_identity(sample.input)].total_count);
  }
  if (largest_count <= max_repeat_count) return samples;

  WeightedSamples limited{.duration = samples.duration,
                          .unanswered_duration = samples.unanswered_duration,
                          .unanswered_end = samples.unanswered_end,
                          .has_quotes = samples.has_quotes,
                          .is_partial = samples.is_partial};
  limited.widen_errors(samples);
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    Repeats& repeats = inputs[get_packet_identity(samples.samples[index].input)];
    repeats.pending_weight += samples.details[index].weight;
    repeats.pending_uniform_weight += samples.details[index].uniform_weight;
    repeats.credit += max_repeat_count;
    if (repeats.credit < repeats.total_count) continue;
    repeats.credit -= repeats.total_count;
    limited.add_sample(samples.samples[index], samples.details[index]);
    limited.details.back().weight = std::exchange(repeats.pending_weight, 0);
    limited.details.back().uniform_weight = std::exchange(repeats.pending_uniform_weight, 0);
  }
  return limited;
}

}  // namespace bifrost
