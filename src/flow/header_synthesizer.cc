#include "flow/header_synthesizer.h"

#include <algorithm>

#include "packet/packet_builder.h"
#include "trace/flow_source.h"

namespace bifrost {
namespace {

// A first fragment fills the path's MTU.
constexpr uint64_t kMinFirstFragmentSize = 1200;
constexpr uint16_t kMinVlanPayloadSize = kMinEthernetPayloadSize - 4;
constexpr uint16_t kTcpOptionAlignment = 4;

// A reflector repeats its SYN-ACK. A client's SYN and its ACKs have the same flags, but two sizes.
bool has_only_syn_acks(const FlowSummary& flow) {
  constexpr uint8_t kEcnFlags = 0xc0;
  constexpr uint64_t kMaxTcpHeaderSize = 60;
  const uint64_t packet_size = flow.byte_count / flow.packet_count;
  if ((flow.tcp_flags & ~kEcnFlags) != (kTcpFlagSyn | kTcpFlagAck) ||
      packet_size > (flow.destination.is_ipv6 ? 40 : 20) + kMaxTcpHeaderSize) {
    return false;
  }
  const bool is_from_server = flow.source_port < 1024 || flow.source_port < flow.destination_port;
  const bool has_one_size =
      flow.byte_count % flow.packet_count == 0 &&
      (packet_size % kTcpOptionAlignment == 0 || packet_size == kMinEthernetPayloadSize);
  return is_from_server || (has_one_size && flow.packet_count > 2);
}

// The flags of several packets that include ACK are those of a connection, which is mostly ACKs.
uint8_t select_tcp_flags(const FlowSummary& flow) {
  const bool is_connection = flow.packet_count > 1 && (flow.tcp_flags & kTcpFlagAck) != 0 &&
                             flow.tcp_flags != (kTcpFlagRst | kTcpFlagAck) &&
                             !has_only_syn_acks(flow);
  return is_connection ? kTcpFlagAck : flow.tcp_flags;
}

size_t hash_address_pair(const FlowSummary& flow) {
  const std::hash<std::string_view> hash;
  return 31 * hash(to_string_view(flow.source.get_bytes())) +
         hash(to_string_view(flow.destination.get_bytes()));
}

bool has_zero_ports(const FlowSummary& flow) {
  return flow.has_ports && flow.source_port == 0 && flow.destination_port == 0;
}

// Some exporters count the padding of a short Ethernet frame, which hides the packet's length.
uint16_t select_payload_size(const FlowSummary& flow, const PacketSpec& headers,
                             SamplingRandom& random) {
  const double packet_size = double(flow.byte_count) / double(flow.packet_count);
  double size = std::max(0.0, packet_size - double(get_packet_size(headers)));
  if (flow.byte_count % flow.packet_count != 0) {
    size *= 2 * random.generate_fraction();
  } else if (packet_size == kMinEthernetPayloadSize || packet_size == kMinVlanPayloadSize) {
    // A SYN has options instead of data.
    const bool is_syn = flow.protocol == kProtocolTcp && (headers.tcp_flags & kTcpFlagSyn) != 0;
    const int step = is_syn ? kTcpOptionAlignment : 1;
    const int value_count = int(size) / step + 1;
    size = step * int(value_count * random.generate_fraction());
  }
  return uint16_t(std::min<double>(size, kMaxPayloadSize));
}

}  // namespace

void HeaderSynthesizer::record_flow(const FlowSummary& flow) {
  if (flow.protocol != kProtocolUdp || has_zero_ports(flow) ||
      flow.byte_count / flow.packet_count < kMinFirstFragmentSize) {
    return;
  }
  const size_t hash = hash_address_pair(flow);
  fragmenting_pairs_[hash % fragmenting_pairs_.size()] = hash;
}

// Routers export later fragments with both ports 0, and so they do packets from port 0 to port 0.
bool HeaderSynthesizer::select_later_fragment(const FlowSummary& flow,
                                              SamplingRandom& random) const {
  const bool may_be_fragment =
      flow.protocol == kProtocolUdp || (flow.protocol == kProtocolTcp && flow.tcp_flags == 0);
  if (!may_be_fragment || !has_zero_ports(flow)) return false;
  const size_t hash = hash_address_pair(flow);
  return fragmenting_pairs_[hash % fragmenting_pairs_.size()] == hash ||
         random.generate_fraction() < 0.5;
}

FlowRecord::Content HeaderSynthesizer::build_header(const FlowSummary& flow,
                                                    SamplingRandom& random) const {
  const auto generate_word = [&] { return uint32_t(random.generate_fraction() * 0x1p32); };
  const auto select_port = [&](uint16_t port) {
    return flow.has_ports ? port : uint16_t(generate_word());
  };
  PacketSpec spec{.source = flow.source,
                  .destination = flow.destination,
                  .protocol = flow.protocol,
                  .ttl = uint8_t(generate_word()),
                  .identification = generate_word(),
                  .fragment_offset = select_later_fragment(flow, random),
                  .source_port = select_port(flow.source_port),
                  .destination_port = select_port(flow.destination_port),
                  .tcp_sequence = generate_word(),
                  .tcp_acknowledgment = generate_word(),
                  .tcp_flags = select_tcp_flags(flow),
                  .tcp_window = uint16_t(generate_word()),
                  .payload_prefix = uint64_t{generate_word()} << 32};
  spec.payload_size = select_payload_size(flow, spec, random);
  std::array<uint8_t, kMaxBuiltFrameSize> frame;
  return parse_sampled_header({frame.data(), write_frame(spec, LinkType::kRawIp, frame.data())},
                              LinkType::kRawIp);
}

}  // namespace bifrost
