// The victim's replicas with a dead peer, a full disk or too little CPU time.
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class DegradedReplicaTest : public IncidentTest {
 protected:
  void start_limited_flood() {
    start_alliance();
    add_flow(kFromC, 2000);
    open_incident();
    run_for(3s);
  }

  MemoryEventStorage& get_disk(int index) {
    return disks_[{get_asn('a'), Role::kManager, std::to_string(index)}];
  }
};

TEST_F(DegradedReplicaTest, LoneReplicaResumesItsIncidentAfterRestart) {
  start_limited_flood();
  kill_managers('a');
  start_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 90s);
}

TEST_F(DegradedReplicaTest, LoneReplicaLearnsCloseFromEnforcer) {
  start_limited_flood();
  kill_manager('a', 0);
  ASSERT_TRUE(close_incident(1));
  run_for(1s);
  kill_manager('a', 1);
  start_manager('a', 0);
  expect_limits_throughout({}, 3s);
  EXPECT_FALSE(get_view().is_open());
  EXPECT_EQ(get_view().closed_by, "test");

  start_manager('a', 1);
  run_for(1s);
  EXPECT_EQ(get_view().closed_by, "test");
}

TEST_F(DegradedReplicaTest, CloseWithFullDiskWithdrawsLimitsAndReachesOtherReplica) {
  start_limited_flood();
  get_disk(1).is_full = true;
  EXPECT_EQ(close_incident(1).error().code, ErrorCode::kUnavailable);
  run_for(200ms);
  expect_limits_throughout({}, 4s);
  EXPECT_FALSE(get_view(0).is_open());
}

TEST_F(DegradedReplicaTest, AlertAtReplicaWithFullDiskDoesNotJoinClosedIncident) {
  start_limited_flood();
  get_disk(1).is_full = true;
  ASSERT_TRUE(close_incident(0));
  EXPECT_FALSE(submit_alert(make_alert(), 1));
  run_for(2s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(DegradedReplicaTest, StandbyReplacesSlowDriver) {
  start_limited_flood();
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.name == "0" && message.incident_sync().has_report()) {
      message.mutable_incident_sync()->mutable_report()->set_scheduling_delay_ms(900);
    }
    return true;
  });
  run_for(1500ms);
  EXPECT_EQ(get_view(1).driver_name, "1");
  expect_limits_throughout({"c-edge"}, 10s);
  EXPECT_EQ(get_view(1).driver_name, "1");
}

// On a machine that is short of CPU time, the driver's delay varies from report to report.
TEST_F(DegradedReplicaTest, FailedTakeoverFromSlowDriverIsNotRepeatedForAMinute) {
  start_alliance();
  add_flow(kFromC, 2000);
  run_for(3s);
  // Replica 1 steps down only for a driver that ranks before it.
  const NodeId standby{get_asn('a'), Role::kManager, "1"};
  const ReplicaSet replicas(network_.get_transport(standby), get_roster_holder(standby));
  Alert alert = make_alert();
  while (!alert.version ||
         !replicas.precedes_local("0", derive_incident_id(alert.filter, *alert.version))) {
    alert.version = get_manager('a').get_registers().create_version();
  }
  id_ = submit_alert(alert).value().incident.id;
  run_for(3s);
  // A replica that is really slow sends a whole report every second, as all do to this revision.
  network_.set_protocol_revision({get_asn('a'), Role::kManager, "0"}, standby, 2);
  int report_count = 0;
  network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.name == "0" && message.incident_sync().has_report() && ++report_count % 5 == 0) {
      message.mutable_incident_sync()->mutable_report()->set_scheduling_delay_ms(900);
    }
    if (sender.name == "1" && message.incident_sync().has_report()) {
      message.mutable_incident_sync()->mutable_report()->set_scheduling_delay_ms(900);
    }
    return true;
  });
  const CounterWatcher takeovers("incident_takeovers_total");
  expect_limits_throughout({"c-edge"}, 50s);
  EXPECT_EQ(takeovers.get_increase(), 1);
  expect_limits_throughout({"c-edge"}, 30s);
  EXPECT_EQ(takeovers.get_increase(), 2);
}

}  // namespace
}  // namespace bifrost
