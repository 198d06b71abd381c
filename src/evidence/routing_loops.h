// In a routing loop, a customer of the origin returns the packets that it receives. Digests do not
// show whether a packet crossed an inbound customer link before its delivery or after it. Two
// invariants do: a TTL never rises, and only a loop delivers more packets than arrive.
#pragma once

#include "evidence/sample_graph.h"

namespace bifrost {

inline constexpr double kMaxLoopPassCount = 128;  // Each pass decrements the TTL at two routers.

// Returns the samples that may be the victim's replies to forged sources in its own prefix. Those
// start on the link that also delivers them.
std::vector<uint32_t> list_possible_replies(const RoundResult& round);

// Removes the inbound matches of a loop's returns from the `matches` of `samples`, which all have
// the same answers. Returns true for a loop. Removes all matches if only a later round can tell.
bool remove_loop_matches(const RoundResult& round, const UncertainPeers& uncertain_peers,
                         std::span<const uint32_t> samples, bool may_be_replies,
                         LinkMatches& matches);

}  // namespace bifrost
