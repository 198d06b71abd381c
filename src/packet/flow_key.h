// Identifies the flow of a packet that a local host sends or receives, so that both directions give
// the same key. Keys are equal on all nodes, and a hash table must mix them with its own secret.
#pragma once

#include "packet/digest_input.h"

namespace bifrost {

using FlowKey = uint64_t;

enum class FlowDirection : uint8_t { kSent, kReceived };

inline constexpr uint16_t kDnsServerPort = 53;

inline FlowKey extend_flow_key(FlowKey key, uint64_t word) {
  key = (key ^ word) * 0x9e3779b97f4a7c15;
  return key ^ key >> 29;
}

inline FlowKey extend_flow_key(FlowKey key, const DigestInput& input, bool uses_source) {
  if (!input.is_ipv6()) {
    return extend_flow_key(
        key, load_big_u32(&input.bytes[uses_source ? DigestInput::kIpv4SourceOffset
                                                   : DigestInput::kIpv4DestinationOffset]));
  }
  const uint8_t* address = &input.bytes[uses_source ? DigestInput::kIpv6SourceOffset
                                                    : DigestInput::kIpv6DestinationOffset];
  return extend_flow_key(extend_flow_key(key, load_big_u64(address)), load_big_u64(address + 8));
}

// Of the protocol, the local address and the local port.
inline FlowKey get_socket_key(const DigestInput& input, FlowDirection direction) {
  const bool is_sent = direction == FlowDirection::kSent;
  const uint64_t port =
      (is_sent ? input.get_source_port() : input.get_destination_port()).value_or(0);
  return extend_flow_key(extend_flow_key(0, port << 8 | input.get_protocol()), input, is_sent);
}

// Of the socket, the remote address and the remote port.
inline FlowKey get_flow_key(const DigestInput& input, FlowDirection direction) {
  const bool is_sent = direction == FlowDirection::kSent;
  const uint64_t port =
      (is_sent ? input.get_destination_port() : input.get_source_port()).value_or(0);
  return extend_flow_key(extend_flow_key(get_socket_key(input, direction), port), input, !is_sent);
}

// Extends the `key` of a DNS query or response by its identifier. Other keys stay as they are.
inline FlowKey get_request_key(FlowKey key, const DigestInput& input) {
  if (input.get_protocol() != kProtocolUdp) return key;
  return extend_flow_key(key, load_big_u16(&input.bytes[DigestInput::kUpperLayerOffset + 8]));
}

// RFC 1035 4.1.1: a standard query with one question and no answer, to port 53.
inline bool is_dns_query(const DigestInput& input) {
  const uint8_t* header = &input.bytes[DigestInput::kUpperLayerOffset + 8];
  return input.get_protocol() == kProtocolUdp && input.get_destination_port() == kDnsServerPort &&
         (header[2] & 0xf8) == 0 && load_big_u32(header + 4) == 0x00010000;
}

// Destination unreachable, packet too big, time exceeded or parameter problem.
inline bool is_icmp_error(const DigestInput& input) {
  const uint8_t type = input.bytes[DigestInput::kUpperLayerOffset];
  if (input.get_protocol() != (input.is_ipv6() ? kProtocolIcmpv6 : kProtocolIcmp)) return false;
  return input.get_fragment_offset() == 0 &&
         (input.is_ipv6() ? type >= 1 && type <= 4 : type == 3 || type == 11 || type == 12);
}

// `message` is the captured part of the ICMP message of `error`. Returns the key of the packet that
// it quotes, or 0 if the quote is too short or is no packet from the error's destination.
FlowKey find_quoted_flow(const DigestInput& error, ByteSpan message);

}  // namespace bifrost
