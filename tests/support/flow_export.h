// Encoders for sFlow 5, NetFlow 9 (RFC 3954) and IPFIX (RFC 7011).
#pragma once

#include <string>
#include <vector>

#include "packet/packet_builder.h"

namespace bifrost {

inline std::string encode_integer(uint64_t value, size_t size) {
  std::string bytes;
  while (size-- > 0) bytes += char(value >> 8 * size);
  return bytes;
}

inline std::string encode_integers(std::initializer_list<uint64_t> values, size_t size) {
  std::string bytes;
  for (const uint64_t value : values) bytes += encode_integer(value, size);
  return bytes;
}

// Each header starts with that of IPv4.
inline std::string encode_sflow_headers(std::span<const std::string> headers, uint32_t ifindex,
                                        uint32_t sampling_rate, uint32_t sequence_number = 0) {
  std::string datagram = encode_integers({5, 1, 1, 0, sequence_number, 0, headers.size()}, 4);
  for (std::string header : headers) {
    const size_t size = header.size();
    header.resize((size + 3) / 4 * 4);
    datagram += encode_integers({1, 56 + header.size(), 0, ifindex, sampling_rate, 0, 0, ifindex, 0,
                                 1, 1, 16 + header.size(), 11, size, 0, size},
                                4) +
                header;
  }
  return datagram;
}

inline std::string encode_sflow(std::span<const PacketSpec> packets, uint32_t ifindex,
                                uint32_t sampling_rate, uint32_t sequence_number = 0) {
  std::vector<std::string> headers;
  for (const PacketSpec& packet : packets) headers.push_back(build_frame(packet, LinkType::kRawIp));
  return encode_sflow_headers(headers, ifindex, sampling_rate, sequence_number);
}

inline std::string encode_set(uint16_t id, const std::string& body) {
  return encode_integers({id, body.size() + 4}, 2) + body;
}

inline std::string encode_ipfix(const std::string& sets, uint32_t domain_id = 0,
                                uint32_t sequence_number = 0) {
  return encode_integers({10, sets.size() + 16}, 2) +
         encode_integers({0, sequence_number, domain_id}, 4) + sets;
}

inline std::string encode_netflow(const std::string& sets, uint32_t domain_id = 0,
                                  uint32_t sequence_number = 0) {
  return encode_integers({9, 1}, 2) + encode_integers({0, 0, sequence_number, domain_id}, 4) + sets;
}

// The template of encode_flow(), for either protocol.
inline std::string encode_flow_template(uint16_t id = 256) {
  return encode_integers(
      {id, 12, 8, 4, 12, 4, 4, 1, 7, 2, 11, 2, 6, 1, 2, 4, 1, 8, 10, 2, 22, 4, 21, 4, 48, 2}, 2);
}

// `packet` is IPv4.
inline std::string encode_flow(const PacketSpec& packet, uint32_t packet_count, uint16_t ifindex,
                               Duration duration = {}, uint16_t sampler_id = 0) {
  return std::string(to_string_view(packet.source.get_bytes())) +
         std::string(to_string_view(packet.destination.get_bytes())) +
         encode_integer(packet.protocol, 1) +
         encode_integers({packet.source_port, packet.destination_port}, 2) +
         encode_integer(packet.tcp_flags, 1) + encode_integer(packet_count, 4) +
         encode_integer(packet_count * get_packet_size(packet), 8) + encode_integer(ifindex, 2) +
         // The uptime wraps around during the flow.
         encode_integers({UINT32_MAX, uint64_t(to_milliseconds(duration)) - 1}, 4) +
         encode_integer(sampler_id, 2);
}

}  // namespace bifrost
