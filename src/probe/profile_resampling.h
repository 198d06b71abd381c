// Reduces a profile's weighted samples without changing their expected weights or losing a rare
// port.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "probe/profile_sample.h"
#include "probe/sampling_random.h"

namespace bifrost {

// Systematic threshold sampling. Returns new weights with the same sum and expected values, of
// which at most `max_count` are not 0.
std::vector<double> resample_weights(std::vector<double> weights, size_t max_count,
                                     SamplingRandom& random);

// Selects the samples that may represent a rare destination port.
struct RarePortCriteria {
  double min_packet_count = 16;  // Of the port. Scans have fewer.
  uint8_t max_provisional_minutes = kProvisionalMinutes;
};

// A service that the profile loses would be a flood signature when it returns. Removes the samples
// of the ports that are too light to be sure of one of `max_count` samples, and returns the oldest
// of each with the port's weight. The lowest ports come first, because the higher ones are
// clients'.
template <typename Weighted>
std::vector<Weighted> extract_rare_ports(std::vector<Weighted>& samples, size_t max_count,
                                         const RarePortCriteria& criteria) {
  constexpr double kMaxRarePortSampleCount = 3;  // Expected after resampling.
  constexpr size_t kSamplesPerRarePort = 16;
  // A small stratum keeps this many rare ports, in at most half of its samples.
  constexpr size_t kMinRarePortCount = 4;
  const auto is_eligible = [&](const Weighted& sample) {
    return sample.provisional_minutes <= criteria.max_provisional_minutes;
  };
  boost::unordered_flat_map<uint16_t, Weighted> ports;
  double total_count = 0;
  for (const Weighted& sample : samples) {
    total_count += sample.packet_count;
    if (!is_eligible(sample)) continue;
    const auto [port, is_new] = ports.try_emplace(get_destination_port(sample), sample);
    if (is_new) continue;
    const float packet_count = port->second.packet_count + sample.packet_count;
    if (sample.provisional_minutes < port->second.provisional_minutes) port->second = sample;
    port->second.packet_count = packet_count;
  }
  std::vector<Weighted> rare;
  for (const auto& [port, sample] : ports) {
    if (sample.packet_count >= criteria.min_packet_count &&
        sample.packet_count * double(max_count) < kMaxRarePortSampleCount * total_count) {
      rare.push_back(sample);
    }
  }
  std::ranges::sort(rare, {}, get_destination_port);
  const size_t max_port_count =
      std::max(max_count / kSamplesPerRarePort, std::min(kMinRarePortCount, max_count / 2));
  rare.resize(std::min(rare.size(), max_port_count));
  std::erase_if(samples, [&](const Weighted& sample) {
    return is_eligible(sample) &&
           std::ranges::binary_search(rare, get_destination_port(sample), {}, get_destination_port);
  });
  return rare;
}

template <typename Weighted>
void resample(std::vector<Weighted>& samples, size_t max_count, SamplingRandom& random,
              const RarePortCriteria& criteria = {}) {
  if (samples.size() <= max_count) return;
  const std::vector<Weighted> rare = extract_rare_ports(samples, max_count, criteria);
  std::vector<double> weights;
  weights.reserve(samples.size());
  for (const Weighted& sample : samples) weights.push_back(sample.packet_count);
  weights = resample_weights(std::move(weights), max_count - rare.size(), random);
  for (size_t index = 0; index < samples.size(); ++index) {
    samples[index].packet_count = float(weights[index]);
  }
  std::erase_if(samples, [](const Weighted& sample) { return sample.packet_count == 0; });
  samples.insert(samples.end(), rare.begin(), rare.end());
}

}  // namespace bifrost
