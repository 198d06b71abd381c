#include "bench/ingest_traffic.h"

#include <cmath>

#include "packet/packet_builder.h"

namespace bifrost::bench {
namespace {

constexpr double kBackgroundPps = 2e6;
constexpr size_t kPcapRecordHeaderSize = 16;
constexpr size_t kFrameCount = 200'000;
constexpr size_t kMaxRecordSize = kPcapRecordHeaderSize + 150;
constexpr size_t kTunnelHeaderSize = 50;  // For both tunnels.
constexpr size_t kGreSequenceOffset = 38;
constexpr size_t kTcpHeaderSize = 20;
// A packet's number fills the TCP sequence and acknowledgment fields.
constexpr size_t kTcpSequenceOffset = 4;
constexpr uint64_t kAbsentFlag = uint64_t{1} << 63;

// The rank is log-uniform, which is Zipf's law with exponent 1.
IpAddress draw_background_host(double host_count, bool is_ipv6, std::mt19937_64& random) {
  const auto rank =
      static_cast<uint32_t>(std::pow(host_count, std::uniform_real_distribution<>()(random)));
  IpAddress address{.is_ipv6 = is_ipv6};
  store_big_u32(address.bytes.data(), rank * 2654435761U);
  return address;
}

// `bytes` must be zeroed.
void write_tunnel_header(TunnelType type, size_t frame_size, uint8_t* bytes) {
  const bool is_vxlan = type == TunnelType::kVxlan;
  store_big_u32(bytes + 12, 0x08004500);
  store_big_u16(bytes + 16, kTunnelHeaderSize - 14 + frame_size);
  bytes[23] = is_vxlan ? kProtocolUdp : 47;
  store_big_u32(bytes + 34, is_vxlan ? TunnelOptions().vxlan_port : 0x100088be);
  bytes[42] = is_vxlan ? 0x08 : 0x10;
}

}  // namespace

TrafficGenerator::TrafficGenerator(const TrafficProfile& profile, uint64_t seed)
    : profile_(profile),
      random_(seed),
      pool_(kFrameCount * kMaxRecordSize),
      read_buffer_(kPassFrameCount * kMaxRecordSize),
      next_number_(random_() >> 2) {
  const auto draw = [this](double probability) {
    return std::bernoulli_distribution(probability)(random_);
  };
  const bool is_mixed = profile.mix == FrameMix::kMixed;
  uint32_t offset = 0;
  for (size_t index = 0; index < kFrameCount; ++index) {
    const bool is_flood = !draw(std::min(kBackgroundPps / profile.rate.pps, 1.0));
    const bool is_ipv6 = is_mixed ? draw(0.3) : profile.mix == FrameMix::kIpv6;
    PacketSpec spec{.destination = is_flood ? get_victim(is_ipv6)
                                            : draw_background_host(profile.background_host_count,
                                                                   is_ipv6, random_),
                    .tcp_flags = is_flood ? profile.flood_tcp_flags : kTcpFlagAck};
    const bool repeats = is_flood && profile.distinct_flood_packet_count != 0;
    if (!repeats) store_big_u64(spec.source.bytes.data(), random_());
    if (is_flood && profile.has_internal_flood_sources) {
      std::copy_n(spec.destination.bytes.begin(), is_ipv6 ? 6 : 3, spec.source.bytes.begin());
      spec.source_port = random_();
    }
    if (is_mixed && draw(0.3)) spec.vlan_id = 100;
    if (is_mixed && draw(0.1)) spec.mpls_label = 1000;

    offset += kPcapRecordHeaderSize;
    const size_t header_size = profile.tunnel ? kTunnelHeaderSize : 0;
    const uint16_t size =
        header_size + write_frame(spec, LinkType::kEthernet, &pool_[offset + header_size]);
    if (profile.tunnel) write_tunnel_header(*profile.tunnel, size - header_size, &pool_[offset]);
    pooled_frames_.push_back({offset, size, repeats});
    offset += size;
  }
}

IpAddress TrafficGenerator::get_victim(bool is_ipv6) {
  static const std::array kVictims = {parse_address("198.18.0.1").value(),
                                      parse_address("2001:db8::1").value()};
  return kVictims[is_ipv6 ? 1 : 0];
}

std::span<const ByteSpan> TrafficGenerator::generate_pass() {
  pass_start_ = (pass_start_ + kPassFrameCount) % kFrameCount;
  const auto pass = std::span(pooled_frames_).subspan(pass_start_, kPassFrameCount);
  std::memcpy(read_buffer_.data(), &pool_[pass.front().offset],
              pass.back().offset + pass.back().size - pass.front().offset);
  frames_.clear();
  for (const PooledFrame& frame : pass) {
    uint8_t* bytes = &read_buffer_[frame.offset - pass.front().offset];
    store_big_u64(
        bytes + frame.size - kTcpHeaderSize + kTcpSequenceOffset,
        frame.repeats ? random_() % profile_.distinct_flood_packet_count : next_number_++);
    if (profile_.tunnel == TunnelType::kErspan) {
      store_big_u32(bytes + kGreSequenceOffset, next_tunnel_sequence_++);
    }
    frames_.emplace_back(bytes, frame.size);
  }
  return frames_;
}

DigestInput TrafficGenerator::sample_packet() {
  const ByteSpan frame = frames_[random_() % kPassFrameCount];
  return parse_packet(frame.subspan(profile_.tunnel ? kTunnelHeaderSize : 0), LinkType::kEthernet)
      .value()
      .input;
}

void make_absent(DigestInput& input, uint64_t number) {
  store_big_u64(&input.bytes[DigestInput::kUpperLayerOffset + kTcpSequenceOffset],
                kAbsentFlag | number);
}

}  // namespace bifrost::bench
