// In a routing loop, a customer of the origin returns the packets that it receives. Digests do not
// show whether a packet crossed an inbound customer link before its delivery or after it. Two
// invariants do: a TTL never rises, and only a loop delivers more packets than arrive.
#pragma once

#include "evidence/sample_graph.h"

namespace bifrost {

inline constexpr double kMaxLoopPassCount = 128;  // Each pass decrements the TTL at two routers.

// Removes the inbound matches of a loop's returns from the `matches` of `samples`, which all have
// the same answers. Returns true for a loop.
bool remove_loop_matches(const RoundResult& round, const UncertainPeers& uncertain_peers,
                         std::span<const uint32_t> samples, LinkMatches& matches);

}  // namespace bifrost
