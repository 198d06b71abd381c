#include "packet/traffic_filter.h"

#include <bit>

namespace bifrost {
namespace {

constexpr uint16_t kDnsPort = 53;

// Equal to prefix.contains(input.get_destination()), without a loop over bytes.
bool contains_destination(const Prefix& prefix, const DigestInput& input) {
  if (prefix.address.is_ipv6 != input.is_ipv6()) return false;
  const uint8_t* expected = prefix.address.bytes.data();
  if (!input.is_ipv6()) {
    const uint64_t difference =
        load_big_u32(expected) ^ load_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset]);
    return difference >> (32 - prefix.length) == 0;
  }
  const uint8_t* actual = &input.bytes[DigestInput::kIpv6DestinationOffset];
  const uint64_t high = load_big_u64(expected) ^ load_big_u64(actual);
  const uint64_t low = load_big_u64(expected + 8) ^ load_big_u64(actual + 8);
  return (high != 0 ? std::countl_zero(high) : 64 + std::countl_zero(low)) >= prefix.length;
}

Result<std::optional<uint16_t>> read_optional_u16(bool is_present, uint32_t value,
                                                  std::string_view name) {
  if (!is_present) return std::nullopt;
  if (value > UINT16_MAX) return make_input_error("{} {} exceeds {}", name, value, UINT16_MAX);
  return static_cast<uint16_t>(value);
}

}  // namespace

VectorDefinition get_vector_definition(Vector vector, bool is_ipv6) {
  switch (vector) {
    case wire::VECTOR_TCP_SYN:
      return {kProtocolTcp, kTcpFlagSyn | kTcpFlagAck, kTcpFlagSyn};
    case wire::VECTOR_TCP_SYN_ACK:
      return {kProtocolTcp, kTcpFlagSyn | kTcpFlagAck, kTcpFlagSyn | kTcpFlagAck};
    case wire::VECTOR_TCP_ACK:
      return {kProtocolTcp, kTcpFlagSyn | kTcpFlagRst | kTcpFlagAck, kTcpFlagAck};
    case wire::VECTOR_TCP_RST:
      return {kProtocolTcp, kTcpFlagSyn | kTcpFlagRst, kTcpFlagRst};
    case wire::VECTOR_UDP:
      return {.protocol = kProtocolUdp};
    case wire::VECTOR_DNS_RESPONSE:
      return {.protocol = kProtocolUdp, .source_port = kDnsPort};
    case wire::VECTOR_FRAGMENT:
      return {.requires_fragment = true};
    case wire::VECTOR_ICMP:
      return {.protocol = is_ipv6 ? kProtocolIcmpv6 : kProtocolIcmp};
    default:
      return {};
  }
}

// Inlining keeps the definition's optional values in registers.
[[gnu::flatten]] bool matches_vector(const DigestInput& input, Vector vector) {
  const VectorDefinition definition = get_vector_definition(vector, input.is_ipv6());
  // Every flag condition requires a set bit, so absent flags can be read as 0.
  const uint8_t tcp_flags = input.get_tcp_flags().value_or(0);
  return (!definition.protocol || definition.protocol == input.get_protocol()) &&
         (tcp_flags & definition.tcp_flags_mask) == definition.tcp_flags_value &&
         (!definition.source_port || definition.source_port == input.get_source_port()) &&
         (!definition.requires_fragment || input.is_fragment());
}

// Inlining and unrolling turn the definitions into constants.
[[gnu::flatten]] uint16_t get_vector_mask(const DigestInput& input) {
  uint16_t mask = 0;
#pragma GCC unroll 16
  for (int vector = wire::Vector_MIN; vector <= wire::Vector_MAX; ++vector) {
    mask |= (matches_vector(input, static_cast<Vector>(vector)) ? 1 : 0) << vector;
  }
  return mask;
}

[[gnu::flatten]] bool TrafficFilter::matches(const DigestInput& input) const {
  return contains_destination(destination, input) && matches_vector(input, vector) &&
         (!source_port || source_port == input.get_source_port()) &&
         (!destination_port || destination_port == input.get_destination_port()) &&
         (!upper_layer_length || upper_layer_length == input.get_upper_layer_length()) &&
         pattern.matches(input);
}

TrafficFilter make_source_filter(const Prefix& source, uint16_t destination_port) {
  return {.destination = make_prefix(source.address, 0),
          .vector = wire::VECTOR_UDP,
          .destination_port = destination_port,
          .pattern = {.sources = {source}}};
}

bool has_ports(Vector vector) {
  const std::optional<uint8_t> protocol = get_vector_definition(vector, false).protocol;
  return protocol == kProtocolTcp || protocol == kProtocolUdp;
}

std::optional<uint8_t> get_protocol(const TrafficFilter& filter) {
  if (filter.pattern.protocol) return filter.pattern.protocol;
  return get_vector_definition(filter.vector, filter.destination.address.is_ipv6).protocol;
}

