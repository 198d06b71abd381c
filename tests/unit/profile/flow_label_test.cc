#include "profile/flow_label.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

class FlowLabelTest : public testing::Test {
 protected:
  // Samples 1 s of `flow_count` flows of `pps` each, at one packet in `weight`.
  void add_flows(size_t flow_count, double pps, double weight, FlowMatch match,
                 uint16_t local_port = 50000) {
    PacketSpec spec{.protocol = kProtocolUdp, .source_port = 443, .destination_port = local_port};
    for (size_t flow = 0; flow < flow_count; ++flow) {
      store_big_u32(spec.source.bytes.data(), random_());
      const size_t count = std::binomial_distribution<size_t>(size_t(pps), 1 / weight)(random_);
      samples_.insert(samples_.end(), count, {build_digest_input(spec)});
      packet_counts_.insert(packet_counts_.end(), count, weight);
      matches_.insert(matches_.end(), count, match);
    }
  }

  // Returns the labels, and removes the samples.
  std::vector<FlowLabel> take_labels(Duration duration = 1s) {
    std::vector<FlowLabel> labels = label_flows({samples_, {}, packet_counts_, duration}, matches_);
    EXPECT_FALSE(labels.empty());
    samples_.clear();
    packet_counts_.clear();
    matches_.clear();
    return labels;
  }

  std::mt19937_64 random_{5};
  std::vector<Sample> samples_;
  std::vector<double> packet_counts_;
  std::vector<FlowMatch> matches_;
};

using testing::Each;

TEST_F(FlowLabelTest, AnswersAloneProveNothing) {
  add_flows(10, 100, 1, {wire::FLOW_ROLE_SERVER, 100});
  EXPECT_THAT(take_labels(), Each(FlowLabel::kAnswered));
  add_flows(10, 100, 1, {});
  EXPECT_THAT(take_labels(), Each(FlowLabel::kUnknown));
}

TEST_F(FlowLabelTest, HeavyTailedConnectionsAreProvenAtAnySamplingRate) {
  for (const double weight : {1, 100, 1000}) {
    for (int rank = 1; rank <= 3000; ++rank)
      add_flows(1, 30'000.0 / rank, weight, {wire::FLOW_ROLE_CONNECTED, 30'000.0 / rank / 20});
    EXPECT_THAT(take_labels(), Each(FlowLabel::kProven));
  }
}

TEST_F(FlowLabelTest, FewRepliesDoNotProveAFloodOnTheirFlow) {
  add_flows(1, 100, 1, {wire::FLOW_ROLE_UDP_CLIENT, 50});
  add_flows(1, 1000, 1, {wire::FLOW_ROLE_UDP_CLIENT, 3});
  const std::vector<FlowLabel> labels = take_labels();
  EXPECT_THAT(std::span(labels).first(100), Each(FlowLabel::kProven));
  EXPECT_THAT(std::span(labels).subspan(100), Each(FlowLabel::kAnswered));
}

TEST_F(FlowLabelTest, RepeatsOfManyRepliesAreNoProofAlthoughNoFlowHasManySamples) {
  add_flows(200'000, 1, 500, {wire::FLOW_ROLE_REQUESTER});
  EXPECT_THAT(take_labels(), Each(FlowLabel::kProven));
  add_flows(2000, 100, 500, {wire::FLOW_ROLE_REQUESTER});
  EXPECT_THAT(take_labels(), Each(FlowLabel::kAnswered));
}

TEST_F(FlowLabelTest, ConnectionsDataIsNoRepeatOfItsSynAck) {
  PacketSpec spec{.tcp_flags = kTcpFlagSyn | kTcpFlagAck};
  samples_.push_back({build_digest_input(spec)});
  matches_.push_back({wire::FLOW_ROLE_REQUESTER});
  spec.tcp_flags = kTcpFlagAck;
  samples_.resize(100, {build_digest_input(spec)});
  matches_.resize(100, {wire::FLOW_ROLE_CONNECTED, 500});
  packet_counts_.resize(100, 10);
  EXPECT_THAT(take_labels(), Each(FlowLabel::kProven));
}

TEST_F(FlowLabelTest, SocketBelowTheEphemeralPortsIsAServiceIfItAnswersEachPacket) {
  add_flows(1, 300, 1, {wire::FLOW_ROLE_UDP_CLIENT, 150}, 27015);
  EXPECT_THAT(take_labels(), Each(FlowLabel::kProven));
  add_flows(1, 300, 1, {wire::FLOW_ROLE_UDP_CLIENT, 300}, 27015);
  EXPECT_THAT(take_labels(), Each(FlowLabel::kAnswered));
}

// Equals a call, or a client that sends one request per response.
TEST_F(FlowLabelTest, KnownIssueAnsweredFloodFromOneHostToAnEphemeralPortIsProven) {
  add_flows(1, 300, 1, {wire::FLOW_ROLE_UDP_CLIENT, 300});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(take_labels().front(), FlowLabel::kAnswered), "take_labels");
}

TEST_F(FlowLabelTest, RelativeWeightsRefuteNoProof) {
  add_flows(1, 1000, 1, {wire::FLOW_ROLE_CONNECTED, 3});
  EXPECT_THAT(take_labels(0s), Each(FlowLabel::kProven));
}

TEST(FlowMatchesTest, EncodingPreservesMatchesAndRejectsInconsistentLists) {
  const std::vector<FlowMatch> matches = {{}, {wire::FLOW_ROLE_CONNECTED, 12.5}, {}};
  wire::FlowMatches message = encode_flow_matches(wire::DIRECTION_IN, matches);
  EXPECT_EQ(decode_flow_matches(message, 3).value(), matches);
  EXPECT_FALSE(decode_flow_matches(message, 1));
  message.set_sent_pps(0, NAN);
  EXPECT_FALSE(decode_flow_matches(message, 3));
  message.clear_sent_pps();
  EXPECT_FALSE(decode_flow_matches(message, 3));
}

}  // namespace
}  // namespace bifrost
