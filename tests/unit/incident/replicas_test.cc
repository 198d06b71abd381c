// Alerts, merging, closing and takeover across manager replicas.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using testing::IsEmpty;

TEST_F(IncidentTest, RefusesForeignPrefixAndInvalidRate) {
  start_alliance();
  EXPECT_EQ(submit_alert(make_alert("198.19.0.1")).error().code, ErrorCode::kForbidden);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{-1};
  EXPECT_EQ(submit_alert(alert).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(close_incident().error().code, ErrorCode::kNotFound);
  EXPECT_THAT(get_service().list_incidents(), IsEmpty());
}

TEST_F(IncidentTest, StaleReplicaDoesNotDenyAcknowledgedIncident) {
  start_alliance();
  partition_replicas();
  open_incident();
  EXPECT_EQ(close_incident(1).error().code, ErrorCode::kUnavailable);
  connect_replicas(true);
  run_for(1s);
  EXPECT_TRUE(close_incident(1));
}

TEST_F(IncidentTest, AlertsAreIdempotentUntilClose) {
  start_alliance();
  add_flow(kFromC, 2000);
  run_for(3s);
  const IncidentChange opened = submit_alert(make_alert()).value();
  id_ = opened.incident.id;
  EXPECT_TRUE(opened.is_new);
  EXPECT_EQ(opened.copy_count, 2);
  const IncidentChange repeated = submit_alert(make_alert(), 1).value();
  EXPECT_FALSE(repeated.is_new);
  EXPECT_EQ(repeated.incident.id, id_);
  run_for(200ms);
  EXPECT_EQ(get_named_links(1), Names{"c-edge"});

  run_for(90s);
  EXPECT_FALSE(close_incident(1).value().incident.is_open());
  run_for(200ms);
  EXPECT_EQ(get_view(1).findings.limits().at(0).status().state(), wire::LEASE_STATE_WITHDRAWN);
  expect_limits_throughout({}, 3s);
  const IncidentChange reopened = submit_alert(make_alert()).value();
  EXPECT_TRUE(reopened.is_new);
  EXPECT_NE(reopened.incident.id, id_);
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(get_service(1).list_incidents().size(), 2);
}

TEST_F(IncidentTest, AlertIsNotAcknowledgedWithFullDisk) {
  start_alliance();
  add_flow(kFromC, 2000);
  run_for(3s);
  MemoryEventStorage& disk = disks_.begin()->second;
  disk.is_full = true;
  EXPECT_FALSE(submit_alert(make_alert()));
  EXPECT_FALSE(submit_alert(make_alert()));
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  disk.is_full = false;
  EXPECT_EQ(submit_alert(make_alert()).value().copy_count, 2);
  EXPECT_EQ(get_service(1).list_incidents().size(), 1);
}

TEST_F(IncidentTest, UnreadableOldEventsDelayNoChangeAndHideNoCopy) {
  start_alliance();
  open_incident();
  ASSERT_TRUE(close_incident());
  kill_managers('a');
  MemoryEventStorage& disk = disks_.at({get_asn('a'), Role::kManager, "0"});
  ASSERT_TRUE(disk.scan_after(0, [&](const wire::Event& event) {
    disk.unreadable_writer_ids.insert(event.writer_id());
    return true;
  }));
  disks_.at({get_asn('a'), Role::kManager, "1"}) = {};
  start_managers('a');
  run_for(10s);
  const TimePoint start_time = loop_.now();
  const IncidentChange opened = submit_alert(make_alert()).value();
  id_ = opened.incident.id;
  EXPECT_EQ(opened.copy_count, 2);
  EXPECT_EQ(close_incident().value().copy_count, 2);
  EXPECT_LT(loop_.now() - start_time, 1s);
}

TEST_F(IncidentTest, IsolatedReplicaSendsClientToAnother) {
  start_alliance();
  connect_replicas(false);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope&) {
    return sender != NodeId{get_asn('a'), Role::kManager, "0"};
  });
  EXPECT_EQ(submit_alert(make_alert()).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(submit_alert(make_alert(), 1).value().copy_count, 1);
}

TEST_F(IncidentTest, DuplicatesMergeAndCloseTogether) {
  start_alliance();
  add_flow(kFromC, 2000);
  partition_replicas();
  open_incident();
  const std::string duplicate_id = submit_alert(make_alert(), 1).value().incident.id;
  EXPECT_NE(duplicate_id, id_);
  run_for(1s);
  connect_replicas(true);
  expect_limits_throughout({"c-edge"}, 70s);
  ASSERT_EQ(get_service().list_incidents().size(), 1);
  EXPECT_EQ(get_service(1).get_incident(duplicate_id)->id, get_view().id);

  ASSERT_TRUE(close_incident());
  run_for(200ms);
  EXPECT_FALSE(get_service(1).get_incident(duplicate_id)->is_open());
  expect_limits_throughout({}, 5s);
}