uint16_t get_required_header_size(const TrafficFilter& filter) {
  const VectorDefinition vector = get_vector_definition(filter.vector, false);
  const HeaderPattern& pattern = filter.pattern;
  if (pattern.tcp_window) return 16;
  if (pattern.tcp_flags || vector.tcp_flags_mask != 0) return 14;
  const bool reads_port = vector.source_port || filter.source_port || filter.destination_port ||
                          !pattern.source_ports.empty() || !pattern.destination_ports.empty();
  return reads_port ? 4 : 0;
}

Result<> validate_filter(const TrafficFilter& filter) {
  if (filter.vector == wire::VECTOR_FRAGMENT && filter.pattern.is_fragment) {
    return make_input_error("is_fragment requires another vector than fragment");
  }
  if ((filter.source_port || filter.destination_port) && !has_ports(filter.vector)) {
    return make_input_error("a port requires a TCP or UDP vector, but the vector is {}",
                            to_string(filter.vector));
  }
  const auto required_port = get_vector_definition(filter.vector, false).source_port;
  if (required_port && filter.source_port && required_port != filter.source_port) {
    return make_input_error("vector {} has source port {}, but source_port is {}",
                            to_string(filter.vector), *required_port, *filter.source_port);
  }
  const bool is_ipv6 = filter.destination.address.is_ipv6;
  return validate_pattern(filter.pattern, is_ipv6,
                          get_vector_definition(filter.vector, is_ipv6).protocol);
}

wire::TrafficFilter to_wire(const TrafficFilter& filter) {
  wire::TrafficFilter message;
  if (is_source_keyed(filter)) {
    *message.mutable_source() = to_wire(get_owned_prefix(filter));
    HeaderPattern conditions = filter.pattern;
    conditions.sources.clear();
    if (!conditions.is_empty()) *message.mutable_pattern() = to_wire(conditions);
  } else if (filter.pattern.is_empty()) {
    *message.mutable_destination() = to_wire(filter.destination);
  } else {
    wire::HeaderPattern& pattern = *message.mutable_pattern() = to_wire(filter.pattern);
    *(pattern.has_extension() ? pattern.mutable_extension()->mutable_destination()
                              : pattern.mutable_destination()) = to_wire(filter.destination);
  }
  message.set_vector(filter.vector);
  if (filter.source_port) message.set_source_port(*filter.source_port);
  if (filter.destination_port) message.set_destination_port(*filter.destination_port);
  if (filter.upper_layer_length) message.set_upper_layer_length(*filter.upper_layer_length);
  return message;
}

wire::TrafficFilter encode_watched_filter(const TrafficFilter& filter) {
  wire::TrafficFilter message = to_wire(filter);
  if (filter.pattern.is_extended() && !is_source_keyed(filter)) {
    *message.mutable_pattern()->mutable_destination() = to_wire(filter.destination);
  }
  return message;
}

const wire::Prefix& get_destination(const wire::TrafficFilter& message) {
  if (!message.has_pattern()) return message.destination();
  const wire::HeaderPattern& pattern = message.pattern();
  return pattern.has_extension() ? pattern.extension().destination() : pattern.destination();
}

Result<TrafficFilter> from_wire(const wire::TrafficFilter& message) {
  if (!wire::Vector_IsValid(message.vector())) {
    return make_input_error("unknown vector {}", static_cast<int>(message.vector()));
  }
  TrafficFilter filter{.vector = message.vector()};
  BIFROST_ASSIGN(filter.destination, from_wire(get_owned_prefix(message)));
  BIFROST_ASSIGN(filter.pattern, from_wire(message.pattern()));
  if (message.has_source()) {
    filter.pattern.sources.push_back(filter.destination);
    filter.destination = make_prefix(filter.destination.address, 0);
  }
  BIFROST_ASSIGN(filter.source_port, read_optional_u16(message.has_source_port(),
                                                       message.source_port(), "source_port"));
  BIFROST_ASSIGN(filter.destination_port,
                 read_optional_u16(message.has_destination_port(), message.destination_port(),
                                   "destination_port"));
  BIFROST_ASSIGN(filter.upper_layer_length,
                 read_optional_u16(message.has_upper_layer_length(), message.upper_layer_length(),
                                   "upper_layer_length"));
  BIFROST_TRY(validate_filter(filter));
  if (is_source_keyed(filter) != message.has_source() ||
      (message.has_source() && !get_destination(message).address().empty())) {
    return make_input_error(
        "a source-keyed filter needs source, the vector udp, destination_port and no destination");
  }
  return filter;
}

std::string to_string(const TrafficFilter& filter) {
  std::string text = fmt::format("{} to {}", to_string(filter.vector), filter.destination);
  if (filter.source_port) text += fmt::format(", source port {}", *filter.source_port);
  if (filter.destination_port) {
    text += fmt::format(", destination port {}", *filter.destination_port);
  }
  if (filter.upper_layer_length) text += fmt::format(", length {}", *filter.upper_layer_length);
  return filter.pattern.is_empty() ? text : text + ", " + to_string(filter.pattern);
}

}  // namespace bifrost
