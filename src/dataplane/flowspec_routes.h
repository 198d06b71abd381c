// Translates rules into flow routes. A route has at most one source prefix and its own token
// bucket, and a router applies only the first route that matches, where a longer source prefix
// comes first.
//
//   - Each source prefix is a route with an equal share of the rate.
//   - Each excluded prefix is a route without an action.
//   - Verified networks get the routes that remain of the budget, most frequent first. The network
//     of rank r has at most 1/r of the class's traffic, so it gets at least 1/r of its rate.
#pragma once

#include <map>

#include "dataplane/bgp_message.h"
#include "lease/rule.h"

namespace bifrost {

inline constexpr RuleFeatures kFlowSpecFeatures = kFeatureSources | kFeatureExcludedSources |
                                                  kFeatureProtocol | kFeatureLengthRange |
                                                  kFeatureTcpFlags | kFeatureVerifiedClass;

struct FlowRouteOptions {
  size_t max_route_count = 200;
  bool uses_packet_rate = false;
  // Converts a packet rate to a byte rate when the filter does not imply a size.
  int packet_size_bytes = 1500;
};

using FlowRoutes = std::map<FlowNlri, FlowAction>;

// Excludes the routes for verified networks.
size_t count_required_routes(const TrafficFilter& filter);

// A route that several rules need has the lowest of their rates.
FlowRoutes build_flow_routes(const std::map<RuleMatch, Rule>& rules,
                             const FlowRouteOptions& options);

}  // namespace bifrost
