// Selects the filters whose rates a round asks the members to count.
#pragma once

#include "incident/scheduling/observation_set.h"

namespace bifrost {

// Returns the incident's filter and up to kMaxFurtherFilterCount others, the most needed first.
// Those of `optional_filters` come last.
std::vector<TrafficFilter> select_counted_filters(const ObservationSet& observations,
                                                  std::span<const TrafficFilter> optional_filters);

}  // namespace bifrost
