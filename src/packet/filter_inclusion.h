#pragma once

#include "packet/traffic_filter.h"

namespace bifrost {

// Like contains(), but compares the vectors by name.
bool includes_filter(const TrafficFilter& outer, const TrafficFilter& inner);

// True only if no packet matches both filters, because they require different values of a field.
bool are_disjoint(const TrafficFilter& first, const TrafficFilter& second);

// False if the filters are disjoint, or have different vectors of which neither is VECTOR_ANY.
bool may_match_same_packets(const TrafficFilter& first, const TrafficFilter& second);

TrafficFilter replace_destination(TrafficFilter filter, const Prefix& destination);

}  // namespace bifrost
