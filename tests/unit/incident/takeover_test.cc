// A takeover loses the driver's evidence, so it must happen only when it helps.
#include <gtest/gtest-spi.h>

#include "incident/findings/limit_state.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

TEST_F(IncidentTest, RestartedStandbyDoesNotDisplaceDriver) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(10500ms);
  kill_manager('a', 1);
  start_manager('a', 1);
  for (int step = 0; step < 500; ++step) {
    run_for(10ms);
    ASSERT_NE(get_view(1).driver_name, "1");
  }
}

TEST_F(IncidentTest, MergeKeepsFindingsOfDuplicate) {
  start_alliance();
  add_flow(kFromC, 2000);
  partition_replicas();
  // The clock offset makes the working incident rank after the other replica's.
  get_manager_loop('a', 1).set_wall_clock_offset(-60s);
  open_incident();
  run_for(30s);
  const uint64_t round_count = get_view().findings.round_count();
  get_service(1).submit_alert(make_alert(), nullptr);
  connect_replicas(true);
  run_for(2s);
  ASSERT_NE(get_view().id, id_);
  EXPECT_GE(get_view(0).findings.round_count(), round_count);
  EXPECT_GE(get_view(1).findings.round_count(), round_count);
  expect_limits_throughout({"c-edge"}, 70s);
  ASSERT_TRUE(close_incident(1));
  run_for(1s);
  EXPECT_THAT(get_limited_links(), testing::IsEmpty());
}

TEST_F(IncidentTest, DiscoveryOfALeaseDoesNotRestartItsHoldTime) {
  add_flow(kFromC, 100);
  start_alliance();
  Flow& flood = add_flow(kFromC, 1000);
  flood.spec.headers.tcp_window = 512;
  open_incident();
  run_for(10s);
  flood.pps = 0;
  run_for(10s);
  kill_managers('a');
  run_for(20s);
  start_managers('a');
  expect_limits_throughout({"c-edge"}, 25s);
  run_for(20s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(IncidentTest, TakeoverKeepsCapacityOfSaturatedVictim) {
  traffic_.are_answers_visible = true;
  traffic_.victim_answer_pps = 200;
  data_plane_traits_['c'] = {};
  add_clients(kFromC, 40);
  start_alliance();
  add_flow(kFromC, 1500);
  open_incident();
  run_for(8s);
  const double initial_pps = get_rule("c-edge").rate.pps;
  kill_manager('a', 0);
  for (int step = 0; step < 60; ++step) {
    run_for(250ms);
    ASSERT_LT(get_rule("c-edge").rate.pps, 2 * initial_pps) << step;
  }
}

TEST_F(IncidentTest, FrozenVictimProbeDoesNotDelayUploads) {
  start_alliance();
  add_flow(kFromC, 2000);
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    return !message.has_sample_request();
  });
  run_for(2s);
  get_service().add_flow_samples(capture_delivered(1s));
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, AcceptedRetryResumesRefusedIncident) {
  start_alliance();
  add_flow(kFromC, 2000);
  connect_replicas(false);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope&) {
    return sender != NodeId{get_asn('a'), Role::kManager, "0"};
  });
  const auto end_isolation = [&](const Result<IncidentChange>& result) {
    EXPECT_FALSE(result);
    network_.set_interceptor([](auto&&...) { return true; });
    connect_replicas(true);
  };
  get_service().submit_alert(make_alert(), end_isolation);
  run_for(2500ms);
  ASSERT_TRUE(submit_alert(make_alert()));
  kill_manager('a', 1);  // A longer contact would end the suspension too.
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, RetryOfRefusedAlertIsAcceptedOnceTheProbesAnswer) {
  start_alliance();
  add_flow(kFromC, 2000);
  kill_manager('a', 1);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope&) {
    return sender != NodeId{get_asn('a'), Role::kManager, "0"};
  });
  get_service().submit_alert(make_alert(),
                             [](const Result<IncidentChange>& result) { EXPECT_FALSE(result); });
  run_for(8s);
  network_.set_interceptor([](auto&&...) { return true; });
  run_for(3s);
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(5s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, ResumedStandbyWaitsForReports) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(10s);
  const NodeId driver{get_asn('a'), Role::kManager, "0"};
  const NodeId standby{get_asn('a'), Role::kManager, "1"};
  get_manager_loop('a', 1).pause_for(7s);
  network_.set_responsive(driver, standby, false);
  run_for(7100ms);
  EXPECT_EQ(get_view(1).driver_name, "0");
  run_for(1s);
  EXPECT_EQ(get_view(1).driver_name, "1");
}

TEST_F(IncidentTest, DriverThatWasFrozenDuringRoundLimitsAtOnce) {
  start_alliance();
  kill_manager('a', 1);
  add_flow(kFromC, 2000);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope&) {
    return sender.asn != get_asn('d');
  });
  open_incident();
  run_for(500ms);
  const CounterWatcher stale_drivers("incident_stale_drivers_total");
  get_manager_loop('a', 0).pause_for(90s);
  run_for(90s);
  ASSERT_THAT(get_limited_links(), testing::IsEmpty());
  run_for(2s);
  EXPECT_EQ(stale_drivers.get_increase(), 1);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, StandbyReplacesDriverThatFreezesBeforeItsFirstRound) {
  start_alliance();
  add_flow(kFromC, 2000);
  run_for(3s);
  const NodeId driver{get_asn('a'), Role::kManager, "0"};
  network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    return sender != driver ||
           (!message.has_delegation() && get_service(1).list_incidents().empty());
  });
  const CounterWatcher takeovers("incident_takeovers_total");
  get_service().submit_alert(make_alert(), nullptr);
  run_for(250ms);
  EXPECT_EQ(takeovers.get_increase(), 1);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, OverloadedDriverKeepsItsRole) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(5s);
  network_.set_overload_allowance({get_asn('a'), Role::kManager, "0"},
                                  {get_asn('a'), Role::kManager, "1"}, 4s);
  const CounterWatcher takeovers("incident_takeovers_total");
  const CounterWatcher stale_drivers("incident_stale_drivers_total");
  get_manager_loop('a', 0).pause_for(6s);
  run_for(10s);
  EXPECT_EQ(takeovers.get_increase(), 0);
  EXPECT_EQ(stale_drivers.get_increase(), 0);
}

