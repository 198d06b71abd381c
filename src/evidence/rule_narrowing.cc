#include "evidence/rule_narrowing.h"

#include <algorithm>

namespace bifrost {
namespace {

// Fractions of the flood that a rule and an inferred vector may miss.
constexpr double kMaxRuleMissFraction = 0.005;
constexpr double kMaxVectorMissFraction = 0.02;
// Allows for the sampling error of the legitimate fraction.
constexpr double kBaselineMargin = 1.5;

template <typename Predicate>
double get_rejected_fraction(const WeightedSamples& samples, Predicate is_accepted) {
  double total_weight = 0;
  double rejected_weight = 0;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    total_weight += samples.weights[index];
    if (!is_accepted(samples.samples[index].input)) rejected_weight += samples.weights[index];
  }
  return total_weight > 0 ? rejected_weight / total_weight : 1;
}

// Boyer-Moore vote: returns the value with more than half of the weight, if there is one.
template <typename Getter>
std::optional<uint16_t> find_majority_candidate(const WeightedSamples& samples, Getter get_value) {
  std::optional<uint16_t> candidate;
  double margin = 0;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const std::optional<uint16_t> value = std::invoke(get_value, samples.samples[index].input);
    margin += value == candidate ? samples.weights[index] : -samples.weights[index];
    if (margin < 0) {
      candidate = value;
      margin = -margin;
    }
  }
  return candidate;
}

}  // namespace

Vector infer_vector(const WeightedSamples& samples, double baseline_fraction) {
  const double max_fraction =
      std::min(0.5, kMaxVectorMissFraction + kBaselineMargin * baseline_fraction);
  for (const Vector vector : kSpecificVectors) {
    const auto is_accepted = [&](const DigestInput& input) {
      return matches_vector(input, vector);
    };
    if (get_rejected_fraction(samples, is_accepted) <= max_fraction) return vector;
  }
  return wire::VECTOR_ANY;
}

TrafficFilter narrow_rule(TrafficFilter filter, const WeightedSamples& samples,
                          double baseline_fraction) {
  const double max_fraction =
      std::min(0.2, kMaxRuleMissFraction + kBaselineMargin * baseline_fraction);
  const auto narrow_field = [&](std::optional<uint16_t> TrafficFilter::* field, auto get_value) {
    if (filter.*field) return;
    TrafficFilter narrowed = filter;
    narrowed.*field = find_majority_candidate(samples, get_value);
    if (validate_filter(narrowed) && get_unmatched_fraction(narrowed, samples) <= max_fraction) {
      filter = narrowed;
    }
  };
  narrow_field(&TrafficFilter::destination_port, &DigestInput::get_destination_port);
  if (filter.vector != wire::VECTOR_DNS_RESPONSE) {
    narrow_field(&TrafficFilter::source_port, &DigestInput::get_source_port);
  }
  narrow_field(&TrafficFilter::upper_layer_length, &DigestInput::get_upper_layer_length);
  return filter;
}

double get_unmatched_fraction(const TrafficFilter& filter, const WeightedSamples& samples) {
  return get_rejected_fraction(samples,
                               [&](const DigestInput& input) { return filter.matches(input); });
}

}  // namespace bifrost
