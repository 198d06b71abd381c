// A limit ends with its flood or its incident, whichever replica drives or closes the incident.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using ClosingTest = IncidentTest;

TEST_F(ClosingTest, TakeoverContinuesHoldTime) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(5s);
  flood.pps = 0;
  run_for(40s);
  kill_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 20s);
  run_for(10s);
  EXPECT_THAT(get_limited_links(), testing::IsEmpty());
}

TEST_F(ClosingTest, TakeoverCountsHoldTimeFromPulseThatNoManagerObserved) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(5s);
  flood.pps = 0;
  run_for(25s);
  kill_managers('c');
  flood.pps = 2000;
  run_for(2s);
  flood.pps = 0;
  run_for(13s);
  kill_manager('a', 0);
  start_managers('c');
  expect_limits_throughout({"c-edge"}, 47s);
  run_for(10s);
  EXPECT_THAT(get_limited_links(), testing::IsEmpty());
}

// The parameter is the first driver. One of the two steps down when the replicas meet.
class SecondDriverTest : public IncidentTest, public testing::WithParamInterface<int> {};

// The link is idle, so its member reports no count that could date the flood's end.
TEST_P(SecondDriverTest, ContinuesTheHoldTimeOfAFloodThatEndedBeforeTheAlert) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 50);
  start_alliance();
  Flow& flood = add_flow(kFromC, 200);
  run_for(10s);
  flood.pps = 0;
  kill_manager('a', 1 - GetParam());
  run_for(22s);
  id_ = submit_alert(make_alert(), GetParam()).value().incident.id;
  run_for(8s);
  start_manager('a', 1 - GetParam());
  connect_replicas(false);
  expect_limits_throughout({"c-edge"}, 4s);
  connect_replicas(true);
  expect_limits_throughout({"c-edge"}, 26s);
  run_for(10s);
  EXPECT_THAT(get_limited_links(), testing::IsEmpty());
}

// Without counts, the isolated driver must assume that the flood goes on.
TEST_P(SecondDriverTest, InferredFloodYieldsToTheCountsOfTheOtherDriver) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 50);
  start_alliance();
  Flow& flood = add_flow(kFromC, 200);
  add_flow(kFromB, 200);
  run_for(3s);
  id_ = submit_alert(make_alert(), GetParam()).value().incident.id;
  run_for(16s);
  flood.pps = 0;
  run_for(3s);
  isolate_replica(GetParam(), true);
  run_for(30s);
  isolate_replica(GetParam(), false);
  connect_replicas(false);
  run_for(3s);
  connect_replicas(true);
  expect_limits_throughout({"b-edge", "c-edge"}, 22s);
  run_for(17s);
  EXPECT_EQ(get_limited_links(), Names{"b-edge"});
}

INSTANTIATE_TEST_SUITE_P(Replicas, SecondDriverTest, testing::Values(0, 1));

TEST_F(ClosingTest, FirstRateAfterProbeOutageDoesNotEndLimit) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(5s);
  kill_probe("c-edge@c");
  run_for(90s);
  flood.pps = 0;
  start_probe("c-edge@c");
  expect_limits_throughout({"c-edge"}, 4s);
  flood.pps = 2000;
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(ClosingTest, TakeoverRenewsByMembersExpiryInsteadOfDelayedReport) {
  start_alliance();
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (!message.incident_sync().has_report()) return true;
    auto& findings = *message.mutable_incident_sync()->mutable_report()->mutable_findings();
    for (auto& lease : *findings.mutable_limits())
      lease.mutable_status()->set_expires_in_ms(60'000);
    return true;
  });
  add_flow(kFromC, 2000);
  open_incident();
  run_for(38s);
  kill_manager('a', 0);
  run_for(10s);
  EXPECT_GT(get_rules().at(0).expiry, loop_.now() + 40s);
}

TEST_F(ClosingTest, CloseAppliesToMergedRecordThatClosingReplicaLacks) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  kill_manager('a', 1);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    return sender.name != "1" ||
           (message.replica_sync().events().empty() && !message.has_register_sync());
  });
  start_manager('a', 1);
  // Replica 1 is catching up, so it gives the alert a record of its own.
  const IncidentView incident = submit_alert(make_alert(), 1).value().incident;
  ASSERT_EQ(incident.id, id_);
  ASSERT_EQ(incident.merged_ids.size(), 1);

  ASSERT_THAT(close_incident().value().incident.merged_ids, testing::IsEmpty());
  run_for(200ms);
  EXPECT_FALSE(get_service(1).get_incident(incident.merged_ids[0])->is_open());
  expect_limits_throughout({}, 5s);
}

TEST_F(ClosingTest, CloseAppliesToEarlierDuplicateAcrossPartition) {
  start_alliance();
  add_flow(kFromC, 2000);
  partition_replicas();
  open_incident();
  run_for(1s);
  const std::string duplicate_id = submit_alert(make_alert(), 1).value().incident.id;
  run_for(5s);
  ASSERT_TRUE(close_incident());
  run_for(200ms);
  expect_limits_throughout({}, 2700ms);
  connect_replicas(true);
  expect_limits_throughout({}, 10s);
  EXPECT_FALSE(get_service().get_incident(duplicate_id)->is_open());
}

