// An acknowledged change is stored with all that it depends on, and the later of two changes wins.
#include <gtest/gtest-spi.h>

#include "common/request_version.h"
#include "incident/findings/limit_history.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class AcknowledgedChangeTest : public IncidentTest {
 protected:
  void start_limited_flood() {
    start_alliance();
    flood_ = &add_flow(kFromC, 2000);
    open_incident();
    run_for(3s);
  }

  static NodeId get_node(int index) {
    return {get_asn('a'), Role::kManager, std::to_string(index)};
  }
  MemoryEventStorage& get_disk(int index) { return disks_[get_node(index)]; }

  void restart_victim_managers() {
    kill_managers('a');
    start_managers('a');
    run_for(1s);
  }

  // The member's enforcer learns of no close, like one that is restored from the same backup.
  void hide_closes_from_victim_enforcer() {
    for (const int index : {0, 1}) disconnect_from_enforcer(index);
    network_.set_interceptor([](const NodeId&, const NodeId& receiver, wire::Envelope&) {
      return receiver.asn != get_asn('a') || receiver.role != Role::kEnforcer;
    });
  }

  void close_and_restore_backup() {
    const auto backup = disks_;
    hide_closes_from_victim_enforcer();
    ASSERT_TRUE(close_incident());
    run_for(3s);
    kill_managers('a');
    for (const int index : {0, 1}) get_disk(index) = backup.at(get_node(index));
    start_managers('a');
    run_for(500ms);
  }

  // Replica 1 learns of the close from the enforcer, and knows nothing about the flood.
  void close_flood_and_restart_partitioned_replica() {
    start_limited_flood();
    kill_manager('a', 1);
    ASSERT_TRUE(close_incident());
    start_manager('a', 1);
    connect_replicas(false);
    run_for(5s);
  }

  Version create_version() { return get_manager('a').get_registers().create_version(); }

  void enable_detector() { detector_options_ = {.default_threshold = {1500}}; }

  size_t count_open_incidents(int index = 0) {
    return std::ranges::count_if(get_service(index).list_incidents(), &IncidentView::is_open);
  }

  Result<IncidentChange> submit_detector_alert(int index = 0, Alert alert = make_alert()) {
    alert.actor = "detector:a-victim";
    return submit_alert(alert, index);
  }

  Flow* flood_ = nullptr;
};

TEST_F(AcknowledgedChangeTest, RepeatedCloseFailsUntilItIsStored) {
  start_limited_flood();
  kill_manager('a', 1);
  get_disk(0).is_full = true;
  EXPECT_FALSE(close_incident());
  EXPECT_FALSE(close_incident());
  EXPECT_TRUE(get_view().is_open());
  run_for(200ms);
  expect_limits_throughout({}, 1s);
  get_disk(0).is_full = false;
  EXPECT_EQ(close_incident().value().copy_count, 1);
  restart_victim_managers();
  EXPECT_EQ(get_view(1).closed_by, "test");
}

TEST_F(AcknowledgedChangeTest, CloseWithdrawsLimitsWhileDiskStalls) {
  start_limited_flood();
  loop_.set_blocking_duration(20s);
  std::optional<Result<IncidentChange>> result;
  get_service().close_incident(id_, "test", [&](const auto& change) { result = change; });
  run_for(1ms);
  loop_.set_blocking_duration(1ms);
  run_for(3s);
  EXPECT_EQ(get_limited_links(), Names{});
  EXPECT_FALSE(result);
  run_for(8s);
  // The writes of the other nodes began in the same millisecond, so none confirms the close.
  ASSERT_TRUE(result.has_value());
  EXPECT_EQ(result->error().code, ErrorCode::kUnavailable);
  run_for(12s);
  for (const int index : {0, 1}) EXPECT_FALSE(get_view(index).is_open());
  EXPECT_TRUE(close_incident().value().outcome.is_confirmed());
}

TEST_F(AcknowledgedChangeTest, CloseFromEnforcerIsStoredBeforeItIsAcknowledged) {
  start_limited_flood();
  kill_manager('a', 0);
  ASSERT_TRUE(close_incident(1));
  run_for(1s);
  kill_manager('a', 1);
  start_manager('a', 0);
  run_for(3s);
  ASSERT_TRUE(close_incident());
  kill_manager('a', 0);
  hide_closes_from_victim_enforcer();
  start_manager('a', 0);
  EXPECT_FALSE(get_view().is_open());
}

TEST_F(AcknowledgedChangeTest, RateIsStoredWithOpeningThatFailed) {
  start_alliance();
  get_disk(0).is_full = true;
  ASSERT_FALSE(submit_alert(make_alert()));
  id_ = get_service().list_incidents().at(0).id;
  get_disk(0).is_full = false;
  set_tolerated_pps(70);
  restart_victim_managers();
  ASSERT_TRUE(get_service(1).get_incident(id_));
  EXPECT_EQ(get_view(1).findings.tolerated_pps(), 70);
}

TEST_F(AcknowledgedChangeTest, ReplicaShowsCloseOnlyOnceItIsStored) {
  start_limited_flood();
  get_disk(1).is_full = true;
  ASSERT_TRUE(close_incident());
  EXPECT_TRUE(get_view(1).is_open());
  get_disk(1).is_full = false;
  run_for(500ms);
  EXPECT_FALSE(get_view(1).is_open());
}

TEST_F(AcknowledgedChangeTest, ReplicaThatRosterRemovedAcceptsNoChange) {
  start_limited_flood();
  RosterHolder& roster = get_roster_holder(get_node(1));
  const auto& listed = roster.get()->get_members();
  std::vector<Member> members(listed.begin(), listed.end());
  members.front().managers.pop_back();
  roster.set(make_test_roster(members, 2));
  EXPECT_FALSE(submit_alert(make_alert("198.18.1.1"), 1));
  EXPECT_FALSE(close_incident(1));
  EXPECT_TRUE(close_incident(0));
}

TEST_F(AcknowledgedChangeTest, ReplicaThatLearnsOfItsRemovalAcknowledgesNoPendingAlert) {
  start_alliance();
  RosterHolder& roster = get_roster_holder(get_node(1));
  std::vector<Member> members = roster.get()->get_members();
  members.front().managers.pop_back();
  loop_.post([&] { roster.set(make_test_roster(members, 2)); });
  EXPECT_FALSE(submit_alert(make_alert(), 1));
}

TEST_F(AcknowledgedChangeTest, LaterRateWinsAgainstReplicaWithMoreEvents) {
  start_limited_flood();
  partition_replicas();
  for (const double pps : {10, 20, 30}) set_tolerated_pps(pps);
  run_for(3s);
  set_tolerated_pps(900, 1);
  connect_replicas(true);
  run_for(1s);
  for (const int index : {0, 1}) EXPECT_EQ(get_view(index).findings.tolerated_pps(), 900);
}

