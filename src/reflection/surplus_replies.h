// A second reflection from one port may lack the signature of the first. Only its rate shows it.
#pragma once

#include "reflection/reflected_replies.h"

namespace bifrost {

// Returns the sources of the unproven replies from `port` that match no signature in `groups`, if
// those far exceed all normal replies from `port`. The servers in `normal` are no reflectors.
// Returns none if either rate is unknown.
std::vector<IpAddress> find_surplus_reflectors(const WeightedSamples& samples, uint16_t port,
                                               std::span<const TrafficGroup> groups,
                                               const NormalTraffic& normal);

}  // namespace bifrost
