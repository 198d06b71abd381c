#include "common/recent_warnings.h"

#include <gmock/gmock.h>

namespace bifrost {
namespace {

TEST(RecentWarningsTest, ListsLatestMessageOfEachTopicUntilItExpires) {
  const TimePoint start = std::chrono::steady_clock::now() + 1h;
  record_warning("a", "first", start);
  record_warning("b", "other", start);
  record_warning("a", "second", start + 1s);
  EXPECT_THAT(list_recent_warnings(start + 1s), testing::ElementsAre("second", "other"));
  EXPECT_THAT(list_recent_warnings(start + kWarningLifetime), testing::ElementsAre("second"));
}

}  // namespace
}  // namespace bifrost