TEST_F(AcknowledgedChangeTest, JoinedAlertBeatsEarlierCloseAcrossPartition) {
  start_limited_flood();
  connect_replicas(false);
  hide_closes_from_victim_enforcer();
  flood_->pps = 0;
  run_for(80s);
  ASSERT_TRUE(close_incident(1));
  run_for(10s);
  ASSERT_EQ(submit_alert(make_alert()).value().incident.id, id_);
  connect_replicas(true);
  run_for(1s);
  flood_->pps = 2000;
  run_for(5s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  restart_victim_managers();
  for (const int index : {0, 1}) EXPECT_EQ(count_open_incidents(index), 1);
}

TEST_F(AcknowledgedChangeTest, CloseBeatsEarlierJoinedAlertAcrossPartition) {
  start_limited_flood();
  partition_replicas();
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(5s);
  ASSERT_TRUE(close_incident(1));
  run_for(500ms);
  expect_limits_throughout({}, 5s);
  connect_replicas(true);
  expect_limits_throughout({}, 5s);
  EXPECT_EQ(count_open_incidents(), 0);
}

TEST_F(AcknowledgedChangeTest, CloseRightAfterKnownAlertStaysClosed) {
  start_limited_flood();
  ASSERT_TRUE(submit_alert(make_alert()));
  ASSERT_TRUE(close_incident(1));
  restart_victim_managers();
  expect_limits_throughout({}, 5s);
  EXPECT_EQ(count_open_incidents(), 0);
}

TEST_F(AcknowledgedChangeTest, DuplicateAfterCloseAcrossPartitionStaysOpenWithItsLaterAlert) {
  start_alliance();
  add_flow(kFromC, 2000);
  partition_replicas();
  open_incident();
  const std::string duplicate_id = submit_alert(make_alert(), 1).value().incident.id;
  run_for(5s);
  ASSERT_TRUE(close_incident());
  run_for(5s);
  ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, duplicate_id);
  run_for(1s);
  connect_replicas(true);
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(AcknowledgedChangeTest, RepeatedAlertsWriteOneEventPerSecond) {
  start_alliance();
  open_incident();
  const TimePoint end_time = loop_.now() + 3s;
  while (loop_.now() < end_time) ASSERT_EQ(submit_alert(make_alert()).value().copy_count, 2);
  int event_count = 0;
  ASSERT_TRUE(get_disk(1).scan_after(0, [&](const wire::Event&) { return ++event_count > 0; }));
  EXPECT_THAT(event_count, testing::AllOf(testing::Ge(4), testing::Le(5)));
}

TEST_F(AcknowledgedChangeTest, WiderAlertThatRacesWithCloseGetsLimit) {
  start_alliance();
  add_flow(kFromC, 2000).spec.destination_port = 443;
  Alert narrow = make_alert();
  narrow.filter.destination_port = 443;
  open_incident(narrow);
  run_for(3s);
  connect_replicas(false);
  hide_closes_from_victim_enforcer();
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(1s);
  ASSERT_TRUE(close_incident(1));
  connect_replicas(true);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, RestoredIncidentLearnsItsCloseFromIngress) {
  const CounterWatcher closes("incident_closes_from_enforcers_total");
  start_limited_flood();
  close_and_restore_backup();
  expect_limits_throughout({}, 10s);
  EXPECT_EQ(closes.get_increase(), 1);
  for (const int index : {0, 1}) EXPECT_EQ(count_open_incidents(index), 0);
}

TEST_F(AcknowledgedChangeTest, AlertThatJoinsRestoredIncidentGetsLimit) {
  start_limited_flood();
  close_and_restore_backup();
  ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, id_);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_FALSE(get_view().is_open());
}

TEST_F(AcknowledgedChangeTest, CloseWithOneCopyAppliesToDuplicateAfterDiskLoss) {
  start_alliance();
  add_flow(kFromC, 2000);
  connect_replicas(false);
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  open_incident();
  run_for(5s);
  ASSERT_TRUE(close_incident());
  run_for(1s);
  kill_manager('a', 0);
  get_disk(0) = {};
  start_manager('a', 0);
  connect_replicas(true);
  expect_limits_throughout({}, 15s);
  EXPECT_EQ(count_open_incidents(), 0);
}

TEST_F(AcknowledgedChangeTest, CloseWithOneCopyAppliesToRefusedDuplicateAfterRestart) {
  start_alliance();
  add_flow(kFromC, 2000);
  network_.set_interceptor([](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
    return sender != get_node(1) && receiver != get_node(1);
  });
  connect_replicas(false);
  ASSERT_FALSE(submit_alert(make_alert(), 1));
  open_incident();
  run_for(5s);
  ASSERT_TRUE(close_incident());
  run_for(1s);
  kill_managers('a');
  get_disk(0) = {};
  network_.set_interceptor(nullptr);
  start_managers('a');
  expect_limits_throughout({}, 15s);
  EXPECT_EQ(count_open_incidents(), 0);
}

TEST_F(AcknowledgedChangeTest, CloseHoldsAgainstDetectorUntilFloodEnds) {
  start_limited_flood();
  ASSERT_TRUE(close_incident(1));
  for (int repeat = 0; repeat < 20; ++repeat) {
    if (repeat == 15) restart_victim_managers();
    for (const int index : {0, 1}) {
      Alert alert = make_alert();
      alert.actor = "detector:a-victim";
      ASSERT_FALSE(submit_alert(alert, index));
    }
    run_for(5s);
  }
  run_for(61s);
  restart_victim_managers();
  EXPECT_TRUE(submit_detector_alert());
}

TEST_F(AcknowledgedChangeTest, LearnedCloseKeepsLaterAlertForHostOfPrefix) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident(make_alert("198.18.0.0/24"));
  run_for(3s);
  connect_replicas(false);
  hide_closes_from_victim_enforcer();
  ASSERT_TRUE(close_incident());
  run_for(1s);
  ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, id_);
  run_for(20s);
  ASSERT_FALSE(get_view(1).is_open());
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, SuccessorHasOnlyChangesThatFollowedTheClose) {
  start_limited_flood();
  override_link("d-edge", LinkOverride::MODE_LIFTED);
  connect_replicas(false);
  hide_closes_from_victim_enforcer();
  ASSERT_TRUE(close_incident(1));
  run_for(500ms);
  ASSERT_EQ(submit_alert(make_alert()).value().incident.id, id_);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  set_tolerated_pps(70);
  connect_replicas(true);
  expect_limits_throughout({}, 5s);
  restart_victim_managers();
  for (const int index : {0, 1}) {
    const IncidentView successor = get_service(index).list_incidents().at(0);
    ASSERT_TRUE(successor.is_open());
    EXPECT_EQ(get_links(successor.link_overrides), Names{"c-edge"});
    EXPECT_EQ(successor.findings.tolerated_pps(), 70);
  }
}

