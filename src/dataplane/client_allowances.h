// What every back end passes beyond a rule's steady rate, because ordinary clients depend on it.
#pragma once

#include <algorithm>

#include "common/packet_rate.h"
#include "packet/traffic_filter.h"

namespace bifrost {

// Both functions return a token bucket's size in packets. A rule's own holds 50 ms of its rate.
inline double get_rule_burst_size(PacketRate rate) {
  return std::max(5.0, rate.pps / 20);
}

// Browsers and connection pools send the SYNs of several seconds at once. A class therefore holds
// 10 s of its rate up to 256 packets, and at least 1 s.
inline double get_class_burst_size(PacketRate rate) {
  return std::max(std::clamp(10 * rate.pps, 5.0, 256.0), rate.pps);
}

// True if ICMP's "fragmentation needed" and "packet too big" have a token bucket of their own, at
// the rule's rate. TCP stalls without them, and another ICMP flood would take all tokens.
inline bool has_path_mtu_limit(const TrafficFilter& filter) {
  return filter.vector == wire::VECTOR_ICMP;
}

}  // namespace bifrost
