// Decides whether the packets of a vector that no signature matches get the rate test.
#pragma once

#include "profile/vector_traffic.h"

namespace bifrost {

// What all vectors together show.
struct FloodSigns {
  bool has_labelled_flood = false;  // Handshakes or a signature show a flood, so rates need not.
  bool has_signature = false;       // That flood has a header value.
};

bool has_handshake_flood(const VectorTraffic& traffic);
FloodSigns find_flood_signs(std::span<const VectorTraffic> vectors, EarlierFlood earlier_flood);

// Returns nullopt if a signature is the whole vector.
std::optional<TrafficGroup> build_plain_group(const VectorTraffic& traffic, FloodSigns signs);

// Without a profile, the member's own sources prove no flood. But if they are most of the traffic,
// a limit that rests on rates can be confined to them.
std::optional<TrafficFilter> find_source_filter(const VectorTraffic& traffic);

}  // namespace bifrost
