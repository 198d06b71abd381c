#include "incident/flood_profiler.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

TEST(FloodProfilerTest, TrafficAtAnotherProbeMakesBaselinePartial) {
  Measurement measurement{.is_available = true, .is_complete = true};
  measurement.active_points = {{LinkId{"exit"}, wire::DIRECTION_OUT}};
  measurement.history_pps = {400, 400, 3, 3, 3, 3};
  FloodProfiler profiler;
  profiler.record_history(measurement, {});
  const FloodProfile stored = profiler.get_profile();
  ASSERT_FALSE(stored.has_partial_baseline);

  measurement.active_points.emplace_back(LinkId{"victim"}, wire::DIRECTION_OUT);
  profiler.record_history(measurement, {});
  profiler.adopt_profile(stored);
  EXPECT_TRUE(profiler.get_profile().has_partial_baseline);
}

}  // namespace
}  // namespace bifrost
