// The order that travels with a query. The ingress decides on it without the victim's settings, so
// it has only the groups that those settings would let a verdict limit.
#pragma once

#include "evidence/limit_decision.h"
#include "incident/planning/victim_capacity.h"
#include "proto/query.pb.h"

namespace bifrost {

// `rates` is measure_group_rates() of `groups` and `samples`.
wire::LimitRequest build_query_order(const WeightedSamples& samples,
                                     std::span<const TrafficGroup> groups,
                                     std::span<const TrafficRate> rates, FloodFigures figures,
                                     const VictimCapacity& capacity, wire::VerdictPolicy policy);

// True if the verdict on some suspect traffic of `samples` compares its links with each other, so
// that one link's answer does not suffice. `rates` has one element per group.
bool compares_links(const WeightedSamples& samples, std::span<const TrafficGroup> groups,
                    std::span<const TrafficRate> rates, wire::VerdictPolicy policy);

}  // namespace bifrost
