// An outbound link that stands in for an unprobed entry is limited for its own flood only.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

TEST_F(IncidentTest, TransitDoesNotRestoreLimitOfReleasedOutboundEntry) {
  unprobed_ends_ = {"b-edge@b"};
  policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  add_flow(kFromB, 100);
  start_alliance();
  add_flow(kFromD, 3000);
  Flow& own_flood = add_flow(kFromB, 2000);
  open_incident();
  run_for(2s);
  ASSERT_EQ(get_limited_links(), (Names{"a-b", "d-edge"}));
  own_flood.pps = 0;
  run_for(75s);
  Flow& transit = add_flow(kFromC, 2000);
  expect_limits_throughout({"d-edge"}, 15s);
  transit.pps = 0;
  own_flood.pps = 2000;
  run_for(8s);
  expect_limits_throughout({"a-b", "d-edge"}, 70s);
}

class StalledMirrorTest : public IncidentTest {
 protected:
  void SetUp() override {
    unprobed_ends_ = {"b-edge2@b"};
    policies_['b'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
    start_alliance();
  }
};

TEST_F(StalledMirrorTest, TransitIsNotNamedDuringTheStall) {
  add_flow(kFromB, 2000);
  run_for(2s);
  traffic_.hold_mirror("b-edge@b", true);
  open_incident();
  run_for(2s);
  traffic_.hold_mirror("b-edge@b", false);
  run_for(8s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_F(StalledMirrorTest, TransitIsNotNamedFromTheHistoryOfALongStall) {
  add_flow(kFromB, 2000);
  run_for(2s);
  traffic_.hold_mirror("b-edge@b", true);
  run_for(12s);
  traffic_.hold_mirror("b-edge@b", false);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_F(StalledMirrorTest, FloodThatMovesToAnUnprobedLinkIsNamedWithinTheDeadline) {
  Flow& flood = add_flow(kFromB, 2000);
  open_incident();
  run_for(12s);
  flood.pps = 0;
  add_flow({"b-edge2", "a-b", "a-victim"}, 2000);
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"a-b", "b-edge"}));
}

TEST_F(IncidentTest, StalledMirrorBehindAnUnprobedMemberLinkNamesNoOutboundLink) {
  unprobed_ends_ = {"a-edge@a", "a-b@a", "a-b@b"};
  start_alliance();
  add_flow(kFromB, 2000);
  run_for(2s);
  traffic_.hold_mirror("b-edge@b", true);
  open_incident();
  run_for(2s);
  traffic_.hold_mirror("b-edge@b", false);
  run_for(8s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

// The parameters are the unprobed end of b-c and the end whose mirror delivers nothing.
class SilentMemberLinkTest
    : public IncidentTest,
      public testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(SilentMemberLinkTest, TransitIsNotLimited) {
  unprobed_ends_ = {"b-edge@b", GetParam().first};
  start_alliance();
  traffic_.set_mirror(GetParam().second, nullptr);
  add_flow(kFromC, 5000);
  open_incident();
  run_for(2s);
  expect_limits_throughout({"c-edge"}, 10s);
  add_flow(kFromB, 2000);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), (Names{"a-b", "c-edge"}));
}

INSTANTIATE_TEST_SUITE_P(Ends, SilentMemberLinkTest,
                         testing::Values(std::pair("b-c@c", "b-c@b"), std::pair("b-c@b", "b-c@c")));

TEST_F(IncidentTest, MemberLinkIsNotNamedFromTheHistoryOfItsPeersStalledMirrors) {
  start_alliance();
  for (const char* end : {"b-edge@b", "a-b@b"}) traffic_.hold_mirror(end, true);
  run_for(1s);
  add_flow(kFromB, 2000);
  run_for(12s);
  for (const char* end : {"b-edge@b", "a-b@b"}) traffic_.hold_mirror(end, false);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_F(IncidentTest, PacketsThatAPeerSentOverAnUnprobedEndAreTransit) {
  unprobed_ends_ = {"a-edge@a", "a-b@a"};
  start_alliance();
  traffic_.set_mirror("b-c@c", nullptr);
  traffic_.set_mirror("c-edge@c", nullptr);
  add_flow(kFromC, 2000);
  open_incident();
  expect_limits_throughout({}, 10s);
}

TEST_F(IncidentTest, TransitOverUnobservedMemberLinkNamesNoOutboundLink) {
  unprobed_ends_ = {"a-victim@a", "a-b@a", "b-edge@b", "b-c@b", "b-c@c"};
  add_flow(kFromB, 200);
  start_alliance();
  open_incident();
  const SampleSet legitimate_samples = capture_delivered(500ms);
  add_flow(kFromC, 3000);
  run_for(2s);
  ASSERT_TRUE(get_service().add_samples(id_, legitimate_samples));
  expect_limits_throughout({}, 10s);
}

TEST_F(IncidentTest, FarEndsCountTransitOfUnprobedEntryBehindLimitedReentry) {
  unprobed_ends_ = {"c-edge@c", "b-c@c"};
  add_flow(kFromCViaD, 50);
  start_alliance();
  add_flow(kFromD, 3000);
  open_incident();
  run_for(1s);
  add_flow(kFromCViaD, 3000);
  run_for(20s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge2", "d-edge"}));
}

TEST_F(IncidentTest, LinkSamplesProveRateOfUnprobedEntryWithoutBalance) {
  unprobed_ends_ = {"c-edge@c", "b-c@b", "b-c@c"};
  add_flow(kFromCViaD, 50);
  start_alliance();
  add_flow(kFromD, 3000);
  open_incident();
  run_for(1s);
  add_flow(kFromCViaD, 3000);
  run_for(15s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge2", "d-edge"}));
}

TEST_F(IncidentTest, OldUploadDoesNotKeepOutboundLimitForTransit) {
  traffic_.are_answers_visible = true;
  unprobed_ends_ = {"b-edge@b"};
  add_clients(kFromC, 300);
  start_alliance();
  Flow& flood = add_flow(kFromB, 3000);
  const SampleSet samples = capture_delivered(1s);
  open_incident();
  ASSERT_TRUE(get_service().add_samples(id_, samples));
  run_for(5s);
  ASSERT_EQ(get_limited_links(), Names{"a-b"});
  flood.pps = 0;
  run_for(75s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(IncidentTest, OutboundLimitLeavesRoomForClientsInTransit) {
  traffic_.are_answers_visible = true;
  unprobed_ends_ = {"b-edge@b"};
  const Flow& clients = add_clients(kFromC, 500);
  start_alliance();
  add_flow(kFromC, 3000);
  add_flow(kFromB, 950);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_limited_links(), (Names{"a-b", "c-edge"}));
  // Each of the two rules may cost a retransmission. One SYN of each connection is delivered.
  run_for(3s);
  EXPECT_GT(measure_delivered_pps(clients, 20s), 0.97 * clients.pps);
}

// Half of the clients come from unverified networks. Their third SYN, at 3 s, is the first to pass.
TEST_F(IncidentTest, KnownIssueNewClientsBehindTwoRulesTimeOut) {
  traffic_.are_answers_visible = true;
  unprobed_ends_ = {"b-edge@b"};
  const Flow& clients = add_clients(kFromC, 500);
  start_alliance();
  add_flow(kFromC, 3000);
  add_flow(kFromB, 950);
  open_incident();
  run_for(10s);
  ASSERT_EQ(get_limited_links(), (Names{"a-b", "c-edge"}));
  const double success_fraction = measure_success_fraction(clients, 10s);
  ASSERT_GT(success_fraction, 0.45);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(success_fraction, 0.95), "success_fraction");
}

TEST_F(IncidentTest, OtherRepeatedPacketInTransitDoesNotHideUnprobedEntryOfCopies) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  for (const Path& path : {kFromB, kFromC, kFromD}) {
    Flow& flow = add_flow(path, 1000);
    flow.has_identical_packets = true;
    flow.packet_seed = path == kFromC ? 1 : 2;
  }
  open_incident();
  run_for(8s);
  EXPECT_EQ(get_limited_links(), (Names{"a-b", "c-edge", "d-edge"}));
}

TEST_F(IncidentTest, ManyCopiesInTransitDoNotHideAnUnprobedEntryOfAnotherPacket) {
  unprobed_ends_ = {"b-edge@b"};
  policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  for (const Path& path : {kFromB, kFromC, kFromD, kFromD2}) {
    Flow& flow = add_flow(path, path == kFromB ? 300 : 2000);
    flow.has_identical_packets = true;
    flow.packet_seed = path == kFromC || path == kFromD2 ? 1 : 2;
  }
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"a-b", "c-edge", "d-edge", "d-edge2"}));
}

