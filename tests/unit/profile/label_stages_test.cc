#include <gmock/gmock.h>

#include "packet/packet_builder.h"
#include "profile/plain_group.h"
#include "profile/signature_selection.h"
#include "profile/unused_values.h"

namespace bifrost {
namespace {

// A UDP packet from the network `network`. Its identification makes it distinct.
ObservedPacket make_datagram(uint8_t network, uint16_t port, double weight_pps,
                             FlowLabel flow = FlowLabel::kUnknown, uint32_t identification = 1) {
  PacketSpec spec{.destination = *parse_address("198.18.0.1"),
                  .protocol = kProtocolUdp,
                  .identification = identification,
                  .destination_port = port};
  spec.source.bytes = {23, 40, network, 1};
  return {.input = build_digest_input(spec), .ttl = 64, .weight_pps = weight_pps, .flow = flow};
}

PacketPointers list_pointers(const std::vector<ObservedPacket>& packets) {
  PacketPointers pointers;
  for (const ObservedPacket& packet : packets) pointers.push_back(&packet);
  return pointers;
}

TEST(BaselineTest, LosesOnlyTheTrafficThatIsProvenBothUsuallyAndNow) {
  const std::vector profile = {make_datagram(1, 80, 100),
                               make_datagram(2, 80, 900, FlowLabel::kProven)};
  for (const auto& [proven_pps, mean_pps] : {std::pair(0, 1000), {400, 600}, {5000, 100}}) {
    const Baseline baseline = compute_baseline(2220, list_pointers(profile), proven_pps);
    EXPECT_EQ(baseline.mean_pps, mean_pps);
    EXPECT_EQ(baseline.ceiling_pps, 2 * mean_pps + 220);
  }
  EXPECT_FALSE(compute_baseline({}, list_pointers(profile), 400).ceiling_pps);
}

TEST(PacketStatisticsTest, OneHeavyFlowAmongStrayPacketsIsATransfer) {
  std::vector<ObservedPacket> packets;
  packets.reserve(108);
  for (uint8_t network = 1; network <= 8; ++network)
    packets.push_back(make_datagram(network, 80, 1));
  EXPECT_FALSE(resembles_transfer(list_pointers(packets)));
  for (uint32_t index = 0; index < 100; ++index)
    packets.push_back(make_datagram(9, 80, 1, FlowLabel::kUnknown, index));
  EXPECT_TRUE(resembles_transfer(list_pointers(packets)));
  EXPECT_EQ(count_independent_samples(list_pointers(packets)), 12);
}

TEST(UnusedValuesTest, SetsOmitServicesFrequentPortsAndThenTheClientsRanges) {
  ValueUses uses;
  for (int port = 7; port <= UINT16_MAX; port += 500)
    uses[port].add_traffic(make_datagram(0, 0, 1));
  for (int count = 0; count < 20; ++count) uses[9000].add_traffic(make_datagram(0, 0, 1));
  for (uint8_t network = 0; network < 3; ++network) {
    uses[2000].add_normal(make_datagram(network, 0, 1), 0.2);
    uses[50000 + network].add_normal(make_datagram(network, 0, 1), 0.1);
  }
  EXPECT_THAT(find_unused_ports(uses),
              testing::ElementsAre(FieldSet{{0, 1999}, {2001, 8999}, {9001, UINT16_MAX}},
                                   FieldSet{{0, 1999}, {2001, 8999}, {9001, 49151}}));
}

// The victim usually receives 100 pps at port 443.
class VectorStagesTest : public testing::Test {
 protected:
  VectorStagesTest() {
    normal_.ceilings_pps.emplace().fill(220);
    add_packets(normal_.packets, 443, 100);
  }

  static void add_packets(std::vector<ObservedPacket>& packets, uint16_t port, double pps,
                          FlowLabel flow = FlowLabel::kUnknown) {
    for (uint8_t network = 0; network < 100; ++network)
      packets.push_back(make_datagram(network, port, pps / 100, flow));
  }

  VectorTraffic split_samples() {
    input_.samples = samples_;
    return split_by_vector(input_).at(0);
  }

  NormalTraffic normal_;
  std::vector<ObservedPacket> samples_;
  LabelInput input_{.filter = {*parse_prefix("198.18.0.1")}, .normal = normal_};
};

TEST_F(VectorStagesTest, NewPortIsASignatureUnlessItsPacketsAreProven) {
  add_packets(samples_, 5000, 1000, FlowLabel::kAnswered);
  EXPECT_EQ(select_signature(split_samples(), false).value().filter.destination_port, 5000);
  for (ObservedPacket& packet : samples_) packet.flow = FlowLabel::kProven;
  EXPECT_FALSE(select_signature(split_samples(), false));
}

TEST_F(VectorStagesTest, RateTestSparesACrowdOnlyBesideALabelledFloodOrWithProof) {
  add_packets(samples_, 443, 500, FlowLabel::kAnswered);
  EXPECT_FALSE(build_plain_group(split_samples(), {}).value().is_outside_flood);
  EXPECT_TRUE(build_plain_group(split_samples(), {true, true}).value().is_outside_flood);
  for (ObservedPacket& packet : samples_) packet.flow = FlowLabel::kProven;
  EXPECT_TRUE(build_plain_group(split_samples(), {}).value().is_outside_flood);
}

}  // namespace
}  // namespace bifrost
