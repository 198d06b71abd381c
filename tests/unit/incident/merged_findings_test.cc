#include "incident/merged_findings.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

TEST(MergedFindings, ChartWithABackwardClockStepKeepsEachPointOnce) {
  IncidentView view;
  view.rate_history = {{WallTime(100s)}, {WallTime(10s)}};
  std::array<TargetView, 1> parts;
  parts[0].view.rate_history = {{WallTime(50s)}, {WallTime(200s)}};
  merge_target_views(parts, true, view);
  EXPECT_EQ(view.rate_history.size(), 4);
}

}  // namespace
}  // namespace bifrost