TEST_F(IncidentTest, FloodStaysLimitedIfItMovesBehindItsLimitedLink) {
  has_third_edge_at_d_ = true;
  unprobed_ends_ = {"d-edge3@d"};
  start_alliance();
  Flow& flood = add_flow(kFromD, 1000);
  open_incident();
  run_for(5s);
  ASSERT_EQ(get_limited_links(), Names{"d-edge"});
  flood.path = {"d-edge3", "d-edge2", "d-edge", "a-d", "a-victim"};
  EXPECT_LT(measure_delivered_pps(flood, 130s), 30);
}

// The packets leave d on d-edge2 and return on d-edge, which is taken for their first entry.
TEST_F(IncidentTest, KnownIssueUnprobedEntryBehindReentryIsNotLimited) {
  has_third_edge_at_d_ = true;
  unprobed_ends_ = {"d-edge3@d"};
  start_alliance();
  Flow& flood = add_flow(kFromD, 1000);
  open_incident();
  run_for(5s);
  flood.path = {"d-edge3", "d-edge2", "d-edge", "a-d", "a-victim"};
  run_for(130s);
  ASSERT_TRUE(get_limited_links().contains("d-edge"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_limited_links().contains("d-edge2")), "d-edge2");
}

// The destination's ceiling stands in for that of the restarted probe.
class OutboundEntryWithoutCeilingTest : public IncidentTest {
 protected:
  void restart_outbound_probe_during_incident() {
    unprobed_ends_ = {"b-edge@b"};
    add_flow(kFromD, 500);
    start_alliance();
    add_flow(kFromD2, 5000);
    open_incident();
    kill_probe("a-b@b");
    start_probe("a-b@b");
    run_for(15s);
  }
};

TEST_F(OutboundEntryWithoutCeilingTest, IsLimitedBesideFloodInTransit) {
  restart_outbound_probe_during_incident();
  add_flow(kFromC, 3000);
  add_flow(kFromB, 5000);
  run_for(10s);
  expect_limits_throughout({"a-b", "c-edge", "d-edge2"}, 80s);
}

TEST_F(OutboundEntryWithoutCeilingTest, StaysLimitedAfterManagersRestart) {
  restart_outbound_probe_during_incident();
  Flow& flood = add_flow(kFromB, 5000);
  run_for(10s);
  kill_managers('a');
  start_managers('a');
  expect_limits_throughout({"a-b", "d-edge2"}, 80s);
  flood.pps = 0;
  run_for(70s);
  EXPECT_EQ(get_limited_links(), Names{"d-edge2"});
}

}  // namespace
}  // namespace bifrost
