#include "incident/findings/merged_findings.h"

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

TEST(MergedFindings, ShareKeepsTrafficWithoutANamedEntry) {
  std::array<TargetView, 1> parts;
  wire::IncidentFindings::Entry& entry = *parts[0].view.findings.add_ingress();
  entry.set_unlimited_pps(500);
  entry.set_share(0.25);
  IncidentView continued;
  add_earlier_findings(parts[0].view, continued);
  EXPECT_EQ(continued.findings.ingress(0).share(), 0.25);
  IncidentView merged;
  merge_target_views(parts, false, merged);
  EXPECT_EQ(merged.findings.ingress(0).share(), 0.25);
}

}  // namespace
}  // namespace bifrost
