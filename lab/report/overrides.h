// When an operator's override may be in effect, according to the "override" events.
#pragma once

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

// Returns the times from each request for one of `modes` on `side`, for an alert that overlaps
// `destination`, until a later override must have replaced it. A close does not end them.
TimeSet find_override_times(const GroundTruth& truth, const LinkSide& side,
                            const Prefix& destination, const std::set<std::string>& modes);

}  // namespace bifrost::lab
