// The order that travels with a query: the victim encodes its labels and figures, and the ingress
// decides from them for its own links.
#pragma once

#include "evidence/limit_decision.h"
#include "evidence/sample_set.h"
#include "lease/rule.h"
#include "proto/query.pb.h"

namespace bifrost {

RuleLayers get_rule_layers(const TrafficGroup& group, RuleFeatures features);

// True if the limit may state its packets' mean length.
bool matches_only_flood(const TrafficGroup& group, const LimitDecision& decision);

wire::Limit build_wire_limit(const LinkId& link, Direction direction, const LimitDecision& decision,
                             wire::Placement placement);

// `samples` are those of the query, in its order.
wire::LimitRequest encode_limit_request(const WeightedSamples& samples,
                                        std::span<const TrafficGroup> groups,
                                        const FloodFigures& figures);

struct RequestedLimit {
  wire::LimitOrder order;  // With the link's own matches as evidence.
  Duration bucket_age{};   // Of the start of the newest matching bucket, at the reference time.
  uint32_t match_count = 0;
};

// Returns the limits that `query` calls for on the inbound direction of `link`, whose probe gave
// `result`, largest first. The query does not carry the verified sources, so no limit has their
// class.
Result<std::vector<RequestedLimit>> decide_requested_limits(const wire::Query& query,
                                                            const LinkId& link,
                                                            const wire::DirectionResult& result,
                                                            RuleFeatures features);

}  // namespace bifrost
