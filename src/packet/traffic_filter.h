// Selects the packets of one flood. Probes count with a filter and data planes limit with it, so
// both take each vector's meaning from get_vector_definition().
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>

#include "common/address.h"
#include "common/enum_names.h"
#include "common/format.h"
#include "packet/digest_input.h"
#include "packet/header_pattern.h"

namespace bifrost {

// A packet belongs to a vector if it meets every condition that is set. A condition on a port or
// on TCP flags fails for a fragment whose offset is not 0.
//
//   tcp_syn       TCP, flags & (SYN|ACK) == SYN
//   tcp_syn_ack   TCP, flags & (SYN|ACK) == SYN|ACK
//   tcp_ack       TCP, flags & (SYN|RST|ACK) == ACK
//   tcp_rst       TCP, flags & (SYN|RST) == RST
//   udp           UDP, including every fragment
//   dns_response  UDP, source port 53
//   fragment      more-fragments flag set, or fragment offset not 0
//   icmp          protocol 1 for IPv4, 58 for IPv6
//   any           every packet
struct VectorDefinition {
  std::optional<uint8_t> protocol;
  uint8_t tcp_flags_mask = 0;  // 0: no condition.
  uint8_t tcp_flags_value = 0;
  std::optional<uint16_t> source_port;
  bool requires_fragment = false;
};

VectorDefinition get_vector_definition(Vector vector, bool is_ipv6);

bool matches_vector(const DigestInput& input, Vector vector);
// Bit v is matches_vector(input, v).
uint16_t get_vector_mask(const DigestInput& input);

struct TrafficFilter {
  Prefix destination;
  Vector vector = wire::VECTOR_ANY;
  // Ports are valid only with a TCP or UDP vector.
  std::optional<uint16_t> source_port;
  std::optional<uint16_t> destination_port;
  std::optional<uint16_t> upper_layer_length;
  HeaderPattern pattern;

  // Ignores the pattern's TTLs, which a digest input lacks.
  bool matches(const DigestInput& input) const;
  bool matches_with_ttl(const DigestInput& input, uint8_t ttl) const {
    return pattern.matches_ttl(ttl) && matches(input);
  }
  auto operator<=>(const TrafficFilter&) const = default;
};

// A source-keyed filter matches the UDP packets from one prefix to one port of any destination. The
// requester's authority then rests on that prefix. Further conditions may narrow it.
TrafficFilter make_source_filter(const Prefix& source, uint16_t destination_port);
inline bool is_source_keyed(const TrafficFilter& filter) {
  return filter.destination.length == 0 && filter.pattern.sources.size() == 1 &&
         filter.vector == wire::VECTOR_UDP && filter.destination_port;
}
// Returns the prefix that the requester of `filter` must own.
inline const Prefix& get_owned_prefix(const TrafficFilter& filter) {
  return is_source_keyed(filter) ? filter.pattern.sources.front() : filter.destination;
}

// True if a filter with `vector` may set ports.
bool has_ports(Vector vector);

// Returns the protocol that the vector or the pattern requires.
std::optional<uint8_t> get_protocol(const TrafficFilter& filter);

// Returns how many bytes of the TCP or UDP header the conditions read. If that is not 0, the filter
// matches no shorter packet, and no fragment whose offset is not 0.
uint16_t get_required_header_size(const TrafficFilter& filter);

// Rejects a port on a vector without ports, and a field that contradicts the vector.
Result<> validate_filter(const TrafficFilter& filter);

// A node that does not know one of the conditions rejects the result.
wire::TrafficFilter to_wire(const TrafficFilter& filter);
// For a watch, whose rejection would fail the whole query: a node before protocol revision 2
// accepts the result, and counts without the extended conditions.
wire::TrafficFilter encode_watched_filter(const TrafficFilter& filter);
const wire::Prefix& get_destination(const wire::TrafficFilter& message);
inline const wire::Prefix& get_owned_prefix(const wire::TrafficFilter& message) {
  return message.has_source() ? message.source() : get_destination(message);
}
// Includes validate_filter().
Result<TrafficFilter> from_wire(const wire::TrafficFilter& message);

// "tcp_syn to 198.18.0.1/32, destination port 80"
std::string to_string(const TrafficFilter& filter);

}  // namespace bifrost

BIFROST_DEFINE_FORMATTER(bifrost::TrafficFilter);