// Replica 0 closes an incident, and replica 1 does not learn of that until end_partition().
class MissedCloseTest : public AcknowledgedChangeTest {
 protected:
  void start_partition(std::string_view destination = "198.18.0.1") {
    start_alliance();
    open_incident(make_alert(destination));
    run_for(3s);
    connect_replicas(false);
    hide_closes_from_victim_enforcer();
  }

  void submit_rate(double tolerated_pps) {
    Alert alert = make_alert();
    alert.tolerated_rate = PacketRate{tolerated_pps};
    ASSERT_EQ(submit_alert(alert, 1).value().incident.id, id_);
  }

  // Sets `id_` to that of the only open incident.
  void end_partition() {
    connect_replicas(true);
    run_for(5s);
    for (const int index : {0, 1}) ASSERT_EQ(count_open_incidents(index), 1);
    id_ = get_service().list_incidents().at(0).id;
  }

  void expect_tolerated_pps(double pps) {
    restart_victim_managers();
    for (const int index : {0, 1}) EXPECT_EQ(get_view(index).findings.tolerated_pps(), pps);
  }
};

TEST_F(MissedCloseTest, AlertOfHostBeatsCloseWithinClockSkew) {
  start_partition("198.18.0.0/24");
  get_manager_loop('a', 0).set_wall_clock_offset(1800ms);
  ASSERT_TRUE(close_incident());
  run_for(500ms);
  ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, id_);
  end_partition();
}

TEST_F(MissedCloseTest, CloseBeatsOlderAlertOfHost) {
  start_partition("198.18.0.0/24");
  ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, id_);
  run_for(3500ms);
  ASSERT_TRUE(close_incident());
  connect_replicas(true);
  run_for(5s);
  for (const int index : {0, 1}) EXPECT_EQ(count_open_incidents(index), 0);
}

TEST_F(MissedCloseTest, HostHasOnlyChangesThatFollowedTheCloseOfItsPrefix) {
  start_partition("198.18.0.0/24");
  override_link("d-edge", LinkOverride::MODE_LIFTED);
  ASSERT_TRUE(close_incident());
  run_for(500ms);
  ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, id_);
  set_tolerated_pps(700, 1);
  LinkOverride choice;
  choice.set_asn(get_asn('c').value);
  choice.set_link("c-edge");
  choice.set_mode(LinkOverride::MODE_LIFTED);
  ASSERT_TRUE(wait_for_change([&](const auto& on_done) {
    get_service(1).set_link_override(id_, choice, "test", on_done);
  }));
  end_partition();
  expect_tolerated_pps(700);
  EXPECT_EQ(get_links(get_view().link_overrides), Names{"c-edge"});
}

TEST_F(MissedCloseTest, RateOfSuccessorDoesNotReplaceNewerRate) {
  start_partition();
  ASSERT_TRUE(close_incident());
  run_for(500ms);
  submit_rate(20);
  open_incident();
  set_tolerated_pps(900);
  end_partition();
  expect_tolerated_pps(900);
}

TEST_F(MissedCloseTest, SuccessorHasRateOfEarlierAlert) {
  start_partition();
  ASSERT_TRUE(close_incident());
  run_for(500ms);
  submit_rate(900);
  run_for(1500ms);
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  end_partition();
  expect_tolerated_pps(900);
}

TEST_F(MissedCloseTest, RateOfAlertReplacesEarlierUpdateInSuccessor) {
  start_partition();
  ASSERT_TRUE(close_incident());
  run_for(500ms);
  set_tolerated_pps(20, 1);
  submit_rate(900);
  end_partition();
  expect_tolerated_pps(900);
}

// Replica 1 cannot tell this from the failure of the other nodes. See journal/targets.md.
TEST_F(MissedCloseTest, UnconfirmedAlertGetsClosedIdentifierAndLaterASuccessor) {
  start_partition();
  ASSERT_TRUE(close_incident());
  const std::string closed_id = id_;
  const IncidentChange change = submit_alert(make_alert(), 1).value();
  EXPECT_FALSE(change.outcome.is_confirmed());
  EXPECT_EQ(change.incident.id, closed_id);
  end_partition();
  EXPECT_NE(id_, closed_id);
}

class ClosedIdentifierTest : public MissedCloseTest {
 protected:
  // Replica 1 answers an alert with the identifier that replica 0 has closed.
  void SetUp() override {
    start_partition();
    add_flow(kFromC, 2000);
    run_for(3s);
    closed_id_ = id_;
    close_version_ = create_version();
    ASSERT_TRUE(close_identifier(0, close_version_));
    run_for(1s);
    ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, closed_id_);
  }

  Result<IncidentChange> close_identifier(int index, std::optional<Version> version = {}) {
    return wait_for_change([&](const auto& on_done) {
      get_service(index).close_incident(closed_id_, "test", on_done, version);
    });
  }

  void expect_no_incident() {
    run_for(5s);
    for (const int index : {0, 1}) EXPECT_EQ(count_open_incidents(index), 0);
    EXPECT_EQ(get_limited_links(), Names{});
  }

  std::string closed_id_;
  Version close_version_;
};

TEST_F(ClosedIdentifierTest, LaterCloseEndsSuccessor) {
  end_partition();
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  ASSERT_TRUE(close_identifier(1));
  EXPECT_EQ(get_view().closed_by, "test");
  expect_no_incident();
}

