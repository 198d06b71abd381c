// The conditions under which L2 protects a link's legitimate traffic.
#pragma once

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

// True if a flood that `filter` matches entered on `side` from `from_s` to `to_s`, or crossed it
// where a fallback is allowed.
bool has_flood(const GroundTruth& truth, const LinkSide& side, const TrafficFilter& filter,
               double from_s, double to_s);

// Returns the packets that `filter` matches and that a limit on `side` may be meant for.
Selection select_limitable(const GroundTruth& truth, const LinkSide& side,
                           const TrafficFilter& filter);

// True if the legitimate `part` gives the observations by which L4 recognizes a flood.
bool resembles_flood(const GroundTruth& truth, const StreamPart& part, const Prefix& destination);

// Returns why L2 forbids naming or limiting the traffic that `filter` matches on the floodless
// `side` at `time_s`, or null if the link is in the band between L2 and L4.
const char* find_protection(const GroundTruth& truth, const LinkSide& side,
                            const TrafficFilter& filter, double time_s);

bool is_always_protected(const GroundTruth& truth, const LinkSide& side,
                         const TrafficFilter& filter, double from_s, double to_s);

// True if neither handshakes nor header values can justify a limit on `parts` at `time_s`.
bool rests_on_rates(const GroundTruth& truth, const Selection& parts, const Prefix& destination,
                    double time_s);

}  // namespace bifrost::lab