TEST_F(IncidentTest, TwoDriversAreHarmlessAndOneStepsDown) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(1s);
  connect_replicas(false);
  expect_limits_throughout({"c-edge"}, 70s);
  EXPECT_NE(get_view(0).driver_name, get_view(1).driver_name);
  connect_replicas(true);
  expect_limits_throughout({"c-edge"}, 70s);
  EXPECT_EQ(get_view(0).driver_name, get_view(1).driver_name);
}

TEST_F(IncidentTest, DriverRestoresARateThatAnotherDriverChanged) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(1s);
  const double rate_pps = get_rule("c-edge").rate.pps;
  partition_replicas();
  get_service(1).set_tolerated_rate(id_, {1000}, "test", [](const auto&) {});
  for (int step = 0; step < 3000 && get_rule("c-edge").rate.pps < 500; ++step) run_for(10ms);
  ASSERT_GE(get_rule("c-edge").rate.pps, 500);
  kill_manager('a', 1);
  run_for(3s);
  EXPECT_NEAR(get_rule("c-edge").rate.pps, rate_pps, 2);
}

TEST_F(IncidentTest, TakeoverLeavesNoGap) {
  add_flow(kFromB, 300);
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident();
  run_for(30s);
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 130s);
  EXPECT_EQ(get_named_links(1), Names{"c-edge"});
  add_flow(kFromD, 1000);
  run_for(2s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(IncidentTest, StandbyReplacesDriverThatReachesNoMember) {
  start_alliance();
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    return !(sender.asn == get_asn('a') && sender.name == "0" && message.has_delegation());
  });
  add_flow(kFromC, 2000);
  open_incident();
  run_for(5s);
  expect_limits_throughout({"c-edge"}, 70s);
  EXPECT_EQ(get_view(0).driver_name, "1");
}

TEST_F(IncidentTest, RestartedReplicasRediscoverLeases) {
  add_flow(kFromB, 300);
  start_alliance();
  add_flow(kFromC, 3000);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{1};  // Too few packets pass to confirm the entry again.
  open_incident(alert);
  run_for(100s);
  kill_managers('a');
  run_for(10s);
  start_managers('a');
  expect_limits_throughout({"c-edge"}, 130s);
  ASSERT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_NEAR(get_view().findings.ingress(0).share(), 3000.0 / 3300, 0.03);
}

TEST_F(IncidentTest, DiscoveredLeaseThatMatchesClientsEndsWithItsFloodsHoldTime) {
  traffic_.are_answers_visible = true;
  add_clients(kFromC, 100);
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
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

TEST_F(IncidentTest, ReplicaWithOldDiskActsOnNewAlertsOnly) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(1s);
  kill_manager('a', 0);
  ASSERT_TRUE(close_incident(1));
  run_for(1s);
  kill_manager('a', 1);
  start_manager('a', 0);
  expect_limits_throughout({}, 10s);

  const std::string closed_id = id_;
  open_incident();
  EXPECT_NE(id_, closed_id);
  run_for(1s);
  start_manager('a', 1);
  expect_limits_throughout({"c-edge"}, 10s);
  EXPECT_TRUE(get_view(1).is_open());
  EXPECT_FALSE(get_service().get_incident(closed_id)->is_open());
}

TEST_F(IncidentTest, NewIncidentAdoptsLeasesOfLostOne) {
  start_alliance();
  add_flow(kFromC, 2000);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{1};
  open_incident(alert);
  run_for(20s);
  kill_managers('a');
  for (auto& [node, disk] : disks_) {
    if (node.asn == get_asn('a')) disk = {};
  }
  start_managers('a');
  open_incident(alert);
  expect_limits_throughout({"c-edge"}, 90s);
  ASSERT_TRUE(close_incident());
  run_for(200ms);
  EXPECT_THAT(get_limited_links(), IsEmpty());
}

TEST_F(IncidentTest, ClosedIncidentKeepsFindingsAcrossRestart) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(1s);
  ASSERT_TRUE(close_incident(1));
  kill_managers('a');
  start_managers('a');
  run_for(1s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_EQ(get_view().findings.path_size(), 6);
}

TEST_F(IncidentTest, CloseReachesMemberThatWasDown) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(1s);
  kill_managers('c');
  ASSERT_TRUE(close_incident());
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 10s);
  start_managers('c');
  run_for(6s);
  EXPECT_THAT(get_limited_links(), IsEmpty());
}

}  // namespace
}  // namespace bifrost
