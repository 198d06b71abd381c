#include "planning_fixture.h"

namespace bifrost {
namespace {

class GateSnapshotTest : public PlanningTest {
 protected:
  GateSnapshotTest() { settings_.verdict_policy = wire::VERDICT_POLICY_GATED; }
};

// A paused member answers during a round, which then has its boundary and the entries behind it.
TEST_F(GateSnapshotTest, BoundaryAndItsEntriesInOneRoundCountOnce) {
  const size_t plain = add_plain_group(2020);
  add_traffic(kEdge, plain, 400, 20);
  add_traffic(kOtherEdge, plain, 1000, 2020);
  add_traffic(kThirdEdge, plain, 1400, 2020);
  stream_.found.entries[2].key.kind = EntryKind::kBoundary;
  stream_.found.totals[plain].delivered_pps = figures_.victim_pps = delivered_.pps = 1400;
  EXPECT_EQ(get_plan().entries.at(kEdge).reason, wire::VERDICT_REASON_WITHIN_BUDGET);
  set_count({kEdge, kUdp}, 1500, 20);
  EXPECT_TRUE(get_plan().limits.contains({kEdge, kUdp}));
}

}  // namespace
}  // namespace bifrost
