// Splits the samples of an aggregate by its hosts, which are the destinations of its alerts.
#pragma once

#include <map>
#include <span>

#include "profile/labels.h"

namespace bifrost {

// A host's rate is abnormal above this multiple of its mean in the profile.
inline constexpr double kMaxNormalRateFactor = 3;
// A rule that passes less of its match protects each host about as well as a host rule.
inline constexpr double kMaxEffectivePassedFraction = 0.02;

struct HostTraffic {
  double weight = 0;
  size_t sample_count = 0;

  void add_sample(double sample_weight) {
    weight += sample_weight;
    ++sample_count;
  }
  // `weight` less one standard deviation of the sample count.
  double get_min_weight() const;
};

using TrafficByHost = std::map<Prefix, HostTraffic>;

Prefix get_destination_prefix(const DigestInput& input);

// Returns null if none of the sorted `hosts` contains the destination of `input`.
const Prefix* find_host(std::span<const Prefix> hosts, const DigestInput& input);

// True for a SYN whose handshake is visible and has not failed.
bool may_be_client_syn(const ObservedPacket& packet, const NormalTraffic& normal);

// A flood of more than this many of an aggregate's `host_count` hosts justifies a prefix rule.
size_t get_max_dominant_count(size_t host_count);

// Returns the fewest of `hosts` that have `min_weight` together. Absent if one has too few samples,
// or if they exceed get_max_dominant_count(host_count).
std::optional<std::vector<Prefix>> find_dominant_hosts(const TrafficByHost& hosts,
                                                       size_t host_count, double min_weight);

}  // namespace bifrost
