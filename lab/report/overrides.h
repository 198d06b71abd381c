// When an operator's override may be in effect, according to the "override" events.
#pragma once

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

// Returns the times from each request for one of `modes` on `side`, for an alert that overlaps
// `destination`, until a later override or a close must have ended it.
TimeSet find_override_times(const GroundTruth& truth, const LinkSide& side,
                            const Prefix& destination, const std::set<std::string>& modes);
// The same for the requests that order or pin a limit with `rate_pps`.
TimeSet find_operator_rate_times(const GroundTruth& truth, const LinkSide& side,
                                 const Prefix& destination);

}  // namespace bifrost::lab
