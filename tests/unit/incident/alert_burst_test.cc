// The work for a reply to an alert, and for an answer to a close, does not grow with the number of
// merged records.
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class AlertBurstTest : public IncidentTest {
 protected:
  static constexpr int kTargetCount = 64;

  static Alert make_host_alert(int index) {
    return make_alert(fmt::format("198.18.{}.{}", index / 64, index % 64 * 4));
  }

  // Opens one incident with kTargetCount hosts, each of which has a limit and a snapshot.
  void open_merged_incident() {
    start_alliance();
    for (int index = 0; index < kTargetCount; ++index)
      add_flow(kFromC, 300, to_string(make_host_alert(index).filter.destination.address));
    run_for(3s);
    for (int index = 0; index < kTargetCount; ++index)
      ASSERT_TRUE(submit_alert(make_host_alert(index)));
    run_for(5s);
    open_incident(make_alert("198.18.0.0/20"));
    run_for(5s);
    ASSERT_EQ(get_view().merged_ids.size(), kTargetCount);
    ASSERT_GE(get_rules().size(), kTargetCount);
  }
};

TEST_F(AlertBurstTest, ViewsShareOneMergeOfTheFindings) {
  ASSERT_NO_FATAL_FAILURE(open_merged_incident());
  const CounterWatcher snapshots("incident_decoded_snapshots_total");
  for (int count = 0; count < 100; ++count)
    ASSERT_GE(get_service().list_incidents().at(0).findings.limits_size(), kTargetCount);
  EXPECT_LT(snapshots.get_increase(), 3 * kTargetCount);
}

TEST_F(AlertBurstTest, ReplyHasCurrentIdentifiersAndSettings) {
  ASSERT_NO_FATAL_FAILURE(open_merged_incident());
  for (int index = kTargetCount; index < kTargetCount + 4; ++index) {
    const IncidentChange change = submit_alert(make_host_alert(index)).value();
    EXPECT_THAT(change.incident.merged_ids, testing::Contains(change.record_id));
    set_tolerated_pps(index);
    EXPECT_EQ(get_service().list_incidents().at(0).findings.tolerated_pps(), index);
  }
  const uint64_t round_count = get_view().findings.round_count();
  run_for(1s);
  EXPECT_GE(get_service().list_incidents().at(0).findings.round_count(), round_count);
}

TEST_F(AlertBurstTest, RepliesToBatchCopyNoFindings) {
  ASSERT_NO_FATAL_FAILURE(open_merged_incident());
  std::vector<Alert> alerts(200, make_alert("198.18.0.0/20"));
  Names ids;
  int limit_count = 0;
  get_service().submit_alerts(std::move(alerts), [&](const Result<IncidentChange>& change) {
    ids.insert(change.value().incident.id);
    limit_count += change->incident.findings.limits_size();
  });
  run_for(1s);
  EXPECT_EQ(ids, Names{id_});
  EXPECT_EQ(limit_count, 0);
}

TEST_F(AlertBurstTest, CloseDecodesEachSnapshotAFewTimes) {
  traffic_.counts_drops = true;
  ASSERT_NO_FATAL_FAILURE(open_merged_incident());
  const CounterWatcher snapshots("incident_decoded_snapshots_total");
  ASSERT_TRUE(close_incident());
  run_for(15s);
  EXPECT_THAT(get_rules(), testing::IsEmpty());
  // Two replicas, each with up to two snapshots of a record.
  EXPECT_LT(snapshots.get_increase(), 2 * 2 * 5 * kTargetCount);
  const auto has_drops = [](const auto& limit) {
    return limit.status().dropped_packet_count() > 0;
  };
  EXPECT_GE(std::ranges::count_if(get_view(1).findings.limits(), has_drops), kTargetCount);
}

}  // namespace
}  // namespace bifrost
