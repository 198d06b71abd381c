// Set operations on the packets that filters match. All are exact: they compare what the vectors
// and conditions mean, so udp contains dns_response and intersects fragment. The filters must pass
// validate_filter(), except for the lengths of their lists.
#pragma once

#include <optional>

#include "packet/traffic_filter.h"

namespace bifrost {

// True if `outer` contains the destination of `inner` and matches every packet that `inner`
// matches.
bool contains(const TrafficFilter& outer, const TrafficFilter& inner);

// True if some packet matches both filters.
bool intersects(const TrafficFilter& first, const TrafficFilter& second);

// Returns a filter for the packets that match both, or nullopt if there are none. Its lists can be
// longer than validate_filter() allows.
std::optional<TrafficFilter> intersect(const TrafficFilter& first, const TrafficFilter& second);

// Nearly every vector intersects `fragment`, but a flood is divided into vectors as a tree: any
// holds all others, and udp holds dns_response and fragment. These two are intersects() for filters
// on one branch of that tree. The first also requires that `wider` is not the lower one.
bool intersects_as_wider(const TrafficFilter& wider, const TrafficFilter& other);
inline bool intersects_by_vector(const TrafficFilter& first, const TrafficFilter& second) {
  return intersects_as_wider(first, second) || intersects_as_wider(second, first);
}

// The relations between alerts, closes and incidents, at the victim and at the ingress. Incidents
// are grouped by the names of their vectors, so a udp target neither covers nor overlaps a
// dns_response one. An operator's settings apply to packets, so they use intersects_by_vector().
bool covers_target(const TrafficFilter& outer, const TrafficFilter& inner);
bool overlaps_target(const TrafficFilter& first, const TrafficFilter& second);

inline TrafficFilter replace_destination(TrafficFilter filter, const Prefix& destination) {
  filter.destination = destination;
  return filter;
}

}  // namespace bifrost
