// A narrowed rule spares legitimate traffic, but a flood can evade it. `threshold_pps` is the rate
// beyond which the link's traffic is excess.
#pragma once

#include "incident/entry.h"

namespace bifrost {

// True if too many of the samples of `confirmed` do not match the rule of `entry`, which must have
// one.
bool evades_rule(const Entry& entry, const ConfirmedEntry& confirmed, double threshold_pps);

// True if the flood of `link` keeps arriving although its limit is in force. A router may read a
// packet differently from a probe: FlowSpec's length includes IP options, which samples omit.
bool passes_limit(const EntryMap& entries, const DirectedLink& link, const RecentShare& share,
                  const RoundResult& round, double threshold_pps);

}  // namespace bifrost