TEST_F(ClosedIdentifierTest, LaterCloseEndsSuccessorThatItsReplicaLacks) {
  run_for(10s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  ASSERT_TRUE(close_identifier(0));
  connect_replicas(true);
  expect_no_incident();
  restart_victim_managers();
  expect_no_incident();
}

TEST_F(ClosedIdentifierTest, CopyOfFirstCloseKeepsSuccessor) {
  end_partition();
  ASSERT_TRUE(close_identifier(1, close_version_));
  expect_limits_throughout({"c-edge"}, 5s);
}

TEST_F(ClosedIdentifierTest, LaterCloseKeepsAlertThatGotTheSuccessorsIdentifier) {
  end_partition();
  ASSERT_EQ(submit_alert(make_alert()).value().incident.id, id_);
  run_for(3s);
  ASSERT_TRUE(close_identifier(0));
  expect_limits_throughout({"c-edge"}, 5s);
}

TEST_F(AcknowledgedChangeTest, RepeatedCloseKeepsAlertWhoseReplyNamedTheSuccessor) {
  start_limited_flood();
  partition_replicas();
  ASSERT_TRUE(close_incident());
  std::optional<Result<IncidentChange>> result;
  get_service(1).submit_alert(make_alert(), [&](const auto& change) { result = change; });
  connect_replicas(true);
  run_for(5s);
  ASSERT_NE(result.value()->incident.id, id_);
  ASSERT_TRUE(close_incident());
  run_for(3s);
  EXPECT_TRUE(get_service().get_incident(result.value()->incident.id)->is_open());
}

TEST_F(AcknowledgedChangeTest, AlertIsAnsweredAsUnconfirmedWhileDisksStall) {
  start_alliance();
  add_flow(kFromC, 2000);
  run_for(3s);
  loop_.set_blocking_duration(20s);
  std::optional<Result<IncidentChange>> result;
  get_service().submit_alert(make_alert(), [&](const auto& change) { result = change; });
  run_for(2600ms);
  ASSERT_TRUE(result && *result);
  EXPECT_FALSE(result.value()->outcome.is_confirmed());
  EXPECT_EQ(result.value()->copy_count, 0);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, AlertAndCloseEachTakeOneTransaction) {
  start_alliance();
  kill_manager('a', 1);
  run_for(3s);
  const size_t initial_count = get_disk(0).transaction_count;
  open_incident();
  EXPECT_EQ(get_disk(0).transaction_count, initial_count + 1);
  ASSERT_TRUE(close_incident());
  EXPECT_EQ(get_disk(0).transaction_count, initial_count + 2);
}

TEST_F(AcknowledgedChangeTest, CloseIsConfirmedOnceSlowDisksHaveIt) {
  start_limited_flood();
  loop_.set_blocking_duration(2500ms);
  EXPECT_TRUE(close_incident().value().outcome.is_confirmed());
}

TEST_F(AcknowledgedChangeTest, ConfirmedAlertDuringPartitionGetsOpenIdentifier) {
  start_limited_flood();
  connect_replicas(false);
  ASSERT_TRUE(close_incident());
  const IncidentChange change = submit_alert(make_alert(), 1).value();
  EXPECT_TRUE(change.outcome.is_confirmed());
  connect_replicas(true);
  run_for(13s);
  for (const int index : {0, 1})
    EXPECT_TRUE(get_service(index).get_incident(change.incident.id)->is_open());
}

// Replica 1 first learns from the ingress that the identifier is closed.
TEST_F(MissedCloseTest, RateThatWasSetOnClosedIdentifierAppliesToSuccessor) {
  add_flow(kFromC, 20);
  start_partition();
  ASSERT_TRUE(close_incident());
  set_tolerated_pps(700, 1);
  ASSERT_EQ(submit_alert(make_alert(), 1).value().incident.id, id_);
  add_flow(kFromC, 2000);
  run_for(15s);
  ASSERT_FALSE(get_view(1).is_open());
  end_partition();
  expect_tolerated_pps(700);
}

TEST_F(AcknowledgedChangeTest, AlertAfterCloseDoesNotShareEventOfAlertBeforePartition) {
  start_limited_flood();
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  connect_replicas(false);
  hide_closes_from_victim_enforcer();
  ASSERT_TRUE(close_incident());
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  connect_replicas(true);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, LateCloseSparesNewerIncidentWhoseLeaseWasAdopted) {
  start_limited_flood();
  connect_replicas(false);
  network_.disconnect(get_node(1), {get_asn('a'), Role::kEnforcer, "0"});
  run_for(8s);
  ASSERT_TRUE(close_incident());
  id_ = submit_alert(make_alert()).value().incident.id;
  run_for(20s);
  connect_replicas(true);
  expect_limits_throughout({"c-edge"}, 15s);
  EXPECT_TRUE(get_view(1).is_open());
}

// The close reaches the enforcer, but the replicas' events are late.
TEST_F(AcknowledgedChangeTest, AlertGetsSuccessorOfCloseThatEnforcerHasRecorded) {
  start_limited_flood();
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    return std::ranges::none_of(message.replica_sync().events(), [](const wire::Event& event) {
      return event.incident().has_closed();
    });
  });
  get_service().close_incident(id_, "test", nullptr);
  run_for(300ms);
  const std::string answered_id = submit_alert(make_alert(), 1).value().incident.id;
  network_.set_interceptor(nullptr);
  run_for(10s);
  EXPECT_TRUE(get_service(1).get_incident(answered_id)->is_open());
}

TEST_F(AcknowledgedChangeTest, AlertGetsSuccessorOfCloseThatArrivesDuringCatchUp) {
  start_limited_flood();
  connect_replicas(false);
  hide_closes_from_victim_enforcer();
  ASSERT_TRUE(close_incident());
  run_for(500ms);
  const IncidentChange change =
      wait_for_change([&](const auto& on_done) {
        get_service(1).submit_alert(make_alert(), on_done);
        // The catch-up lasts until its timeout, because replica 0 claims further events.
        network_.set_interceptor(
            [](const NodeId& sender, const NodeId& receiver, wire::Envelope& message) {
              if (sender == get_node(0) && message.has_replica_sync()) {
                auto& position = *message.mutable_replica_sync()->add_positions();
                position.set_writer_id(1);
                position.set_sequence(1);
              }
              return receiver.asn != get_asn('a') || receiver.role != Role::kEnforcer;
            });
        connect_replicas(true);
      }).value();
  EXPECT_TRUE(change.incident.is_open());
  EXPECT_NE(change.incident.id, id_);
}

TEST_F(AcknowledgedChangeTest, LearnedCloseDoesNotLimitForEarlierAlert) {
  start_limited_flood();
  network_.set_interceptor([](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
    return sender != get_node(1) && receiver != get_node(1);
  });
  connect_replicas(false);
  const NodeId enforcer{get_asn('a'), Role::kEnforcer, "0"};
  network_.disconnect(get_node(1), enforcer);
  run_for(20s);
  ASSERT_FALSE(submit_alert(make_alert(), 1));
  run_for(20s);
  ASSERT_TRUE(close_incident());
  run_for(8s);
  network_.set_interceptor(nullptr);
  expect_limits_throughout({}, 30s);
  ASSERT_FALSE(get_view(1).is_open());
  connect_replicas(true);
  expect_limits_throughout({}, 10s);
  for (const int index : {0, 1}) EXPECT_EQ(count_open_incidents(index), 0);
}

TEST_F(AcknowledgedChangeTest, CloseAfterLiftHoldsAgainstDetector) {
  start_limited_flood();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(25s);
  ASSERT_TRUE(close_incident());
  EXPECT_FALSE(submit_detector_alert());
}

TEST_F(AcknowledgedChangeTest, CloseOfUdpIncidentHoldsAgainstDnsReportOnly) {
  start_alliance();
  add_flow(kFromC, 2000).spec.vector = wire::VECTOR_DNS_RESPONSE;
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_UDP;
  open_incident(alert);
  run_for(3s);
  ASSERT_TRUE(close_incident());
  alert.filter.vector = wire::VECTOR_DNS_RESPONSE;
  EXPECT_FALSE(submit_detector_alert(0, alert));
  EXPECT_TRUE(submit_detector_alert());
}

