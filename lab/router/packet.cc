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

uint64_t hash_address(const IpAddress& address) {
  return derive_seed(load_big_u64(address.bytes.data()), load_big_u64(&address.bytes[8]));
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

PacketSpec build_reply(const PacketSpec& packet) {
  return {.source = packet.destination,
          .destination = packet.source,
          .source_port = packet.destination_port,
          .destination_port = packet.source_port,
          .tcp_acknowledgment = packet.tcp_sequence + 1};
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
  return spec;
}

PacketSpec build_syn_ack(const PacketSpec& syn, uint64_t secret) {
  PacketSpec spec = build_reply(syn);
  spec.tcp_sequence = derive_seed(secret, hash_connection(syn));
  spec.tcp_flags = kTcpFlagSyn | kTcpFlagAck;
  spec.tcp_window = 65160;
  spec.tcp_mss = 1460;
  return spec;
}

PacketSpec build_ack(const FlowSpec& flow, const PacketSpec& syn_ack) {
  PacketSpec spec = build_reply(syn_ack);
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
