#include "profile/flood_signature.h"

#include <gtest/gtest.h>

#include <deque>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

class HeaderSignatureTest : public testing::Test {
 protected:
  void add_packets(PacketPointers& pointers, double pps, uint8_t ttl, uint16_t source_port) {
    constexpr int kCount = 500;
    PacketSpec spec{.destination = base_.destination.address, .source_port = source_port};
    apply_vector(wire::VECTOR_UDP, spec);
    for (int index = 0; index < kCount; ++index) {
      pointers.push_back(&packets_.emplace_back(ObservedPacket{
          .input = build_digest_input(spec), .ttl = ttl, .weight_pps = pps / kCount}));
    }
  }

  std::optional<TrafficFilter> find_signature() const {
    return find_header_signature(base_, traffic_, normal_, 0.005);
  }

  const TrafficFilter base_{*parse_prefix("198.18.0.1"), wire::VECTOR_UDP};
  std::deque<ObservedPacket> packets_;
  PacketPointers traffic_;
  PacketPointers normal_;
};

TEST_F(HeaderSignatureTest, TtlBandMatchesTheHigherTtlAtTheEntry) {
  for (const uint8_t flood_ttl : {64, 90, 128, 150}) {
    traffic_.clear();
    normal_.clear();
    add_packets(normal_, 100, flood_ttl == 64 ? 115 : 52, 443);
    add_packets(traffic_, 5000, flood_ttl, 443);
    const HeaderPattern pattern = find_signature().value().pattern;
    for (int hop_count = 0; hop_count < 32; ++hop_count) {
      EXPECT_TRUE(pattern.matches_ttl(flood_ttl + hop_count)) << int(flood_ttl);
    }
    EXPECT_FALSE(pattern.matches_ttl(flood_ttl == 64 ? 115 : 64));
  }
}

TEST_F(HeaderSignatureTest, TtlBandDoesNotReachIntoNormalTtls) {
  add_packets(normal_, 100, 140, 443);
  add_packets(traffic_, 5000, 127, 443);
  EXPECT_EQ(find_signature(), std::nullopt);
}

TEST_F(HeaderSignatureTest, NormalPacketsCountByTheirRate) {
  add_packets(normal_, 5000, 52, 443);
  add_packets(normal_, 20, 52, 53);
  add_packets(traffic_, 50'000, 52, 53);
  EXPECT_EQ(find_signature().value().source_port, 53);
  add_packets(normal_, 20, 52, 53);
  EXPECT_EQ(find_signature(), std::nullopt);
}

}  // namespace
}  // namespace bifrost
