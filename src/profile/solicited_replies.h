// Compares the DNS responses, SYN-ACKs and resets that a destination receives with the DNS queries
// and SYNs that it sent. A request causes one reply, whereas a reflection flood has no requests.
#pragma once

#include <map>
#include <optional>

#include "packet/traffic_filter.h"
#include "profile/flood_signature.h"

namespace bifrost {

inline constexpr uint16_t kMinClientPort = 1024;
// Common operating systems choose no lower port for a client, but a NAT may.
inline constexpr uint16_t kMinEphemeralPort = 32768;

// An estimate from sampled packets, of their number or of their rate.
struct RequestCount {
  double count = 0;
  double variance = 0;
  // For a server that is not among the busiest: its requests, if the probe drew it as a sample of
  // such servers. They are not part of `count`.
  double drawn_count = 0;

  RequestCount& operator+=(const RequestCount& other) {
    count += other.count;
    variance += other.variance;
    drawn_count += other.drawn_count;
    return *this;
  }
};

// By the replies' vector (dns_response or tcp_syn_ack) and the server. No server: all of them.
using SentRequests = std::map<std::pair<Vector, std::optional<IpAddress>>, RequestCount>;

// Multiplies the counts of `requests` by `factor`, and adds them to `sum`.
void add_requests(const SentRequests& requests, double factor, SentRequests& sum);

struct SolicitedReplies {
  TrafficFilter filter;
  double max_pps = 0;  // The highest rate of all of the vector's replies that the requests explain.
};

struct ReceivedReplies {
  TrafficFilter filter;  // Its vector is that of the replies.
  PacketPointers packets;
  double dropped_pps = 0;
  double normal_peak_pps = 0;
};

// Returns all replies if `request_rates` explain their rate, and otherwise those of the servers for
// which they do. Requests within the normal peak explain nothing, because the profile and the
// ceilings cover their replies and show a smaller flood than this comparison can.
std::optional<SolicitedReplies> find_solicited_replies(const ReceivedReplies& replies,
                                                       const SentRequests& request_rates);

}  // namespace bifrost
