// Translates rules into flow routes. A route has at most one source prefix and its own token
// bucket, and a router applies only the first route that matches, where a longer source prefix
// comes first.
//
//   - Each source prefix is a route with an equal share of the rate.
//   - So is each part of a long list of ports or protocols. See partition_flow_filter().
//   - Each excluded prefix is a route without an action.
//   - Verified networks get the routes that remain of the budget, most frequent first. The network
//     of rank r has at most 1/r of the class's traffic, so it gets at least 1/r of its rate.
#pragma once

#include <map>

#include "dataplane/bgp_message.h"
#include "lease/rule.h"

namespace bifrost {

inline constexpr RuleFeatures kFlowSpecFeatures =
    kFeatureSources | kFeatureExcludedSources | kFeatureProtocol | kFeatureLengthRange |
    kFeatureTcpFlags | kFeatureVerifiedClass | kFeaturePortRanges | kFeatureExcludedProtocols |
    kFeatureIsFragment;

struct FlowRouteOptions {
  size_t max_route_count = 200;
  bool uses_packet_rate = false;
  // Converts a packet rate to a byte rate when the filter does not imply a size.
  int packet_size_bytes = 1500;
};

// A route has one action, so a bit rate needs the action that counts bytes.
inline RuleFeatures get_flowspec_features(const FlowRouteOptions& options) {
  return options.uses_packet_rate ? kFlowSpecFeatures : kFlowSpecFeatures | kFeatureBitRate;
}

using FlowRoutes = std::map<FlowNlri, FlowAction>;

// Excludes the routes for verified networks.
size_t count_required_routes(const TrafficFilter& filter);

// Names what the routes for `rule` can pass beyond its rates. Empty if nothing.
std::string describe_route_excess(const Rule& rule);

// A route that several rules need has the lowest of their rates.
FlowRoutes build_flow_routes(const std::map<RuleMatch, Rule>& rules,
                             const FlowRouteOptions& options);

}  // namespace bifrost
