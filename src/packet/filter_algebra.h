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

}  // namespace bifrost
