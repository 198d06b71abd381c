#include "common/bounded_message.h"

#include <gtest/gtest.h>

#include "proto/query.pb.h"

namespace bifrost {
namespace {

TEST(BoundedMessageTest, RefusesFrameOfEmptySubmessages) {
  std::string bytes;
  for (int index = 0; index < 4'000'000; ++index) bytes.append("\x0a\x00", 2);
  wire::QueryAnswer answer;
  EXPECT_FALSE(parse_bounded_message(bytes, answer));
  EXPECT_EQ(answer.links_size(), 0);
}

TEST(BoundedMessageTest, ParsesLargestAnswerThatMemberSends) {
  wire::DirectionResult result;
  for (int index = 0; index < (4 << 20) / 16; ++index) {
    wire::BucketMatches& matches = *result.add_matches();
    matches.set_bucket_id(1);
    matches.mutable_samples()->add_deltas(1);
  }
  ASSERT_EQ(result.ByteSizeLong(), 4 << 20);
  wire::DirectionResult parsed;
  EXPECT_TRUE(parse_bounded_message(result.SerializeAsString(), parsed));
  EXPECT_EQ(parsed.matches_size(), result.matches_size());
}

}  // namespace
}  // namespace bifrost