TEST_F(IncidentTest, OverloadDelaysTakeoverFromImpairedDriver) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(5s);
  network_.set_overload_allowance({get_asn('a'), Role::kManager, "0"},
                                  {get_asn('a'), Role::kManager, "1"}, 4s);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.name == "0" && message.incident_sync().has_report()) {
      message.mutable_incident_sync()->mutable_report()->set_is_impaired(true);
    }
    return true;
  });
  run_for(3500ms);
  EXPECT_EQ(get_view(1).driver_name, "0");
  run_for(2s);
  EXPECT_EQ(get_view(1).driver_name, "1");
}

// The parameter is the index of the replica that gets the alert first. Either record may rank
// first.
class RepeatedAlertTest : public IncidentTest, public testing::WithParamInterface<int> {};

TEST_P(RepeatedAlertTest, SlowReplicationCausesNoSecondFirstRound) {
  start_alliance();
  add_flow(kFromC, 2000);
  run_for(3s);
  const TimePoint replication_time = loop_.now() + 200ms;
  std::set<NodeId> origins;
  network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (message.delegation().upstream_asns_size() == 1) origins.insert(sender);
    return sender.asn != get_asn('d') &&
           ((!message.has_replica_sync() && !message.has_register_sync()) ||
            loop_.now() > replication_time);
  });
  get_service(GetParam()).submit_alert(make_alert(), nullptr);
  run_for(100ms);
  get_service(1 - GetParam()).submit_alert(make_alert(), nullptr);
  run_for(500ms);
  EXPECT_EQ(get_service().list_incidents().at(0).merged_ids.size(), 1);
  EXPECT_EQ(origins.size(), 1);
  run_for(600ms);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_P(RepeatedAlertTest, DuplicateIsDrivenIfFirstReplicaFreezesBeforeReplication) {
  start_alliance();
  add_flow(kFromC, 2000);
  run_for(3s);
  const NodeId first{get_asn('a'), Role::kManager, std::to_string(GetParam())};
  bool is_frozen = false;
  network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    return sender != first || (message.has_incident_sync() && !std::exchange(is_frozen, true));
  });
  get_service(GetParam()).submit_alert(make_alert(), nullptr);
  run_for(100ms);
  get_service(1 - GetParam()).submit_alert(make_alert(), nullptr);
  run_for(200ms);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

INSTANTIATE_TEST_SUITE_P(Replicas, RepeatedAlertTest, testing::Values(0, 1));

TEST_F(IncidentTest, PlainRuleThatDropsASignatureDoesNotTurnOnTheRateTestForACrowd) {
  data_plane_traits_['c'] = {};
  Flow& crowd = add_flow(kFromD, 100);
  start_alliance();
  Flow& flood = add_flow(kFromC, 3000);
  flood.spec.headers.tcp_window = 512;
  open_incident();
  run_for(2s);
  flood.pps = 0;
  crowd.pps = 400;
  run_for(5s);
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 20s);
  flood.pps = 3000;
  expect_limits_throughout({"c-edge"}, 15s);
}

TEST_F(IncidentTest, InheritedEntryWithARuleIsLimitedBeforeItsCountArrives) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  IncidentView view = get_view();
  ASSERT_EQ(view.findings.ingress_size(), 1);
  // A new driver reports these values until it has evidence or a count for the link.
  wire::IncidentFindings::Entry& entry = *view.findings.mutable_ingress(0);
  entry.set_limit_state(wire::LIMIT_STATE_NO_FLOOD);
  entry.set_is_offered_unknown(true);
  view.findings.set_is_flooded(true);
  EXPECT_EQ(get_limit_state(view, entry), wire::LIMIT_STATE_LIMITED);
  view.findings.clear_limits();
  EXPECT_EQ(get_limit_state(view, entry), wire::LIMIT_STATE_UNLIMITED);
}

// The SYN-ACKs leave on another link than their SYNs entered, so only the probe of a-victim sees
// handshakes.
class AsymmetricCrowdTest : public IncidentTest {
 protected:
  void SetUp() override {
    traffic_.are_answers_visible = true;
    Flow& crowd = add_clients(kFromC, 50);
    crowd.answer_path = {"a-edge", "a-victim"};
    start_alliance();
    run_for(10s);
    crowd.pps = 250;
    open_incident();
    expect_limits_throughout({}, 12s);
  }
};

TEST_F(AsymmetricCrowdTest, NewDriverWithoutTheVictimsProbeAwaitsHandshakes) {
  kill_probe("a-victim@a");
  kill_manager('a', 0);
  expect_limits_throughout({}, 8s);
  ASSERT_EQ(get_view(1).driver_name, "1");
  EXPECT_EQ(get_named_links(1), Names{});
  start_probe("a-victim@a");
  expect_limits_throughout({}, 20s);
  EXPECT_EQ(get_named_links(1), Names{});
}

TEST_F(AsymmetricCrowdTest, KnownIssueCrowdIsNamedInALongOutageOfTheVictimsProbe) {
  kill_probe("a-victim@a");
  run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), Names{}), "c-edge");
}

}  // namespace
}  // namespace bifrost
