// Findings survive restarts and takeovers, and every replica shows the same closed incident.

#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class StoredFindingsTest : public IncidentTest {
 protected:
  static constexpr double kFloodPps = 1000;

  void SetUp() override {
    start_alliance();
    traffic_.counts_drops = true;
    flood_ = &add_flow(kFromC, kFloodPps);
    open_incident();
  }

  // Afterwards the limit has ended, and no digest has the flood.
  void end_flood_after(Duration duration) {
    run_for(duration);
    flood_->pps = 0;
    run_for(90s);
    ASSERT_EQ(get_limited_links(), Names{});
  }

  void restart_victim_managers() {
    kill_managers('a');
    start_managers('a');
    run_for(5s);
  }

  uint64_t get_drop_count(int index = 0) {
    const auto limits = get_view(index).findings.limits();
    EXPECT_EQ(limits.size(), 1);
    return limits.empty() ? 0 : limits[0].status().dropped_packet_count();
  }

  void expect_flood_at_each_replica() {
    for (const int index : {0, 1}) {
      const IncidentView view = get_view(index);
      ASSERT_EQ(get_named_links(index), Names{"c-edge"});
      EXPECT_NEAR(view.findings.ingress(0).share(), 1, 0.01);
      EXPECT_THAT(get_links(view.findings.path()), testing::Contains("b-c"));
      EXPECT_TRUE(std::ranges::is_sorted(view.rate_history, {}, &RatePoint::time));
      EXPECT_TRUE(std::ranges::any_of(view.rate_history, [](const RatePoint& point) {
        return point.offered.pps > 0.9 * kFloodPps;
      }));
    }
  }

  Flow* flood_ = nullptr;
};

TEST_F(StoredFindingsTest, OpenIncidentKeepsEndedFloodOverRestartOfAllReplicas) {
  end_flood_after(3s);
  restart_victim_managers();
  expect_flood_at_each_replica();
  EXPECT_THAT(get_view().findings.limits(), testing::IsEmpty());
}

TEST_F(StoredFindingsTest, VictimGetsTheLastDropsOfAnExpiredRule) {
  run_for(6s);
  kill_managers('c');
  run_for(62s);
  const auto expired_rule_drop_count = static_cast<double>(flood_->dropped_count);
  start_managers('c');
  run_for(15s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  const auto missing_count = static_cast<double>(flood_->dropped_count - get_drop_count());
  ASSERT_GT(expired_rule_drop_count, 40 * kFloodPps);
  EXPECT_LT(missing_count, 7 * kFloodPps);
}

TEST_F(StoredFindingsTest, FirstNameOutlastsACrashWithinASecond) {
  run_for(400ms);
  ASSERT_EQ(get_named_links(), Names{"c-edge"});
  kill_managers('a');
  end_flood_after(3s);
  start_managers('a');
  run_for(5s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(StoredFindingsTest, StandbyStoresFindingsOfDriverWithFullDisk) {
  disks_[{get_asn('a'), Role::kManager, "0"}].is_full = true;
  end_flood_after(3s);
  restart_victim_managers();
  expect_flood_at_each_replica();
}

TEST_F(StoredFindingsTest, DriverThatStepsDownKeepsNamedEntries) {
  end_flood_after(3s);
  kill_manager('a', 1);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope&) {
    return sender != NodeId{get_asn('a'), Role::kManager, "0"};
  });
  start_manager('a', 1);
  run_for(40s);
  network_.set_interceptor(nullptr);
  run_for(5s);
  ASSERT_EQ(get_view().driver_name, "1");
  expect_flood_at_each_replica();
}

TEST_F(StoredFindingsTest, CloseAfterWithdrawalAndRestartListsEndedLimit) {
  end_flood_after(20s);
  restart_victim_managers();
  ASSERT_TRUE(close_incident(1));
  for (const int index : {0, 1}) {
    ASSERT_NEAR(get_drop_count(index), 20 * kFloodPps, kFloodPps);
    EXPECT_EQ(get_view(index).findings.limits(0).status().state(), wire::LEASE_STATE_WITHDRAWN);
  }
}

TEST_F(StoredFindingsTest, CloseFetchesTheLastDropsOfARuleThatNeverReturned) {
  run_for(6s);
  kill_managers('c');
  run_for(30s);
  flood_->pps = 0;
  run_for(120s);
  start_managers('c');
  run_for(20s);
  ASSERT_EQ(get_limited_links(), Names{});
  ASSERT_TRUE(close_incident());
  run_for(5s);
  EXPECT_NEAR(get_drop_count(), flood_->dropped_count, kFloodPps / 10);
}

TEST_F(StoredFindingsTest, DropCountCoversEveryInstallationOnce) {
  run_for(30s);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(5s);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(25s);
  restart_victim_managers();
  const std::string lease_id = revoke_lease('c');
  run_for(5s);
  approve_lease('c', lease_id);
  end_flood_after(30s);
  ASSERT_TRUE(close_incident());
  EXPECT_THAT(get_drop_count(),
              testing::AllOf(testing::Ge(75 * kFloodPps), testing::Le(90 * kFloodPps)));
}

TEST_F(StoredFindingsTest, CloseDuringFloodIncludesLastDrops) {
  run_for(23s);
  ASSERT_TRUE(close_incident());
  run_for(10s);
  restart_victim_managers();
  for (const int index : {0, 1})
    EXPECT_NEAR(get_drop_count(index), flood_->dropped_count, kFloodPps / 10);
}

TEST_F(StoredFindingsTest, ReplicaThatMissedCloseShowsItsFindings) {
  run_for(10s);
  kill_manager('a', 1);
  ASSERT_TRUE(close_incident());
  start_manager('a', 1);
  run_for(5s);
  expect_flood_at_each_replica();
  EXPECT_EQ(get_view(0).findings.SerializeAsString(), get_view(1).findings.SerializeAsString());
}

TEST_F(StoredFindingsTest, DriverCompletesCloseOfReplicaWithoutReport) {
  run_for(20s);
  const uint64_t drop_count = get_drop_count();
  kill_manager('a', 1);
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    return !message.has_incident_sync();
  });
  start_manager('a', 1);
  ASSERT_TRUE(close_incident(1));
  run_for(1s);
  restart_victim_managers();
  expect_flood_at_each_replica();
  EXPECT_GE(get_drop_count(1), drop_count);
  EXPECT_NEAR(get_drop_count(1), flood_->dropped_count, kFloodPps / 10);
  EXPECT_GE(get_view(1).rate_history.size(), 18);
}

