// Synthetic traffic for the probe's benchmarks: 2 Mpps toward Zipf-distributed destinations, plus a
// TCP flood toward one victim that makes up the rest of the rate. Each pass has about 170 KB of
// frames that were just written, so they are in the L2 cache like the result of a socket read.
#pragma once

#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "capture/tunnel.h"
#include "common/address.h"
#include "common/clock.h"
#include "common/packet_rate.h"
#include "packet/packet_parser.h"

namespace bifrost::bench {

enum class FrameMix {
  kIpv4,
  kIpv6,
  kMixed,  // Each frame is, independently: 30% IPv6, 30% with a VLAN tag, 10% with an MPLS label.
};

struct TrafficProfile {
  PacketRate rate;
  Duration duration{};  // In bucket time.
  FrameMix mix = FrameMix::kIpv4;
  size_t distinct_flood_packet_count = 0;  // 0: no packet repeats.
  double background_host_count = 1e6;
  std::optional<TunnelType> tunnel;  // ERSPAN type II or VXLAN, over IPv4.
  uint8_t flood_tcp_flags = kTcpFlagSyn;
  bool has_internal_flood_sources = false;  // They are in the victim's /24 or /48.
};

class TrafficGenerator {
 public:
  static constexpr size_t kPassFrameCount = 2500;

  TrafficGenerator(const TrafficProfile& profile, uint64_t seed);

  static IpAddress get_victim(bool is_ipv6);

  size_t get_pass_count() const { return profile_.duration / 1s * get_passes_per_second(); }
  size_t get_passes_per_second() const {
    return static_cast<size_t>(profile_.rate.pps) / kPassFrameCount;
  }

  // Copies the next part of a pool of frames over the previous pass, with new packet numbers.
  std::span<const ByteSpan> generate_pass();
  // Returns a random packet of the current pass.
  DigestInput sample_packet();

 private:
  struct PooledFrame {
    uint32_t offset;
    uint16_t size;
    bool repeats;
  };

  TrafficProfile profile_;
  std::mt19937_64 random_;
  std::vector<uint8_t> pool_;
  std::vector<PooledFrame> pooled_frames_;
  std::vector<uint8_t> read_buffer_;
  std::vector<ByteSpan> frames_;
  uint64_t next_number_;
  uint32_t next_tunnel_sequence_ = 0;
  size_t pass_start_ = 0;
};

// Parses Ethernet frames and calls `visit` with each batch's std::span<const DigestInput>.
template <typename Visitor>
void visit_parsed_batches(std::span<const ByteSpan> frames, const Visitor& visit) {
  PacketBatch batch;
  while (!frames.empty()) {
    const size_t count = std::min(frames.size(), PacketBatch::kCapacity);
    batch.clear();
    parse_packets(frames.first(count), LinkType::kEthernet, batch);
    visit(batch.get_inputs());
    frames = frames.subspan(count);
  }
}

// Turns a generated packet into one that no generator produces; `number` makes it distinct.
void make_absent(DigestInput& input, uint64_t number);

}  // namespace bifrost::bench