TEST_F(AcknowledgedChangeTest, CloseOfDnsFloodDoesNotHoldAgainstOtherUdpFlood) {
  start_alliance();
  add_flow(kFromC, 2000).spec.vector = wire::VECTOR_DNS_RESPONSE;
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_DNS_RESPONSE;
  open_incident(alert);
  run_for(3s);
  ASSERT_TRUE(close_incident());
  alert.filter.vector = wire::VECTOR_UDP;
  alert.dominant_vectors = {wire::VECTOR_DNS_RESPONSE};
  EXPECT_FALSE(submit_detector_alert(0, alert));
  alert.dominant_vectors.push_back(wire::VECTOR_UDP);
  ASSERT_TRUE(submit_detector_alert(0, alert));
  run_for(1s);
  EXPECT_EQ(count_open_incidents(), 1);
}

TEST_F(AcknowledgedChangeTest, CloseOfDnsAndFragmentFloodHoldsAgainstUdpReport) {
  start_alliance();
  add_flow(kFromC, 2000).spec.vector = wire::VECTOR_DNS_RESPONSE;
  add_flow(kFromC, 2000).spec.vector = wire::VECTOR_FRAGMENT;
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_ANY;
  open_incident(alert);
  run_for(3s);
  ASSERT_TRUE(close_incident());
  alert.dominant_vectors = {wire::VECTOR_DNS_RESPONSE, wire::VECTOR_FRAGMENT};
  for (const Vector vector : {wire::VECTOR_UDP, wire::VECTOR_ANY}) {
    alert.filter.vector = vector;
    EXPECT_FALSE(submit_detector_alert(0, alert));
  }
}

TEST_F(AcknowledgedChangeTest, CloseOfNtpFloodDoesNotHoldAgainstDnsFlood) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  flood.spec.vector = wire::VECTOR_UDP;
  flood.spec.source_port = 123;
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_UDP;
  open_incident(alert);
  run_for(3s);
  ASSERT_TRUE(close_incident());
  EXPECT_FALSE(submit_detector_alert(0, alert));
  alert.filter.vector = wire::VECTOR_DNS_RESPONSE;
  EXPECT_TRUE(submit_detector_alert(0, alert));
}

TEST_F(AcknowledgedChangeTest, LearnedCloseHoldsAgainstDetector) {
  start_limited_flood();
  connect_replicas(false);
  ASSERT_TRUE(close_incident());
  run_for(4s);
  EXPECT_FALSE(submit_detector_alert(1));
}

TEST_F(AcknowledgedChangeTest, CloseLearnedAfterRestoreDoesNotHoldAgainstDetector) {
  start_limited_flood();
  close_and_restore_backup();
  run_for(10s);
  EXPECT_TRUE(submit_detector_alert());
}

TEST_F(AcknowledgedChangeTest, LateCloseEndsIncidentThatDetectorOpenedDuringItsHold) {
  start_limited_flood();
  kill_manager('a', 1);
  ASSERT_TRUE(close_incident());
  // Replica 1 learns only from the ingress that the identifier is closed.
  start_manager('a', 1);
  partition_replicas();
  run_for(15s);
  ASSERT_TRUE(submit_detector_alert(1).value().is_new);
  connect_replicas(true);
  run_for(2s);
  expect_limits_throughout({}, 5s);
  EXPECT_EQ(count_open_incidents(1), 0);
}

TEST_F(AcknowledgedChangeTest, LearnedCloseWithoutLeaseHoldsAgainstDetector) {
  start_limited_flood();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(35s);
  connect_replicas(false);
  ASSERT_TRUE(close_incident());
  run_for(5s);
  EXPECT_FALSE(submit_detector_alert(1));
}

TEST_F(AcknowledgedChangeTest, CloseLearnedAtStartHoldsAgainstDetectorUntilFloodEnds) {
  enable_detector();
  close_flood_and_restart_partitioned_replica();
  expect_limits_throughout({}, 20s);
  EXPECT_EQ(count_open_incidents(1), 0);
  kill_manager('a', 0);
  flood_->pps = 0;
  run_for(70s);
  flood_->pps = 2000;
  run_for(8s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, RestartedProbeReportsHoldToPartitionedReplica) {
  enable_detector();
  start_limited_flood();
  kill_manager('a', 1);
  ASSERT_TRUE(close_incident());
  flood_->pps = 0;
  run_for(1s);
  for (const char* end : {"a-victim@a", "a-b@a"}) {
    kill_probe(end);
    start_probe(end);
  }
  run_for(10s);
  flood_->pps = 2000;
  start_manager('a', 1);
  connect_replicas(false);
  std::set<int> reported_hold_counts;
  network_.set_interceptor([&](const NodeId&, const NodeId& receiver, wire::Envelope& message) {
    if (receiver == get_node(1) && message.has_flood_alert())
      reported_hold_counts.insert(message.flood_alert().holds_size());
    return true;
  });
  expect_limits_throughout({}, 20s);
  network_.set_interceptor(nullptr);
  EXPECT_EQ(reported_hold_counts, std::set{1});
  EXPECT_EQ(count_open_incidents(1), 0);
}

TEST_F(AcknowledgedChangeTest, CloseThatReachesOnlyTheEnforcerHoldsAgainstDetector) {
  enable_detector();
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    return !message.has_detector_holds();
  });
  close_flood_and_restart_partitioned_replica();
  run_for(6s);
  EXPECT_EQ(count_open_incidents(1), 0);
}

TEST_F(AcknowledgedChangeTest, DelayedAlertInstallsNoRuleAfterCloseDuringPartition) {
  start_alliance();
  add_flow(kFromC, 2000);
  connect_replicas(false);
  get_manager_loop('a', 1).pause_for(15s);
  Alert alert = make_alert();
  alert.version = create_version();
  const TimePoint resume_time = loop_.now() + 15s;
  open_incident();
  run_for(3s);
  ASSERT_TRUE(close_incident());
  run_for(resume_time - loop_.now());
  get_service(1).submit_alert(alert, nullptr);
  expect_limits_throughout({}, 20s);
  connect_replicas(true);
  expect_limits_throughout({}, 15s);
  EXPECT_EQ(count_open_incidents(1), 0);
  ASSERT_TRUE(submit_alert(make_alert(), 1));
  run_for(3s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, DelayedAlertDoesNotUndoCloseDuringPartition) {
  start_alliance();
  connect_replicas(false);
  Alert alert = make_alert();
  alert.version = create_version();
  open_incident();
  ASSERT_TRUE(close_incident());
  EXPECT_EQ(submit_alert(alert, 1).error().code, ErrorCode::kConflict);
  run_for(1s);
  for (const int index : {0, 1}) EXPECT_EQ(count_open_incidents(index), 0);
}

TEST_F(AcknowledgedChangeTest, AlertEndsHoldAtPartitionedReplica) {
  enable_detector();
  close_flood_and_restart_partitioned_replica();
  ASSERT_FALSE(submit_detector_alert(1));
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    return sender != get_node(0) || !message.has_delegation();
  });
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(10ms);
  kill_manager('a', 0);
  run_for(8s);
  EXPECT_EQ(count_open_incidents(1), 1);
}

// The parameter is the time from the end of the pause to the reconnection.
class PausedReplicaTest : public AcknowledgedChangeTest,
                          public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Delays, PausedReplicaTest, testing::Values(0ms, 2500ms));

