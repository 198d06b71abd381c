// A flood across a prefix raises one alert per host, and routers hold few rules. A prefix rule also
// limits hosts that are not flooded, so it replaces host rules in two cases only: most of the
// prefix is flooded, or a member has no capacity for the host rules.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "packet/traffic_filter.h"

namespace bifrost {

// A smaller group saves too few rules to justify replacing them.
inline constexpr size_t kMinAggregatedAlertCount = 16;

// An open incident that is flooded now.
struct FloodedTarget {
  TrafficFilter filter;
  bool is_aggregate = false;
};

double count_addresses(const Prefix& prefix);

using PrefixPredicate = std::function<bool(const Prefix&)>;

// Returns the filter for the shortest allowed prefix around `filter` in which `targets` with its
// vector, ports and length hold over half of the addresses that no aggregate covers yet, or in
// which aggregates cover seven eighths. The prefix must also hold an aggregate or
// kMinAggregatedAlertCount targets. `targets` must be sorted by destination.
std::optional<TrafficFilter> find_dense_aggregate(const TrafficFilter& filter,
                                                  std::span<const FloodedTarget> targets,
                                                  const PrefixPredicate& is_allowed);

// Joins the `filters` with the longest allowed common prefix and the same vector, until at most
// `max_count` remain or no pair qualifies. Filters with different ports or lengths are joined last,
// and keep those that they share. Returns the resulting filters that are new.
std::vector<TrafficFilter> find_capacity_aggregates(std::vector<TrafficFilter> filters,
                                                    size_t max_count,
                                                    const PrefixPredicate& is_allowed);

}  // namespace bifrost
