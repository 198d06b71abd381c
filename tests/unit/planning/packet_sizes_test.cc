#include "planning_fixture.h"

namespace bifrost {
namespace {

class PacketSizesTest : public PlanningTest {
 protected:
  PacketSizesTest() {
    wire::EnforcementReport report;
    report.add_rule_support()->set_is_router_wide(true);
    leases_.set_report(kMember, report);
  }

  // Pins `rule` on kEdge at 500 pps, with the mean length of a flood of 60-byte packets.
  TrackedLease& add_pinned_lease(const TrafficFilter& rule) {
    add_override(kEdge, LinkOverride::MODE_PINNED).set_rate_pps(500);
    TrackedLease& lease = add_lease({kEdge, rule}, 500);
    lease.requested.set_mean_length(40);
    return lease;
  }

  void set_sized_count(const LimitKey& key, double pps, int packet_size) {
    set_count(key, pps, 200).set_offered_bps(pps * 8 * packet_size);
  }

  uint32_t get_mean_length(const TrafficFilter& rule) {
    return get_plan().limits.at({kEdge, rule}).limit.mean_length();
  }
};

TEST_F(PacketSizesTest, MeanLengthOmitsThePacketsOfANarrowerRoute) {
  add_traffic(kEdge, add_plain_group(200), 9000, 200, {.payload_size = 32});
  add_override(kEdge, LinkOverride::MODE_PINNED);
  set_count({kEdge, kUdp}, 9000, 200).set_offered_bps(9000 * 8 * 520);
  EXPECT_EQ(get_plan().limits.at({kEdge, kUdp}).limit.mean_length(), 500);
  add_lease({kEdge, {kUdp.destination, wire::VECTOR_DNS_RESPONSE}}, 45);
  EXPECT_EQ(get_plan().limits.at({kEdge, kUdp}).limit.mean_length(), 40);
}

TEST_F(PacketSizesTest, MeanLengthIncludesOtherLinksAfterTheFlood) {
  add_plain_group(200);
  add_pinned_lease(kUdp);
  set_sized_count({kOtherEdge, kUdp}, 100, 920);
  set_sized_count({kEdge, kUdp}, 3000, 60);
  EXPECT_EQ(get_mean_length(kUdp), 40);
  set_sized_count({kEdge, kUdp}, 100, 60);
  EXPECT_EQ(get_mean_length(kUdp), 470);
  set_sized_count({kEdge, kUdp}, 0, 0);
  EXPECT_EQ(get_mean_length(kUdp), 900);
}

TEST_F(PacketSizesTest, MeanLengthIsKeptWhileNoLinkHasTraffic) {
  add_plain_group(200);
  add_pinned_lease(kUdp);
  set_sized_count({kEdge, kUdp}, 0, 0);
  EXPECT_EQ(get_mean_length(kUdp), 40);
}

TEST_F(PacketSizesTest, MeanLengthExpiresWithoutCountsOrSamples) {
  add_plain_group(200);
  TrackedLease& lease = add_pinned_lease(kUdp);
  lease.count_time = now_ - 5s;
  EXPECT_EQ(get_mean_length(kUdp), 40);
  lease.count_time = now_ - 20s;
  EXPECT_EQ(get_mean_length(kUdp), 1480);
}

TEST_F(PacketSizesTest, MeanLengthFollowsTheSamplesWithoutACount) {
  add_traffic(kEdge, add_plain_group(200), 9000, 200, {.payload_size = 892});
  add_pinned_lease(kUdp);
  set_count({kEdge, kUdp}, 0, 0).Clear();
  EXPECT_EQ(get_mean_length(kUdp), 900);
}

TEST_F(PacketSizesTest, SignatureWithoutClientsKeepsItsMeanLengthWithoutACount) {
  const TrafficFilter signature = get_filter(add_signature_group(123, 200));
  add_pinned_lease(signature);
  EXPECT_EQ(get_mean_length(signature), 40);
  stream_.groups[0].normal_pps = 20;
  EXPECT_EQ(get_mean_length(signature), 1480);
}

}  // namespace
}  // namespace bifrost
