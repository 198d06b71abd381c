// Combines the leases that share a match into one rule.
#pragma once

#include <functional>
#include <vector>

#include "lease/lease_entry.h"

namespace bifrost {

// A shared rule outlasts the lease that sets its rate by at most this, which is the time that the
// enforcer has to replace the rate without a gap.
inline constexpr Duration kRateHandoverTime = 2s;

using LeaseEntries = std::vector<std::reference_wrapper<const LeaseEntry>>;

// On one link, the lease with the lowest total rate applies whole: its own rate, its classes and
// its verified sources. So does the lowest bit rate. A router-wide rule has the sum of each of
// its links' rates. The result has no annotations. `entries` must not be empty.
Rule merge_leases(const RuleMatch& rule_match, const LeaseEntries& entries);

}  // namespace bifrost
