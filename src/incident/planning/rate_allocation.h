// Divides the rate that the victim tolerates or can serve among the rules.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// A limit downstream of other entries passes at least this, so that the victim can sample them.
inline constexpr double kMinDownstreamLimitPps = 10;

// A rule gets its fraction of the whole flood's tolerated rate, so a vector's rate is scaled up.
FloodFigures get_rule_figures(const PlanInput& input, const DirectedLink& link,
                              const TrafficGroup& group, const RuleLayers& layers,
                              const LinkTraffic& traffic);

// The operator's rate reaches the victim only if a rule also passes what other rules have passed.
void add_traversing_shares(const PlanInput& input, const DirectedLink& link,
                           const FloodFigures& figures, const RuleLayers& layers,
                           Assessment& assessment);

// Returns the limit for `assessment`, with the operator's rates and its estimated legitimate loss.
DesiredLimit build_limit(const PlanInput& input, const LimitKey& key, const Assessment& assessment);

}  // namespace bifrost