TEST_P(PausedReplicaTest, AlertThatWaitedAtPausedReplicaDoesNotUndoLaterClose) {
  start_limited_flood();
  connect_replicas(false);
  get_manager_loop('a', 1).pause_for(10s);
  Alert alert = make_alert();
  const TimePoint arrival_time = loop_.now();
  run_for(5s);
  ASSERT_TRUE(close_incident());
  run_for(arrival_time + 9999ms - loop_.now());
  alert.version = get_delayed_version(loop_, arrival_time);
  loop_.post_after(GetParam(), [this] { connect_replicas(true); });
  const Result<IncidentChange> change = submit_alert(alert, 1);
  ASSERT_FALSE(change);
  EXPECT_EQ(change.error().code, ErrorCode::kConflict);
  alert.version = get_delayed_version(loop_, loop_.now() - 4s);
  EXPECT_TRUE(submit_alert(alert, 1).value().is_new);
}

TEST_F(AcknowledgedChangeTest, DetectorAlertThatOutlastedRetentionOpensNoIncident) {
  enable_detector();
  start_alliance();
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (!message.has_flood_alert()) return true;
    wire::FloodAlert& alert = *message.mutable_flood_alert();
    alert.set_time_ns(alert.time_ns() - Duration(70s).count());
    return true;
  });
  add_flow(kFromC, 2000);
  run_for(8s);
  EXPECT_EQ(count_open_incidents(), 0);
  network_.set_interceptor(nullptr);
  run_for(6s);
  EXPECT_EQ(count_open_incidents(), 1);
}

TEST_F(AcknowledgedChangeTest, HoldOfMinorVectorLastsWhileDetectorReportsAllVectors) {
  start_alliance();
  add_flow(kFromC, 2000);
  add_flow(kFromC, 500).spec.vector = wire::VECTOR_UDP;
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_ANY;
  open_incident(alert);
  run_for(10s);
  ASSERT_TRUE(close_incident());
  alert.dominant_vectors = {wire::VECTOR_TCP_SYN};
  for (int repeat = 0; repeat < 16; ++repeat) {
    ASSERT_FALSE(submit_detector_alert(0, alert));
    run_for(5s);
  }
  alert.dominant_vectors.push_back(wire::VECTOR_UDP);
  EXPECT_FALSE(submit_detector_alert(0, alert));
}

TEST_F(AcknowledgedChangeTest, CloseOfAggregateHoldsUntilOtherHostsOfItsSubnetAreFlooded) {
  enable_detector();
  start_alliance();
  Flow& flood = add_flow(kFromC, 1000, "198.18.0.0");
  flood.host_count = 16;
  run_for(3s);
  for (int index = 0; index < 16; ++index) {
    id_ = submit_alert(make_alert(fmt::format("198.18.0.{}", index))).value().incident.id;
  }
  run_for(10s);
  // No host exceeds the threshold, and no 15 hosts dominate, so the detector finds the /24.
  flood.pps = 4000;
  ASSERT_TRUE(close_incident());
  run_for(500ms);
  expect_limits_throughout({}, 15s);
  EXPECT_EQ(count_open_incidents(), 0);
  EXPECT_FALSE(submit_detector_alert());
  add_flow(kFromD, 4000, "198.18.0.64").host_count = 64;
  run_for(10s);
  EXPECT_THAT(get_limited_links(), testing::Contains("d-edge"));
}

TEST(LimitHistoryTest, OutdatedReportAfterRevocationAddsNoDrops) {
  LimitHistory history;
  wire::IncidentFindings findings;
  wire::LeaseStatus& status = *findings.add_limits()->mutable_status();
  *status.mutable_limit()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("198.18.0.1")});
  status.set_expires_in_ms(30'000);
  for (const auto& [state, drop_count] :
       {std::pair(wire::LEASE_STATE_ACTIVE, 800), std::pair(wire::LEASE_STATE_REVOKED, 1000),
        std::pair(wire::LEASE_STATE_ACTIVE, 900)}) {
    status.set_state(state);
    status.set_dropped_packet_count(drop_count);
    status.set_drop_counter_id(state == wire::LEASE_STATE_ACTIVE ? 7 : 0);
    history.record_limits(findings, TimePoint());
  }
  history.write_totals(findings);
  EXPECT_EQ(findings.limits(0).status().dropped_packet_count(), 1000);
}

// Each side of a partition has an incident for the flood, and the second one is closed.
class PartitionedDuplicateTest : public AcknowledgedChangeTest {
 protected:
  void close_second_incident(const char* actor) {
    start_alliance();
    connect_replicas(false);
    add_flow(kFromC, 2000);
    run_for(4s);
    Alert alert = make_alert();
    alert.actor = actor;
    ASSERT_TRUE(submit_alert(alert, 0));
    run_for(3s);
    id_ = submit_alert(alert, 1).value().incident.id;
    run_for(12s);
    ASSERT_TRUE(close_incident(1));
    run_for(2s);
    ASSERT_EQ(get_limited_links(), Names{});
  }
};

