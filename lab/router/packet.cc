#include "lab/router/packet.h"

#include <cstring>

#include "packet/header_pattern.h"

namespace bifrost::lab {
namespace {

constexpr size_t kSnapshotLength = 128;

uint16_t get_payload_size(Vector vector) {
  switch (vector) {
    case wire::VECTOR_DNS_RESPONSE:
    case wire::VECTOR_FRAGMENT:
      return 504;
    case wire::VECTOR_UDP:
    case wire::VECTOR_ICMP:
      return 56;
    default:
      return 0;
  }
}

const ClientFingerprint& get_fingerprint(const IpAddress& source) {
  double position = Random(hash_address(source)).draw_uniform(0, 1);
  for (const ClientFingerprint& fingerprint : kClientFingerprints) {
    position -= fingerprint.share;
    if (position < 0) return fingerprint;
  }
  return kClientFingerprints.back();
}

uint8_t get_entry_ttl(const FlowSpec& flow, const IpAddress& source) {
  if (flow.headers.ttl) return *flow.headers.ttl;
  const int hop_count = 1 + hash_address(get_source_network(source).address) % kMaxClientHopCount;
  return get_fingerprint(source).initial_ttl - hop_count;
}

Prefix draw_source_prefix(std::span<const Prefix> sources, bool is_ipv6, Random& random) {
  return sources.empty() ? Prefix{{is_ipv6}, 0} : random.draw_element(sources);
}

IpAddress draw_pool_source(const FlowSpec& flow, Random& random) {
  const SourcePool& pool = *flow.source_pool;
  Random prefix_random(
      derive_seed(pool.seed, random.draw_zipf(pool.prefix_count, pool.zipf_exponent)));
  const Prefix range =
      draw_source_prefix(flow.source_prefixes, flow.destination.address.is_ipv6, prefix_random);
  const Prefix network = get_source_network(draw_address(range, prefix_random));
  return draw_address(range.length > network.length ? range : network, random);
}

PacketSpec reverse_packet(const PacketSpec& packet) {
  return {.source = packet.destination,
          .destination = packet.source,
          .protocol = packet.protocol,
          .source_port = packet.destination_port,
          .destination_port = packet.source_port,
          .tcp_acknowledgment = packet.tcp_sequence + 1};
}

uint16_t draw_from_range(UniformRange range, Random& random) {
  return range.min + random.draw_index(range.max - range.min + 1);
}

// Keeps a DNS message's ID.
void write_application_header(Application application, PacketSpec& spec) {
  const auto set_bits = [&](uint64_t mask, uint64_t value) {
    spec.payload_prefix = (spec.payload_prefix & ~mask) | value;
  };
  constexpr uint16_t kDnsPort = 53;
  switch (application) {
    case Application::kNone:
      return;
    case Application::kDns:
      return set_bits(0x0000'ffff'ffff'ffff,
                      spec.source_port == kDnsPort ? 0x8180'0001'0001 : 0x0100'0001'0000);
    case Application::kQuic:  // A short header.
      return set_bits(0xc000'0000'0000'0000, 0x4000'0000'0000'0000);
    case Application::kWireGuard:  // A data message.
      return set_bits(0xffff'ffff'0000'0000, 0x0400'0000'0000'0000);
  }
}

PacketSpec reverse_flow_packet(const FlowSpec& flow, const PacketSpec& packet) {
  PacketSpec spec = reverse_packet(packet);
  spec.identification = ~packet.identification;
  spec.payload_prefix = packet.payload_prefix;
  write_application_header(flow.application, spec);
  return spec;
}

}  // namespace

size_t decode_packets(std::string_view bytes, std::vector<Packet>& packets) {
  const size_t count = bytes.size() / sizeof(Packet);
  for (size_t index = 0; index < count; ++index) {
    std::memcpy(&packets.emplace_back(), &bytes[index * sizeof(Packet)], sizeof(Packet));
  }
  return count * sizeof(Packet);
}

void append_frame(std::string& pcap_stream, const PacketSpec& spec, WallTime time) {
  std::array<uint8_t, kMaxBuiltFrameSize> frame;
  const size_t size = write_frame(spec, LinkType::kEthernet, frame.data());
  append_pcap_record(pcap_stream, {frame.data(), size}, time, kSnapshotLength);
}

uint64_t hash_address(const IpAddress& address) {
  return derive_seed(load_big_u64(address.bytes.data()), load_big_u64(&address.bytes[8]));
}

IpAddress draw_address(const Prefix& prefix, Random& random) {
  IpAddress address = prefix.address;
  for (int index = prefix.length / 8; index < address.get_bit_count() / 8; ++index) {
    address.bytes[index] |= random() & (0xff >> std::max(0, prefix.length - 8 * index));
  }
  return address;
}

PacketSpec draw_packet(const Prefix& destination, Vector vector, std::span<const Prefix> sources,
                       Random& random) {
  if (vector == wire::VECTOR_ANY)
    vector = static_cast<Vector>(1 + random.draw_index(wire::Vector_MAX));
  PacketSpec spec;
  spec.source =
      draw_address(draw_source_prefix(sources, destination.address.is_ipv6, random), random);
  spec.destination = draw_address(destination, random);
  spec.ttl = 128;
  spec.identification = random();
  spec.source_port = 1024 + random.draw_index(65536 - 1024);
  spec.tcp_sequence = random();
  spec.tcp_acknowledgment = vector == wire::VECTOR_TCP_SYN ? 0 : random();
  spec.payload_size = get_payload_size(vector);
  spec.payload_prefix = random();
  apply_vector(vector, spec);
  if ((spec.tcp_flags & kTcpFlagSyn) != 0) spec.tcp_mss = 1460;
  return spec;
}

PacketSpec draw_flow_packet(const FlowSpec& flow, Random& random) {
  PacketSpec spec = draw_packet(flow.destination, flow.vector, flow.source_prefixes, random);
  spec.source_port = flow.source_port.value_or(spec.source_port);
  spec.destination_port = flow.destination_port.value_or(spec.destination_port);
  if (flow.source_pool && !random.draw_chance(flow.source_pool->unseen_fraction)) {
    spec.source = draw_pool_source(flow, random);
  }
  const ClientFingerprint& fingerprint = get_fingerprint(spec.source);
  spec.ttl = get_entry_ttl(flow, spec.source);
  spec.tcp_window = flow.headers.tcp_window.value_or(fingerprint.tcp_window);
  if (spec.tcp_mss != 0) spec.tcp_mss = flow.headers.tcp_mss.value_or(fingerprint.tcp_mss);
  spec.payload_size = flow.headers.payload_size.value_or(spec.payload_size);
  if (flow.destination_ports) {
    spec.destination_port = draw_from_range(*flow.destination_ports, random);
  }
  draw_payload(flow, random, spec);
  return spec;
}

void draw_payload(const FlowSpec& flow, Random& random, PacketSpec& spec) {
  write_application_header(flow.application, spec);
  if (flow.payload_sizes.empty()) return;
  double position = random.draw_uniform(0, 1);
  const auto sizes = std::find_if(flow.payload_sizes.begin(), flow.payload_sizes.end() - 1,
                                  [&](const auto& part) { return (position -= part.share) < 0; });
  spec.payload_size = draw_from_range(sizes->range, random);
}

std::optional<Reply> draw_reply(const FlowSpec& flow, Random& random) {
  if (!flow.replies || !random.draw_chance(flow.replies->fraction)) return std::nullopt;
  return Reply{flow.replies->payload_size};
}

PacketSpec build_syn(const PacketSpec& segment) {
  PacketSpec spec = segment;
  --spec.tcp_sequence;
  spec.tcp_acknowledgment = 0;
  spec.tcp_flags = kTcpFlagSyn;
  spec.tcp_mss = get_fingerprint(spec.source).tcp_mss;
  spec.payload_size = 0;
  return spec;
}

PacketSpec build_request(const FlowSpec& flow, const PacketSpec& response) {
  constexpr uint16_t kRequestPayloadSize = 40;
  constexpr uint16_t kQuicInitialSize = 1200;
  PacketSpec spec = reverse_flow_packet(flow, response);
  spec.tcp_sequence = response.tcp_acknowledgment;
  spec.payload_size =
      flow.application == Application::kQuic ? kQuicInitialSize : kRequestPayloadSize;
  return spec.protocol == kProtocolTcp ? build_syn(spec) : spec;
}

PacketSpec build_reply(const FlowSpec& flow, const Packet& packet) {
  PacketSpec spec = reverse_flow_packet(flow, packet.spec);
  spec.tcp_flags = kTcpFlagAck;
  spec.tcp_sequence = packet.reply->tcp_sequence;
  if ((packet.spec.tcp_flags & kTcpFlagSyn) == 0) {
    spec.tcp_acknowledgment = packet.spec.tcp_sequence + packet.spec.payload_size;
  }
  spec.payload_size = packet.reply->payload_size;
  return spec;
}

PacketSpec build_response(const FlowSpec& flow, const PacketSpec& request, Random& random) {
  PacketSpec spec = reverse_flow_packet(flow, request);
  spec.ttl = get_entry_ttl(flow, spec.source);
  spec.payload_size = flow.headers.payload_size.value_or(get_payload_size(flow.vector));
  draw_payload(flow, random, spec);
  return spec;
}

PacketSpec build_reflected_reply(const FlowSpec& flow, const PacketSpec& request, Random& random) {
  PacketSpec spec = reverse_flow_packet(flow, request);
  spec.identification = random();
  spec.ttl = get_entry_ttl(flow, spec.source);
  spec.payload_size = flow.headers.payload_size.value_or(0);
  return spec;
}

PacketSpec build_syn_ack(const PacketSpec& syn, uint64_t secret) {
  PacketSpec spec = reverse_packet(syn);
  spec.tcp_sequence = derive_seed(secret, hash_connection(syn));
  spec.tcp_flags = kTcpFlagSyn | kTcpFlagAck;
  spec.tcp_window = 65160;
  spec.tcp_mss = 1460;
  return spec;
}

PacketSpec build_ack(const FlowSpec& flow, const PacketSpec& syn_ack) {
  PacketSpec spec = reverse_packet(syn_ack);
  spec.ttl = get_entry_ttl(flow, spec.source);
  spec.identification = hash_connection(syn_ack);
  spec.tcp_sequence = syn_ack.tcp_acknowledgment;
  spec.tcp_flags = kTcpFlagAck;
  spec.tcp_window = get_fingerprint(spec.source).tcp_window;
  return spec;
}

uint64_t hash_connection(const PacketSpec& syn) {
  const uint64_t ports = uint64_t{syn.source_port} << 16 | syn.destination_port;
  return derive_seed(derive_seed(hash_address(syn.source), hash_address(syn.destination)),
                     ports << 32 | syn.tcp_sequence);
}

}  // namespace bifrost::lab
