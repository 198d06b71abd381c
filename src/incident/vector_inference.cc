#include "incident/vector_inference.h"

#include "evidence/rule_narrowing.h"

namespace bifrost {
namespace {

constexpr size_t kMinInferenceSampleCount = 16;
// Suffices if all samples have one vector; probes that are down may hide the rest of the flood.
constexpr double kMinInferenceExcessFactor = 1.5;

// Legitimate traffic and a part of a mixed flood may together be most of the samples.
bool has_vector_doubled(Vector vector, const Measurement& measurement, double baseline_pps) {
  const WeightedSamples& samples = measurement.samples;
  double packet_count = 0;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    if (matches_vector(samples.samples[index].input, vector))
      packet_count += samples.weights[index];
  }
  // The other vectors' baselines hold no flood if `vector` is right, even before a probe sees a
  // rise.
  const auto& rates = measurement.vector_baseline_pps;
  const double other_pps = rates[wire::VECTOR_ANY] - rates[vector];
  return packet_count / to_seconds(measurement.sampled_duration) >
         2 * std::min(rates[vector], baseline_pps - other_pps);
}

std::optional<Vector> infer_from_own_samples(const Measurement& measurement, double baseline_pps) {
  const WeightedSamples& samples = measurement.samples;
  // Samples that reach back before the onset may be mostly legitimate. The next ones are newer.
  const RateEstimate sampled_rate{
      samples.get_total_weight() / to_seconds(measurement.sampled_duration),
      static_cast<double>(samples.samples.size())};
  if (sampled_rate.get_lower_bound() > 2 * baseline_pps) {
    const Vector vector = infer_vector(samples, baseline_pps / sampled_rate.pps);
    return has_vector_doubled(vector, measurement, baseline_pps) ? vector : wire::VECTOR_ANY;
  }
  const Vector common_vector = infer_vector(samples, 0);
  if (common_vector != wire::VECTOR_ANY &&
      sampled_rate.get_lower_bound() > kMinInferenceExcessFactor * baseline_pps) {
    return common_vector;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Vector> infer_vector_from_unweighted_samples(const FloodProfiler& profiler,
                                                           const SampleSet& offered) {
  const FloodProfile& profile = profiler.get_profile();
  WeightedSamples samples;
  for (const Sample& sample : offered.samples) {
    if (sample.time + offered.error_after >= profile.onset) samples.add_sample(sample, 1);
  }
  if (samples.samples.size() < kMinInferenceSampleCount) return std::nullopt;
  return infer_vector(samples, profile.baseline_pps / std::max(profile.peak_pps, 1.0));
}

std::optional<Vector> infer_vector_from_samples(const FloodProfiler& profiler,
                                                const Measurement& measurement,
                                                const OfferedSampleQueue& offered_samples) {
  if (profiler.awaits_rise()) return std::nullopt;
  const double baseline_pps = profiler.get_visible_baseline_pps(measurement);
  const bool is_flood_arriving = measurement.rate.pps > kMinInferenceExcessFactor * baseline_pps;
  if (profiler.shows_flood() && is_flood_arriving &&
      measurement.samples.samples.size() >= kMinInferenceSampleCount) {
    return infer_from_own_samples(measurement, baseline_pps);
  }
  // A flood that has just begun will show in the next own samples, while the offered ones are still
  // mostly legitimate.
  const bool has_doubled = profiler.get_profile().peak_pps > 2 * baseline_pps;
  if (measurement.is_complete && baseline_pps > 0 && !has_doubled) return std::nullopt;
  // If no traffic crosses the victim's probes, only an onset at other members shows the flood.
  const bool has_flood = profiler.shows_flood() || profiler.get_profile().onset;
  if (baseline_pps == 0 || (has_flood && !is_flood_arriving)) {
    return infer_vector_from_unweighted_samples(profiler, offered_samples.get_samples());
  }
  return std::nullopt;
}

std::optional<Vector> infer_vector_from_leases(const RoundOutcome& outcome,
                                               const Prefix& destination) {
  std::map<Vector, double> dropped_pps;
  for (const auto& [asn, report] : outcome.reports) {
    for (const wire::LeaseStatus& lease : report.leases()) {
      const wire::Limit& limit = lease.limit();
      const auto rule = from_wire(limit.filter());
      const LinkObservation* link =
          outcome.result->find_link({asn, LinkId{limit.link()}, limit.direction()});
      if (lease.state() <= wire::LEASE_STATE_ANNOUNCED && rule &&
          rule->destination.overlaps(destination) && link != nullptr && link->rates &&
          limit.rate_pps() >= 0 && link->rates->offered_pps() > 2 * limit.rate_pps()) {
        dropped_pps[rule->vector] += link->rates->offered_pps() - limit.rate_pps();
      }
    }
  }
  if (dropped_pps.empty()) return std::nullopt;
  return std::ranges::max_element(dropped_pps, {}, [](const auto& sum) { return sum.second; })
      ->first;
}

}  // namespace bifrost
