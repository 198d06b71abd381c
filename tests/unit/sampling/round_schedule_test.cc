#include "incident/sampling/round_schedule.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

TEST(RoundScheduleTest, FirstSteadyRoundAfterANameComesEarly) {
  constexpr TimePoint kStart(1h);
  RoundSchedule schedule;
  schedule.record_round(kStart);
  EXPECT_EQ(schedule.get_due_time(false, 60), kStart + 6s);
  schedule.record_new_name(kStart);
  EXPECT_EQ(schedule.get_due_time(false, 60), kStart + 2s);
  EXPECT_EQ(schedule.get_due_time(false, 1000), kStart + 10s);
  schedule.record_round(kStart + 1s);
  EXPECT_EQ(schedule.get_due_time(false, 60), kStart + 2s);
  schedule.record_round(kStart + 2s);
  EXPECT_EQ(schedule.get_due_time(false, 60), kStart + 8s);
}

}  // namespace
}  // namespace bifrost
