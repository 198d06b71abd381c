// Digests match a few packets that they never saw, so a large capture has matches on most links
// that carry other traffic to its destinations. The arguments are parts of a trace's JSON.
#pragma once

#include <map>

#include "api/json.h"
#include "cli/capture_index.h"

namespace bifrost {

// The number of distinct traced packets, by their number of copies. One false match can include
// every copy of a packet. Empty means that no packet is repeated.
using CopyHistogram = std::map<size_t, size_t>;

struct PacketCopies {
  CopyHistogram histogram;
  // The number of distinct matched packets, by the link's "asn", "link" and "direction".
  std::map<std::tuple<uint32_t, std::string, std::string>, int64_t> distinct_match_counts;
};

PacketCopies count_packet_copies(const Json& trace, const CaptureIndex& capture);

// True unless false matches can explain the match count of `link`, an element of "links",
// on any of the links that `trace` searched.
bool is_link_significant(const Json& trace, const Json& link, const PacketCopies& copies = {});

// True if `wider_trace`, of the same capture at any time, finds packets that `trace` missed, and
// false matches cannot explain them.
bool has_significant_gain(const Json& trace, const Json& wider_trace,
                          const PacketCopies& copies = {});

// Returns the earliest of `match_times` that false matches cannot explain, or else the latest.
// `match_times` has one timestamp for each distinct packet with a match, and is not empty.
WallTime find_earliest_true_match(std::vector<WallTime> match_times, double expected_false_matches);

}  // namespace bifrost
