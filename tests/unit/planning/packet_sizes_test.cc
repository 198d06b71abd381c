#include "planning_fixture.h"

namespace bifrost {
namespace {

using PacketSizesTest = PlanningTest;

TEST_F(PacketSizesTest, MeanLengthOmitsThePacketsOfANarrowerRoute) {
  wire::EnforcementReport report;
  report.add_rule_support()->set_is_router_wide(true);
  leases_.set_report(kMember, report);
  add_traffic(kEdge, add_plain_group(200), 9000, 200, {.payload_size = 32});
  add_override(kEdge, LinkOverride::MODE_PINNED);
  set_count({kEdge, kUdp}, 9000, 200).set_offered_bps(9000 * 8 * 520);
  EXPECT_EQ(get_plan().limits.at({kEdge, kUdp}).limit.mean_length(), 500);
  add_lease({kEdge, {kUdp.destination, wire::VECTOR_DNS_RESPONSE}}, 45);
  EXPECT_EQ(get_plan().limits.at({kEdge, kUdp}).limit.mean_length(), 40);
}

}  // namespace
}  // namespace bifrost
