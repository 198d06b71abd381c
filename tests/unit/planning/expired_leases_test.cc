#include "incident/planning/expired_leases.h"

#include "planning_fixture.h"

namespace bifrost {
namespace {

class ExpiredLeaseTest : public PlanningTest {
 protected:
  bool is_named() {
    const LimitPlan plan = get_plan();
    EXPECT_TRUE(plan.limits.empty());
    return plan.entries.contains(kEdge) && plan.entries.at(kEdge).verdict == wire::VERDICT_FLOOD;
  }

  wire::LeaseStatus& status_ = leases_.get_expired_leases()[kEdge];
};

TEST_F(ExpiredLeaseTest, NamesItsLinkOnlyWhileTheCountShowsAFlood) {
  status_.set_match_count(64);
  set_count({kEdge, kUdp}, 90, 100);
  EXPECT_FALSE(is_named());
  set_count({kEdge, kUdp}, 900, 100);
  ASSERT_TRUE(is_named());
  EXPECT_EQ(get_plan().entries.at(kEdge).confirmation.match_count, 64);
}

TEST_F(ExpiredLeaseTest, FallbackAndOperatorsOrderNameNothing) {
  set_count({kEdge, kUdp}, 900, 100);
  status_.mutable_limit()->set_lacks_flood(true);
  EXPECT_FALSE(is_named());
  status_.mutable_limit()->set_lacks_flood(false);
  status_.mutable_limit()->set_placement(wire::PLACEMENT_FALLBACK);
  EXPECT_FALSE(is_named());
}

}  // namespace
}  // namespace bifrost
