#include "lab/report/time_set.h"

#include <gtest/gtest.h>

namespace bifrost::lab {
namespace {

TEST(TimeSetTest, PartContainsItsStartButNotItsEnd) {
  const TimeSet times = make_time_set(1, 2) + make_time_set(2.5);
  EXPECT_FALSE(contains_time(times, 0.5));
  EXPECT_TRUE(contains_time(times, 1));
  EXPECT_FALSE(contains_time(times, 2));
  EXPECT_EQ(find_part_start(times, 100), 2.5);
}

TEST(TimeSetTest, EmptyIntervalOverlapsNothing) {
  const TimeSet times = make_time_set();
  EXPECT_FALSE(contains_time(times, kNever));
  EXPECT_FALSE(overlaps_interval(times, 2, 1));
  EXPECT_EQ(find_part_start(times, kNever), kNever);
}

}  // namespace
}  // namespace bifrost::lab