TEST_F(StoredFindingsTest, ClosedIncidentKeepsUnreachedMembers) {
  kill_managers('d');
  run_for(40s);
  ASSERT_TRUE(close_incident());
  restart_victim_managers();
  const std::vector<UnreachedMember> unreached = get_view(1).unreached;
  ASSERT_EQ(unreached.size(), 1);
  EXPECT_EQ(unreached[0].asn, get_asn('d'));
  EXPECT_TRUE(unreached[0].failure);
}

class IsolatedStandbyTest : public StoredFindingsTest {
 protected:
  void SetUp() override {
    start_alliance();
    open_incident();
    run_for(3s);
    connect_replicas(false);
    network_.set_interceptor([](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
      const NodeId standby{get_asn('a'), Role::kManager, "1"};
      return sender != standby && receiver != standby;
    });
    run_for(5s);
    flood_ = &add_flow(kFromC, kFloodPps);
    run_for(20s);
  }

  void end_isolation() {
    network_.set_interceptor(nullptr);
    connect_replicas(true);
    run_for(10s);
  }

  // Every point of the flood's last 15 s before `end_time` has its rate.
  void expect_flood_points(WallTime end_time) {
    for (const int index : {0, 1}) {
      std::vector<RatePoint> points = get_view(index).rate_history;
      std::erase_if(points, [&](const RatePoint& point) {
        return point.time < end_time - 15s || point.time > end_time;
      });
      EXPECT_GE(points.size(), 14);
      for (const RatePoint& point : points) EXPECT_GT(point.offered.pps, kFloodPps / 2);
    }
  }
};

TEST_F(IsolatedStandbyTest, KeepsFindingsOfCloseThatItMissed) {
  const IncidentView closed = close_incident().value().incident;
  run_for(15s);
  end_isolation();
  expect_flood_points(*closed.closed_at);
  for (const int index : {0, 1}) {
    const IncidentView view = get_view(index);
    EXPECT_THAT(view.unreached, testing::IsEmpty());
    EXPECT_LE(view.rate_history.back().time, *closed.closed_at);
    EXPECT_GT(view.findings.ingress(0).offered_pps(), kFloodPps / 2);
  }
}

TEST_F(IsolatedStandbyTest, ShowsChartOfDriverAfterIsolation) {
  const WallTime end_time = loop_.wall_now();
  end_isolation();
  run_for(35s);
  expect_flood_points(end_time);
}

TEST_F(IsolatedStandbyTest, CloseAtStandbyGetsFindingsOfDriver) {
  const WallTime end_time = loop_.wall_now();
  ASSERT_TRUE(close_incident(1));
  run_for(15s);
  end_isolation();
  expect_flood_points(end_time);
  for (const int index : {0, 1}) EXPECT_THAT(get_view(index).unreached, testing::IsEmpty());
}

TEST_F(StoredFindingsTest, ChartOfIncidentThatClosedItselfShowsFlood) {
  end_flood_after(10s);
  run_for(5min);
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(16min);
  ASSERT_FALSE(get_view().is_open());
  expect_flood_at_each_replica();
  EXPECT_LE(get_view().rate_history.size(), 120);
}

}  // namespace
}  // namespace bifrost
