// Converts between a filter's upper-layer lengths and the sizes of whole IP packets.
#pragma once

#include "packet/traffic_filter.h"

namespace bifrost {

// Whether the packets of `filter` are fragments. Absent if they may be either.
inline std::optional<bool> get_fragment_condition(const TrafficFilter& filter) {
  return filter.vector == wire::VECTOR_FRAGMENT ? true : filter.pattern.is_fragment;
}

// Size of the IP headers that are assumed for packets that match `filter`.
inline int get_assumed_header_size(const TrafficFilter& filter) {
  if (!filter.destination.address.is_ipv6) return 20;
  return get_fragment_condition(filter) == true ? 48 : 40;
}

}  // namespace bifrost
