// What routers export about their traffic, in one form for sFlow, NetFlow version 9 and IPFIX.
#pragma once

#include <variant>
#include <vector>

#include "common/clock.h"
#include "packet/packet_parser.h"

namespace bifrost {

// One sampled packet.
struct SampledHeader {
  DigestInput input;
  uint8_t ttl = 0;
};

// The sampled packets of one flow.
struct FlowSummary {
  IpAddress source;
  IpAddress destination;
  uint8_t protocol = 0;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint8_t tcp_flags = 0;  // The union of all packets' flags.
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  Duration duration{};
  bool has_ports = true;     // False if the template lacks them.
  Duration expiry_period{};  // Of its exporter's cache. 0 if that expires continuously.
};

struct FlowRecord {
  using Content = std::variant<SampledHeader, FlowSummary, SkipReason>;

  Content content;
  uint32_t input_ifindex = 0;
  uint32_t sampling_rate = 0;  // Each sampled packet stands for this many. 0 if unknown.
  bool is_egress = false;      // It was sampled on the output interface.
};

struct FlowDatagram {
  std::vector<FlowRecord> records;
  uint32_t domain_id = 0;  // The exporter numbers the datagrams of each domain separately.
  uint32_t sequence_number = 0;
  std::optional<uint32_t> next_sequence_number;
  uint32_t undecoded_set_count = 0;  // Their templates have not arrived.
  std::string_view
      missing_element;  // Static. One that a flow record needs, and its template lacks.
};

inline FlowRecord::Content parse_sampled_header(ByteSpan header, LinkType link_type) {
  const auto packet = parse_packet(header, link_type);
  if (!packet) return packet.error();
  return SampledHeader{packet->input, packet->ttl};
}

}  // namespace bifrost