TEST_F(ClosingTest, IsolatedDuplicateOrdersNothingBeforeReplicasReconnect) {
  start_alliance();
  partition_replicas();
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope&) {
    return sender != NodeId{get_asn('a'), Role::kManager, "1"};
  });
  add_flow(kFromC, 2000);
  open_incident();
  run_for(10s);
  ASSERT_TRUE(close_incident());
  run_for(1s);
  network_.set_interceptor(nullptr);
  id_ = get_service(1).list_incidents().at(0).id;
  for (int step = 0; step < 100 && get_named_links(1).empty(); ++step) run_for(100ms);
  ASSERT_EQ(get_named_links(1), Names{"c-edge"});
  expect_limits_throughout({}, 500ms);
  connect_replicas(true);
  expect_limits_throughout({}, 5s);
}

TEST_F(ClosingTest, DuplicateOrdersNothingUntilNewAlertIfClosingReplicaIsDown) {
  start_alliance();
  add_flow(kFromC, 2000);
  partition_replicas();
  get_manager_loop('a', 1).set_wall_clock_offset(60s);
  open_incident();
  run_for(1s);
  const std::string duplicate_id = submit_alert(make_alert(), 1).value().incident.id;
  run_for(5s);
  ASSERT_TRUE(close_incident());
  run_for(200ms);
  kill_manager('a', 0);
  expect_limits_throughout({}, 30s);

  ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, duplicate_id);
  run_for(500ms);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(ClosingTest, DelayedCloseOrderDoesNotRejectLaterAlert) {
  start_alliance();
  add_flow(kFromC, 2000);
  connect_replicas(false);
  open_incident();
  run_for(1s);
  kill_managers('d');
  ASSERT_TRUE(close_incident());
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  run_for(2s);
  start_managers('d');
  run_for(8s);
  kill_manager('a', 0);
  add_flow(kFromD, 2000);
  run_for(5s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(ClosingTest, CloseDoesNotApplyToLaterAlertAcrossPartition) {
  start_alliance();
  add_flow(kFromC, 2000);
  connect_replicas(false);
  open_incident();
  ASSERT_TRUE(close_incident());
  run_for(1s);
  id_ = submit_alert(make_alert(), 1).value().incident.id;
  connect_replicas(true);
  run_for(2s);
  EXPECT_TRUE(get_view().is_open());
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(ClosingTest, CloseDoesNotApplyToLaterAlertAfterBackwardClockStep) {
  start_alliance();
  open_incident();
  ASSERT_TRUE(close_incident());
  loop_.step_wall_clock(-60s);
  open_incident();
  run_for(1s);
  EXPECT_TRUE(get_view().is_open());
}

// The parameter is the index of the replica whose wall clock is wrong.
class CorrectedClockTest : public IncidentTest, public testing::WithParamInterface<int> {};

TEST_P(CorrectedClockTest, CloseDoesNotApplyToLaterAlertAcrossPartition) {
  start_alliance();
  add_flow(kFromC, 2000);
  connect_replicas(false);
  ProcessLoop& stepped_loop = get_manager_loop('a', GetParam());
  stepped_loop.set_wall_clock_offset(GetParam() == 0 ? 60s : -60s);
  open_incident();
  ASSERT_TRUE(close_incident());
  run_for(1s);
  id_ = submit_alert(make_alert(), 1).value().incident.id;
  stepped_loop.set_wall_clock_offset(0s);
  connect_replicas(true);
  run_for(2s);
  EXPECT_TRUE(get_view().is_open());
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

INSTANTIATE_TEST_SUITE_P(Replicas, CorrectedClockTest, testing::Values(0, 1));

TEST_F(ClosingTest, CloseAppliesToEarlierDuplicateAfterProcessRestart) {
  start_alliance();
  partition_replicas();
  const std::string duplicate_id = submit_alert(make_alert(), 1).value().incident.id;
  kill_manager('a', 1);
  open_incident();
  ASSERT_TRUE(close_incident());
  start_manager('a', 1);
  connect_replicas(true);
  run_for(2s);
  EXPECT_FALSE(get_service().get_incident(duplicate_id)->is_open());
}

TEST_F(ClosingTest, CloseAppliesToDuplicateFromBeforeReboot) {
  start_alliance();
  partition_replicas();
  // Like a reboot, the offset gives the two processes different clock epochs.
  get_manager_loop('a', 1).set_wall_clock_offset(1s);
  const std::string duplicate_id = submit_alert(make_alert(), 1).value().incident.id;
  kill_manager('a', 1);
  start_manager('a', 1);
  partition_replicas();
  open_incident();
  ASSERT_THAT(close_incident().value().incident.merged_ids, testing::IsEmpty());
  ASSERT_NE(id_, duplicate_id);
  connect_replicas(true);
  run_for(2s);
  EXPECT_FALSE(get_service().get_incident(duplicate_id)->is_open());
}

TEST_F(ClosingTest, DuplicateWithoutVectorMergesAndClosesTheLimitingIncident) {
  add_flow(kFromB, 300);
  start_alliance();
  add_flow(kFromC, 2000);
  partition_replicas();
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_ANY;
  alert.infers_vector = true;
  open_incident(alert);
  run_for(10s);
  // Neither the flood nor its leases are visible to the duplicate.
  kill_managers('c');
  id_ = submit_alert(alert, 1).value().incident.id;
  connect_replicas(true);
  run_for(1s);
  EXPECT_EQ(get_service(1).list_incidents().size(), 1);

  start_managers('c');
  ASSERT_TRUE(close_incident(1));
  run_for(3s);
  expect_limits_throughout({}, 5s);
}

}  // namespace
}  // namespace bifrost
