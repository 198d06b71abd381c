// Replica 1 reaches the probes and the other members, but neither replica 0 nor the enforcer.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class PartitionedDriverTest : public IncidentTest {
 protected:
  void SetUp() override { start_alliance(); }

  Flow& start_partitioned_flood() {
    Flow& flood = add_flow(kFromC, 2000);
    open_incident();
    run_for(3s);
    partition_replicas();
    run_for(8s);
    return flood;
  }
};

TEST_F(PartitionedDriverTest, DoesNotUndoConfirmedLift) {
  start_partitioned_flood();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(1s);
  expect_limits_throughout({}, 60s);
}

TEST_F(PartitionedDriverTest, UnconfirmedChangeDoesNotUndoConfirmedLift) {
  start_partitioned_flood();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(1s);
  set_tolerated_pps(70, 1);
  expect_limits_throughout({}, 30s);
}

TEST_F(PartitionedDriverTest, DoesNotLimitEntryThatWasLiftedBeforeItsFlood) {
  start_partitioned_flood();
  override_link("d-edge", LinkOverride::MODE_LIFTED);
  run_for(1s);
  add_flow(kFromD, 2000);
  expect_limits_throughout({"c-edge"}, 40s);
}

TEST_F(PartitionedDriverTest, LaterOpeningDoesNotOverruleLift) {
  partition_replicas();
  add_flow(kFromC, 2000);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(3s);
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  expect_limits_throughout({}, 60s);
  add_flow(kFromD, 2000);
  kill_manager('a', 0);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
}

TEST_F(PartitionedDriverTest, KnownIssueLaterOpeningOverrulesLiftOfAFailedReplica) {
  partition_replicas();
  add_flow(kFromC, 2000);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(3s);
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  kill_manager('a', 0);
  run_for(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_limited_links(), Names{}), "c-edge");
}

TEST_F(PartitionedDriverTest, LiftWithVersionBeforeAKnownChangeHolds) {
  add_flow(kFromC, 2000);
  open_incident();
  const Version version = get_manager('a').get_registers().create_version();
  set_tolerated_pps(70);
  run_for(3s);
  partition_replicas();
  run_for(8s);
  LinkOverride lift;
  lift.set_asn(get_asn('c').value);
  lift.set_link("c-edge");
  lift.set_mode(LinkOverride::MODE_LIFTED);
  ASSERT_TRUE(wait_for_change([&](auto on_done) {
    get_service().set_link_override(id_, lift, "test", std::move(on_done), version);
  }));
  run_for(3s);
  expect_limits_throughout({}, 30s);
  kill_manager('a', 0);
  expect_limits_throughout({}, 30s);
}

TEST_F(PartitionedDriverTest, RenewsLeaseWithConfirmedRateAfterTheOtherReplicaHasFailed) {
  start_partitioned_flood();
  override_link("c-edge", LinkOverride::MODE_PINNED, 400);
  run_for(2s);
  kill_manager('a', 0);
  for (int second = 0; second < 150; ++second) {
    ASSERT_EQ(get_rule("c-edge").rate.pps, 400) << "after " << second << " s";
    run_for(1s);
  }
}

TEST_F(PartitionedDriverTest, LimitsNewEntryWhileItLacksNoSetting) {
  add_flow(kFromC, 2000);
  open_incident();
  set_tolerated_pps(70);
  run_for(3s);
  partition_replicas();
  run_for(8s);
  kill_manager('a', 0);
  add_flow(kFromD, 2000);
  run_for(15s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(PartitionedDriverTest, LimitsNewEntryWhileItLacksOnlyTheCloseOfAnotherVector) {
  Alert icmp_alert = make_alert();
  icmp_alert.filter.vector = wire::VECTOR_ICMP;
  open_incident(icmp_alert);
  const std::string icmp_id = id_;
  add_flow(kFromD, 2000);
  start_partitioned_flood();
  ASSERT_NE(std::exchange(id_, icmp_id), icmp_id);
  ASSERT_TRUE(close_incident());
  run_for(30s);
  kill_manager('a', 0);
  add_flow(kFromD2, 2000);
  run_for(15s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge", "d-edge2"}));
}

TEST_F(PartitionedDriverTest, MissedRateAllowsNewLimitButNoChange) {
  start_partitioned_flood();
  set_tolerated_pps(70);
  run_for(5s);
  const double confirmed_pps = get_rule("c-edge").rate.pps;
  kill_manager('a', 0);
  add_flow(kFromD, 2000);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  EXPECT_EQ(get_rule("c-edge").rate.pps, confirmed_pps);
}

TEST_F(PartitionedDriverTest, MissedOverridePreventsNewLimitUntilTheIncidentIsReopened) {
  start_partitioned_flood();
  override_link("d-edge", LinkOverride::MODE_LIFTED);
  run_for(5s);
  kill_manager('a', 0);
  add_flow(kFromD, 2000);
  expect_limits_throughout({"c-edge"}, 30s);
  ASSERT_TRUE(close_incident(1));
  run_for(1s);
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  run_for(15s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(PartitionedDriverTest, LiftOfClosedIncidentWithdrawsNoLaterLimit) {
  add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(1s);
  partition_replicas();
  run_for(6s);
  ASSERT_TRUE(close_incident());
  open_incident();
  run_for(3s);
  expect_limits_throughout({"c-edge"}, 60s);
}

TEST_F(PartitionedDriverTest, ClosedIncidentListsNoLaterFlood) {
  start_partitioned_flood().pps = 0;
  ASSERT_TRUE(close_incident());
  const std::string closed_id = id_;
  add_flow(kFromD, 2000);
  open_incident();
  run_for(20s);
  connect_replicas(true);
  run_for(10s);
  for (const int index : {0, 1}) {
    const IncidentView view = get_service(index).get_incident(closed_id).value();
    EXPECT_EQ(get_links(view.findings.ingress()), Names{"c-edge"});
    for (const auto* leases : {&view.findings.limits(), &view.findings.limit_history()}) {
      for (const auto& lease : *leases) EXPECT_EQ(lease.status().limit().link(), "c-edge");
    }
  }
}

}  // namespace
}  // namespace bifrost
