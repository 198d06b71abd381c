#include "capture/sequence_tracker.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace bifrost {
namespace {

TEST(SequenceTracker, ReportsExactlyTheMissingNumbersOfEachSession) {
  EXPECT_TRUE(
      rc::check([](std::array<uint32_t, 4> numbers, const std::vector<uint8_t>& lost_counts) {
        SequenceTracker tracker;
        for (uint32_t session = 0; session < numbers.size(); ++session) {
          RC_ASSERT(tracker.add_packet({session, numbers[session]}, {}).value().lost_count == 0U);
        }
        for (const uint8_t lost_count : lost_counts) {
          const uint32_t session = *rc::gen::inRange<uint32_t>(0, numbers.size());
          numbers[session] += lost_count + 1;
          const auto loss = tracker.add_packet({session, numbers[session]}, {});
          RC_ASSERT(loss.value_or(UpstreamLoss{}).lost_count == lost_count);
        }
      }));
}

TEST(SequenceTracker, ReportsTheTimeBeforeTheFirstPacketAndBeforeAReset) {
  SequenceTracker tracker;
  EXPECT_EQ(tracker.add_packet({1, 5000}, TimePoint(1s)).value().start, TimePoint::min());
  EXPECT_FALSE(tracker.add_packet({1, 5001}, TimePoint(2s)));
  EXPECT_EQ(tracker.add_packet({1, 0}, TimePoint(14s)).value().start, TimePoint(2s));
  EXPECT_FALSE(tracker.add_packet({1, 1}, TimePoint(30s)));
}

TEST(SequenceTracker, SwappedPacketsCountAsOneLostPacket) {
  SequenceTracker tracker;
  tracker.add_packet({1, 0}, {});
  uint64_t lost_count = 0;
  for (uint32_t index = 1; index < 5000; ++index) {
    const uint32_t number = index % 500 / 2 == 100 ? index ^ 1 : index;
    if (const auto loss = tracker.add_packet({1, number}, TimePoint(index * 1ms))) {
      ASSERT_GT(loss->lost_count, 0) << "loss of unknown size at " << number;
      lost_count += loss->lost_count;
    }
  }
  EXPECT_EQ(lost_count, 10);
}

TEST(SequenceTracker, LateDuplicatesAreNoLoss) {
  SequenceTracker tracker;
  tracker.add_packet({1, 0}, {});
  for (uint32_t number = 1; number < 5000; ++number) {
    const TimePoint time(number * 1ms);
    ASSERT_FALSE(tracker.add_packet({1, number}, time));
    if (number % 500 != 0) continue;
    ASSERT_FALSE(tracker.add_packet({1, number - 3}, time + 1us));
  }
}

TEST(SequenceTracker, KeepsTheActiveCounterWhenLatePacketsFillTheTable) {
  SequenceTracker tracker;
  for (uint32_t number = 1000; number > 0; --number) tracker.add_packet({1, number}, {});
  EXPECT_FALSE(tracker.add_packet({1, 1001}, {}));
  EXPECT_EQ(tracker.add_packet({1, 1003}, {}).value_or(UpstreamLoss{}).lost_count, 1);
}

}  // namespace
}  // namespace bifrost
