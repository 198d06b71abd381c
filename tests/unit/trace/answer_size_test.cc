#include <gmock/gmock.h>

#include <numeric>

#include "packet/sample_batch.h"
#include "tests/unit/trace/test_alliance.h"
#include "trace/match_compaction.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

// Every bucket matches the samples 0 to `sample_count` - 1.
wire::DirectionResult make_repeated_matches(size_t bucket_count, size_t sample_count) {
  std::vector<uint32_t> indexes(sample_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  wire::DirectionResult result;
  for (size_t index = 0; index < bucket_count; ++index) {
    wire::BucketMatches& bucket = *result.add_matches();
    bucket.set_bucket_id(index + 1);
    *bucket.mutable_samples() = encode_index_set(indexes);
  }
  return result;
}

TEST(AnswerSizeTest, CompactionKeepsNewestBucketsAndEveryMatchedSample) {
  wire::DirectionResult result = make_repeated_matches(1000, 4096);
  *result.mutable_matches(0)->mutable_samples() = encode_index_set(std::array{7U, 5000U});
  compact_matches(result, 10'000);
  EXPECT_LT(result.ByteSizeLong(), 10'100);
  EXPECT_THAT(decode_index_set(result.matches(0).samples(), 6000).value(),
              testing::ElementsAre(5000));
  EXPECT_EQ(result.matches().rbegin()->bucket_id(), 1000);
  EXPECT_EQ(decode_index_set(result.matches().rbegin()->samples(), 6000).value().size(), 4096);
}

TEST(AnswerSizeTest, OversizedAnswerIsCompactedOrRefused) {
  TestAlliance alliance({{1, 2}, {2, 3}});
  wire::Answer answer;
  for (int index = 0; index < 900; ++index) {
    wire::LinkResult& link = *answer.mutable_query()->add_links();
    link.set_link(fmt::format("edge{}", index));
    link.set_kind(wire::LINK_KIND_EXTERNAL);
    *link.add_results() = make_repeated_matches(650, 1);
  }
  ASSERT_GT(answer.ByteSizeLong(), 8 << 20);
  size_t reply_bytes = 0;
  alliance.handlers[3] = [&](const IncomingRequest&, const ReplyFunction& reply) { reply(answer); };
  alliance.interceptor = [&](const NodeId&, const NodeId&, wire::Envelope& message) {
    reply_bytes = std::max(reply_bytes, message.ByteSizeLong());
    return true;
  };
  EXPECT_THAT(alliance.run_request().answered, testing::ElementsAre(1, 2, 3));
  answer.mutable_query()->mutable_link_samples()->set_digest_inputs(std::string(8 << 20, 'x'));
  EXPECT_THAT(alliance.run_request().failures, testing::ElementsAre(testing::Pair(3, "refused")));
  EXPECT_LT(reply_bytes, 8 << 20);
}

TEST(AnswerSizeTest, RelayReportsAnswerThatLeavesNoRoomInFrame) {
  wire::Signed answer;
  answer.set_signer_asn(3);
  answer.set_payload(std::string((8 << 20) - 16, 'x'));
  wire::DelegationReply reply;
  append_outcome(answer, reply);
  ASSERT_EQ(reply.failures_size(), 1);
  EXPECT_EQ(reply.failures(0).asn(), 3);
  EXPECT_LT(reply.ByteSizeLong(), 100);
}

TEST(AnswerSizeTest, LinksWithTheSameUnknownSamplesCountOnce) {
  constexpr size_t kSampleCount = 2048;
  const auto build_answer = [](bool has_equal_sets) {
    wire::QueryAnswer answer;
    for (int link_index = 0; link_index < 1024; ++link_index) {
      std::vector<uint32_t> indexes(kSampleCount);
      std::iota(indexes.begin(), indexes.end(), 0);
      if (!has_equal_sets) indexes.erase(indexes.begin() + link_index);
      *answer.add_links()->add_results()->mutable_unknown() = encode_index_set(indexes);
    }
    return answer;
  };
  EXPECT_TRUE(check_link_sample_pairs(build_answer(true), kSampleCount));
  EXPECT_FALSE(check_link_sample_pairs(build_answer(false), kSampleCount));
}

}  // namespace
}  // namespace bifrost