TEST_F(PartitionedDuplicateTest, RestartOfOtherReplicaDoesNotReinstallClosedRule) {
  close_second_incident("test");
  kill_manager('a', 0);
  start_manager('a', 0);
  connect_replicas(false);
  run_for(20s);
  EXPECT_EQ(get_limited_links(), Names{});
  ASSERT_TRUE(submit_alert(make_alert(), 0));
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

// Manager 1 closes its duplicate while it is cut from managers 0 and 2. The parameter is true if
// manager 2, which received their alert, stops before manager 0 restarts.
class ThreeManagerDuplicateTest : public AcknowledgedChangeTest,
                                  public testing::WithParamInterface<bool> {
 protected:
  void disconnect_closing_manager(const char* other_name) {
    network_.disconnect({get_asn('a'), Role::kManager, "1"},
                        {get_asn('a'), Role::kManager, other_name});
  }
};

TEST_P(ThreeManagerDuplicateTest, RestartDoesNotReinstallClosedRule) {
  victim_manager_count_ = 3;
  start_alliance();
  start_manager('a', 2);
  run_for(3s);
  for (const char* name : {"0", "2"}) disconnect_closing_manager(name);
  add_flow(kFromC, 2000);
  run_for(4s);
  ASSERT_TRUE(submit_alert(make_alert(), 2));
  run_for(3s);
  id_ = submit_alert(make_alert(), 1).value().incident.id;
  run_for(12s);
  ASSERT_TRUE(close_incident(1));
  run_for(2s);
  ASSERT_EQ(get_limited_links(), Names{});

  kill_manager('a', 0);
  if (GetParam()) kill_manager('a', 2);
  start_manager('a', 0);
  disconnect_closing_manager("0");
  run_for(3s);
  if (!GetParam()) kill_manager('a', 2);
  expect_limits_throughout({}, 20s);
  ASSERT_TRUE(submit_alert(make_alert(), 0));
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

INSTANTIATE_TEST_SUITE_P(WriterStates, ThreeManagerDuplicateTest, testing::Bool());

TEST_F(PartitionedDuplicateTest, DetectorAtOtherReplicaDoesNotReinstallClosedRule) {
  enable_detector();
  close_second_incident("detector:a-victim");
  expect_limits_throughout({}, 20s);
}

TEST_F(PartitionedDuplicateTest, AlertWithoutHoldsDoesNotReinstallClosedRule) {
  close_second_incident("detector:a-victim");
  for (int repeat = 0; repeat < 4; ++repeat) {
    EXPECT_FALSE(submit_detector_alert(0));
    expect_limits_throughout({}, 5s);
  }
}

// The parameter is the number of hosts. One host gets two merged records, and 16 get an aggregate.
class PartitionedMergeTest : public AcknowledgedChangeTest,
                             public testing::WithParamInterface<int> {};

TEST_P(PartitionedMergeTest, RestartOfOtherReplicaDoesNotReinstallClosedRule) {
  start_alliance();
  connect_replicas(false);
  add_flow(kFromC, 4000, "198.18.0.0").host_count = GetParam();
  run_for(4s);
  for (const int replica_index : {0, 1}) {
    for (int host_index = 0; host_index < GetParam(); ++host_index) {
      Alert alert = make_alert(fmt::format("198.18.0.{}", host_index));
      id_ = submit_alert(alert, replica_index).value().incident.id;
      alert.filter.vector = wire::VECTOR_ANY;
      if (GetParam() == 1) id_ = submit_alert(alert, replica_index).value().incident.id;
    }
    run_for(10s);
  }
  ASSERT_TRUE(close_incident(1));
  run_for(2s);
  ASSERT_EQ(get_limited_links(), Names{});
  kill_manager('a', 0);
  start_manager('a', 0);
  connect_replicas(false);
  expect_limits_throughout({}, 20s);
  ASSERT_TRUE(submit_alert(make_alert("198.18.0.0"), 0));
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

INSTANTIATE_TEST_SUITE_P(HostCounts, PartitionedMergeTest, testing::Values(1, 16));

TEST_F(AcknowledgedChangeTest, EnforcerRestoresIncidentAndOverrideOfLostDisk) {
  start_alliance();
  add_flow(kFromC, 2000);
  kill_manager('a', 1);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  set_tolerated_pps(70);
  kill_manager('a', 0);
  get_disk(0) = {};
  start_managers('a');
  run_for(5s);
  for (const int index : {0, 1}) {
    EXPECT_EQ(get_links(get_view(index).link_overrides), Names{"c-edge"});
    EXPECT_EQ(get_view(index).findings.tolerated_pps(), 70);
  }
  expect_limits_throughout({}, 5s);
}

TEST_F(AcknowledgedChangeTest, ChangesWithOneCopyApplyButAreNotConfirmed) {
  start_alliance();
  add_flow(kFromC, 2000);
  EXPECT_TRUE(submit_alert(make_alert("198.18.1.1")).value().outcome.is_confirmed());
  kill_manager('a', 1);
  EXPECT_TRUE(submit_alert(make_alert("198.18.2.1")).value().outcome.is_confirmed());
  network_.disconnect(get_node(0), {get_asn('a'), Role::kEnforcer, "0"});
  run_for(3s);
  const IncidentChange opened = submit_alert(make_alert()).value();
  EXPECT_FALSE(opened.outcome.is_confirmed());
  id_ = opened.incident.id;
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_FALSE(close_incident().value().outcome.is_confirmed());
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{});
}

// The closing replica's clock is a minute ahead, and its close reaches the other one only with the
// confirmation of the alert.
TEST_F(AcknowledgedChangeTest, ConfirmedAlertBeatsEarlierCloseWithWrongClock) {
  start_limited_flood();
  const NodeId enforcer{get_asn('a'), Role::kEnforcer, "0"};
  connect_replicas(false);
  network_.disconnect(get_node(1), enforcer);
  get_manager_loop('a', 0).set_wall_clock_offset(60s);
  ASSERT_TRUE(close_incident().value().outcome.is_confirmed());
  network_.connect(get_node(1), enforcer);
  const IncidentChange change = submit_alert(make_alert(), 1).value();
  EXPECT_TRUE(change.outcome.is_confirmed());
  run_for(5s);
  EXPECT_TRUE(get_service(0).get_incident(change.incident.id)->is_open());
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, SilenceOfDisconnectedDetectorDoesNotEndHold) {
  start_limited_flood();
  ASSERT_TRUE(close_incident());
  for (const int index : {0, 1}) ASSERT_FALSE(submit_detector_alert(index));
  kill_probe("a-victim@a");
  run_for(70s);
  start_probe("a-victim@a");
  run_for(1s);
  EXPECT_FALSE(submit_detector_alert(1));
}

TEST_F(AcknowledgedChangeTest, ReplicaThatHearsNoDetectorDoesNotEndHoldOfOtherReplica) {
  start_limited_flood();
  ASSERT_TRUE(close_incident());
  for (int repeat = 0; repeat < 16; ++repeat) {
    run_for(5s);
    ASSERT_FALSE(submit_detector_alert());
  }
}

TEST_F(AcknowledgedChangeTest, EndedHoldOfOneVectorDoesNotReturnWithRestart) {
  start_alliance();
  add_flow(kFromC, 1000);
  Flow& udp_flood = add_flow(kFromC, 1000);
  udp_flood.spec.vector = wire::VECTOR_UDP;
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_ANY;
  open_incident(alert);
  run_for(5s);
  ASSERT_TRUE(close_incident());
  alert.filter.vector = wire::VECTOR_UDP;
  ASSERT_FALSE(submit_detector_alert(0, alert));
  udp_flood.pps = 0;
  for (int repeat = 0; repeat < 2; ++repeat) {
    run_for(35s);
    for (const int index : {0, 1}) ASSERT_FALSE(submit_detector_alert(index));
  }
  restart_victim_managers();
  EXPECT_FALSE(submit_detector_alert());
  EXPECT_TRUE(submit_detector_alert(0, alert));
}

TEST_F(AcknowledgedChangeTest, AlertOfHostEndsHoldOfItsPrefix) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident(make_alert("198.18.0.0/22"));
  run_for(3s);
  ASSERT_TRUE(close_incident());
  ASSERT_FALSE(submit_detector_alert(0, make_alert("198.18.3.7")));
  ASSERT_TRUE(submit_alert(make_alert()));
  EXPECT_TRUE(submit_detector_alert(0, make_alert("198.18.3.7")));
}

TEST_F(AcknowledgedChangeTest, SuccessorOfAlertBeforeCloseDoesNotEndHold) {
  start_limited_flood();
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(1500ms);
  connect_replicas(false);
  ASSERT_TRUE(close_incident());
  run_for(4s);
  connect_replicas(true);
  run_for(3s);
  for (const int index : {0, 1}) EXPECT_FALSE(submit_detector_alert(index));
}

TEST_F(AcknowledgedChangeTest, SuccessorOfAlertBeforeCloseRestoresNoLiftOrRate) {
  start_limited_flood();
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{700};
  ASSERT_TRUE(submit_alert(alert));
  run_for(1500ms);
  connect_replicas(false);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  ASSERT_TRUE(close_incident());
  open_incident();
  run_for(2s);
  connect_replicas(true);
  expect_limits_throughout({"c-edge"}, 8s);
  EXPECT_THAT(get_view().link_overrides, testing::IsEmpty());
  EXPECT_LT(get_view().findings.tolerated_pps(), 100);
}

enum class PauseEvent : uint8_t { kNone, kLift, kRevocation, kRollingRestart, kLiftAndTakeover };

class PulsedFloodCloseTest : public AcknowledgedChangeTest,
                             public testing::WithParamInterface<PauseEvent> {
 protected:
  void close_in_second_pause() {
    start_limited_flood();
    for (const double pps : {0, 2000}) {
      flood_->pps = pps;
      run_for(pps == 0 ? 25s : 3s);
    }
    flood_->pps = 0;
    const TimePoint close_time = loop_.now() + 25s;
    if (GetParam() == PauseEvent::kLift || GetParam() == PauseEvent::kLiftAndTakeover)
      override_link("c-edge", LinkOverride::MODE_LIFTED);
    int closing_index = 0;
    if (GetParam() == PauseEvent::kLiftAndTakeover) {
      run_for(2s);
      closing_index = get_view().driver_name == "0" ? 1 : 0;
      kill_manager('a', 1 - closing_index);
      run_for(4s);
      start_manager('a', 1 - closing_index);
    }
    if (GetParam() == PauseEvent::kRevocation) revoke_lease('c');
    for (int index = 0; index < 2 && GetParam() == PauseEvent::kRollingRestart; ++index) {
      kill_manager('a', index);
      run_for(1s);
      start_manager('a', index);
      run_for(4s);
    }
    run_for(close_time - loop_.now());
    ASSERT_TRUE(close_incident(closing_index));
  }
};

TEST_P(PulsedFloodCloseTest, HoldsAgainstDetectorAtNextPulse) {
  enable_detector();
  close_in_second_pause();
  run_for(19s);
  flood_->pps = 2000;
  run_for(15s);
  EXPECT_EQ(get_limited_links(), Names{});
  EXPECT_EQ(count_open_incidents(), 0);
}

TEST_P(PulsedFloodCloseTest, DoesNotHideFloodAfterLongerPause) {
  enable_detector();
  close_in_second_pause();
  run_for(30s);
  flood_->pps = 2000;
  run_for(5s);
  EXPECT_EQ(count_open_incidents(), 1);
  // A revocation also holds for the requester's next incident.
  EXPECT_EQ(get_limited_links(), GetParam() == PauseEvent::kRevocation ? Names{} : Names{"c-edge"});
}

INSTANTIATE_TEST_SUITE_P(Events, PulsedFloodCloseTest,
                         testing::Values(PauseEvent::kNone, PauseEvent::kLift,
                                         PauseEvent::kRevocation, PauseEvent::kRollingRestart,
                                         PauseEvent::kLiftAndTakeover));

// The first pause of a flood equals its end: see CloseAfterFloodDoesNotHideTheNextFlood.
TEST_F(AcknowledgedChangeTest, CloseInFirstPauseHoldsForItsSilence) {
  enable_detector();
  start_limited_flood();
  flood_->pps = 0;
  run_for(25s);
  ASSERT_TRUE(wait_for_change(
      [&](const auto& on_done) { get_service().close_incident(id_, "test", on_done, {}, 100s); }));
  EXPECT_NEAR(to_seconds(get_view(1).silenced_until.value() - loop_.wall_now()), 100, 1);
  restart_victim_managers();
  run_for(19s);
  flood_->pps = 2000;
  expect_limits_throughout({}, 75s);
  run_for(15s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, AlertEndsSilenceOfClose) {
  start_alliance();
  open_incident();
  ASSERT_TRUE(wait_for_change(
      [&](const auto& on_done) { get_service().close_incident(id_, "test", on_done, {}, 1h); }));
  EXPECT_FALSE(submit_detector_alert(1));
  Alert other_vector = make_alert();
  other_vector.filter.vector = wire::VECTOR_UDP;
  EXPECT_TRUE(submit_detector_alert(1, other_vector));
  open_incident();
  ASSERT_TRUE(close_incident());
  EXPECT_TRUE(submit_detector_alert(1));
}

TEST_F(AcknowledgedChangeTest, CloseAfterFloodDoesNotHideTheNextFlood) {
  enable_detector();
  start_limited_flood();
  flood_->pps = 0;
  run_for(40s);
  ASSERT_TRUE(close_incident());
  run_for(20s);
  flood_->pps = 2000;
  run_for(5s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AcknowledgedChangeTest, CloseWhileIngressManagersAreDownHoldsAgainstDetector) {
  traffic_.counts_drops = true;
  enable_detector();
  start_limited_flood();
  kill_managers('c');
  run_for(20s);
  ASSERT_TRUE(close_incident());
  EXPECT_FALSE(submit_detector_alert());
  run_for(50s);
  EXPECT_EQ(count_open_incidents(), 0);
}

TEST_F(AcknowledgedChangeTest, CloseHoldsWhileRuleOfUnreachableMemberHidesTheFlood) {
  traffic_.counts_drops = true;
  start_limited_flood();
  set_tolerated_pps(1);
  run_for(16s);
  kill_managers('c');
  run_for(20s);
  ASSERT_FALSE(get_view().findings.is_flooded());
  ASSERT_TRUE(close_incident());
  EXPECT_FALSE(submit_detector_alert());
}

TEST_F(AcknowledgedChangeTest, CloseRightAfterRestartHoldsAgainstDetector) {
  start_limited_flood();
  kill_managers('a');
  start_managers('a');
  ASSERT_TRUE(close_incident());
  EXPECT_FALSE(submit_detector_alert());
}

TEST_F(AcknowledgedChangeTest, CloseAfterFloodDoesNotHoldAgainstDetector) {
  start_limited_flood();
  flood_->pps = 0;
  run_for(20s);
  ASSERT_TRUE(close_incident());
  EXPECT_TRUE(submit_detector_alert());
}

TEST_F(AcknowledgedChangeTest, NewAlertEndsHoldAgainstDetector) {
  start_limited_flood();
  ASSERT_TRUE(close_incident());
  ASSERT_FALSE(submit_detector_alert());
  flood_->pps = 0;
  open_incident();
  run_for(20s);
  ASSERT_TRUE(close_incident());
  EXPECT_TRUE(submit_detector_alert());
}

}  // namespace
}  // namespace bifrost
