#include "reflection/surplus_replies.h"

#include <gmock/gmock.h>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

using testing::Each;
using testing::IsEmpty;

// The victim normally gets 200 answers a second. A first reflection has shorter replies.
class SurplusRepliesTest : public testing::Test {
 protected:
  static constexpr uint16_t kPort = 53;
  static constexpr uint16_t kNormalPayloadSize = 1200;
  static constexpr uint16_t kSignaturePayloadSize = 600;

  SurplusRepliesTest() {
    normal_.packets.push_back({.input = build_reply(server_), .weight_pps = 200});
    samples_.duration = 1s;
    add_replies(parse_prefix("203.0.113.1")->address, 1500, kSignaturePayloadSize);
    signature_.filter.destination = victim_;
    signature_.filter.vector = wire::VECTOR_UDP;
    signature_.filter.upper_layer_length = samples_.samples[0].input.get_upper_layer_length();
    signature_.is_signature = true;
  }

  DigestInput build_reply(const IpAddress& source,
                          uint16_t payload_size = kNormalPayloadSize) const {
    PacketSpec spec{.source = source, .destination = victim_.address, .protocol = kProtocolUdp};
    spec.source_port = kPort;
    spec.payload_size = payload_size;
    return build_digest_input(spec);
  }

  void add_replies(const IpAddress& source, int packet_count,
                   uint16_t payload_size = kNormalPayloadSize,
                   FlowLabel flow = FlowLabel::kUnknown) {
    for (int index = 0; index < packet_count; ++index)
      samples_.add_sample({.input = build_reply(source, payload_size)}, {.flow = flow});
  }

  std::vector<IpAddress> find_sources() const {
    return find_surplus_reflectors(samples_, kPort, {&signature_, 1}, normal_);
  }

  const Prefix victim_ = *parse_prefix("198.18.0.1");
  const IpAddress server_ = parse_prefix("192.0.2.1")->address;
  const IpAddress new_source_ = parse_prefix("100.64.0.1")->address;
  NormalTraffic normal_;
  WeightedSamples samples_;
  TrafficGroup signature_;
};

TEST_F(SurplusRepliesTest, SecondReflectionNeedsNoSignature) {
  add_replies(new_source_, 600);
  add_replies(server_, 200);
  EXPECT_THAT(find_sources(), testing::AllOf(testing::SizeIs(600), Each(new_source_)));
}

TEST_F(SurplusRepliesTest, QueriesThatMoveToAnotherNetworkAreNoSurplus) {
  add_replies(new_source_, 300);
  EXPECT_THAT(find_sources(), IsEmpty());
}

TEST_F(SurplusRepliesTest, ProvenRepliesAreNoSurplus) {
  add_replies(new_source_, 600, kNormalPayloadSize, FlowLabel::kProven);
  EXPECT_THAT(find_sources(), IsEmpty());
}

TEST_F(SurplusRepliesTest, MissingProfileIsNoRateOfZero) {
  add_replies(new_source_, 600);
  normal_ = {};
  EXPECT_THAT(find_sources(), IsEmpty());
}

TEST_F(SurplusRepliesTest, UploadedSamplesHaveNoRate) {
  add_replies(new_source_, 600);
  samples_.duration = {};
  EXPECT_THAT(find_sources(), IsEmpty());
}

}  // namespace
}  // namespace bifrost
