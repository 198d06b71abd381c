#include "api/timeline.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "incident/findings/limit_state.h"

namespace bifrost {
namespace {

// One replica, which receives a report every second.
class RecordingReplica final : public Clock {
 public:
  explicit RecordingReplica(Duration wall_offset, const char* destination = "198.18.0.1")
      : wall_offset_(wall_offset) {
    *report_.mutable_filter() = to_wire(TrafficFilter{parse_prefix(destination).value()});
    report_.mutable_findings()->set_offered_pps(1000);
    report_.mutable_findings()->set_offered_bps(800'000);
    report_.mutable_findings()->set_is_flooded(true);
  }

  TimePoint now() const override { return TimePoint(elapsed_); }
  WallTime wall_now() const override { return WallTime(elapsed_ + wall_offset_); }

  void receive_reports(int count, std::optional<wire::LeaseState> state = {},
                       const std::string& lease_id = "lease") {
    report_.mutable_findings()->clear_limits();
    if (state) {
      wire::LeaseStatus& status = *report_.mutable_findings()->add_limits()->mutable_status();
      status.set_lease_id(lease_id);
      status.set_state(*state);
      status.set_expires_in_ms(1000);
      status.mutable_limit()->set_link("edge");
    }
    for (int index = 0; index < count; ++index, elapsed_ += 1s)
      recorder.record_report(report_, *this);
  }

  TargetTimelines get_timelines() const {
    TargetTimelines timelines;
    recorder.write_timeline(timelines);
    return timelines;
  }
  wire::IncidentFindings& get_findings() { return *report_.mutable_findings(); }

  TimelineRecorder recorder;

 private:
  Duration wall_offset_;
  Duration elapsed_{};
  wire::DriverReport report_;
};

// Returns "SECONDS EVENT" for each transition.
std::vector<std::string> list_timeline_events(const TargetTimelines& timelines) {
  IncidentHistory history;
  history.openings.resize(1);
  history.incident.view.timelines = timelines;
  std::vector<std::string> names;
  const Json timeline = convert_timeline(history);
  for (const Json& event : timeline.at("events")) {
    if (!event.contains("actor"))
      names.push_back(fmt::format("{} {}", event.value("unix_s", 0), event.value("event", "")));
  }
  return names;
}

TEST(TimelineTest, CopiesOfReplicasWithSkewedClocksMergeIntoOne) {
  RecordingReplica first(100s);
  RecordingReplica second(102s);
  for (RecordingReplica* replica : {&first, &second}) {
    replica->receive_reports(1, wire::LEASE_STATE_AWAITING_APPROVAL);
    replica->receive_reports(1, wire::LEASE_STATE_PENDING);
    replica->receive_reports(18, wire::LEASE_STATE_ACTIVE);
    replica->receive_reports(1);
    replica->receive_reports(9, wire::LEASE_STATE_ACTIVE);
    replica->get_findings().set_is_flooded(false);
    replica->receive_reports(1);
  }
  TargetTimelines timelines = first.get_timelines();
  const std::vector<std::string> expected = {"100 flood_detected", "100 limit_awaiting_approval",
                                             "102 limit_placed",   "120 limit_ended",
                                             "120 flood_ended",    "121 limit_placed",
                                             "130 limit_ended"};
  EXPECT_EQ(list_timeline_events(timelines), expected);
  for (int repeat = 0; repeat < 2; ++repeat) {
    merge_timelines(second.get_timelines(), timelines);
    EXPECT_EQ(list_timeline_events(timelines), expected);
    EXPECT_EQ(sum_volumes(timelines).offered_packets(), 30'000);
    EXPECT_EQ(sum_volumes(timelines).offered_bytes(), 3'000'000);
  }
}

TEST(TimelineTest, FloodEndsAtItsLastSignButNotBeforeItsDetection) {
  RecordingReplica replica(100s);
  for (const int flooded_s : {25, 4}) {
    for (const bool is_flooded : {true, false}) {
      replica.get_findings().set_is_flooded(is_flooded);
      replica.receive_reports(is_flooded ? flooded_s : 5);
    }
  }
  EXPECT_THAT(list_timeline_events(replica.get_timelines()),
              testing::ElementsAre("100 flood_detected", "115 flood_ended", "130 flood_detected",
                                   "130 flood_ended"));
}

TEST(TimelineTest, RestartedReplicaContinuesTheStoredTimeline) {
  RecordingReplica previous(100s);
  previous.receive_reports(11, wire::LEASE_STATE_ACTIVE);
  RecordingReplica restarted(130s);
  restarted.receive_reports(1, wire::LEASE_STATE_ACTIVE);
  restarted.recorder.merge_stored_timelines(previous.get_timelines());
  restarted.receive_reports(4, wire::LEASE_STATE_ACTIVE);
  restarted.recorder.merge_stored_timelines(previous.get_timelines());
  restarted.receive_reports(1);
  EXPECT_THAT(list_timeline_events(restarted.get_timelines()),
              testing::ElementsAre("100 flood_detected", "100 limit_placed", "135 limit_ended"));
  const Json volumes = convert_volumes({.opened_at = WallTime(100s),
                                        .closed_at = WallTime(135s),
                                        .timelines = restarted.get_timelines()});
  EXPECT_EQ(volumes.at("offered_packets"), 15'000);
  EXPECT_EQ(volumes.at("lower_bound"), true);
}

// The copies of two replicas with skewed clocks look the same.
TEST(TimelineTest, KnownIssueLimitThatFlapsTwiceWithinTheClockSkewIsListedOnce) {
  RecordingReplica replica(100s);
  for (int index = 0; index < 2; ++index) {
    replica.receive_reports(1, wire::LEASE_STATE_ACTIVE);
    replica.receive_reports(1);
  }
  TargetTimelines timelines = replica.get_timelines();
  merge_timelines(replica.get_timelines(), timelines);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_timeline_events(timelines).size(), 5), "timelines");
}

TEST(TimelineTest, VolumeBelowTheDropsOfItsRulesIsALowerBound) {
  RecordingReplica replica(0s);
  replica.receive_reports(3);
  IncidentView view{.closed_at = WallTime(3s), .timelines = replica.get_timelines()};
  wire::LeaseStatus& status = *view.findings.add_limit_history()->mutable_status();
  const Prefix victim = *parse_prefix("198.18.0.1");
  *status.mutable_limit()->mutable_filter() = to_wire(TrafficFilter{victim});
  status.set_dropped_packet_count(1900);
  wire::LeaseStatus& request_status = *view.findings.add_limit_history()->mutable_status();
  *request_status.mutable_limit()->mutable_filter() = to_wire(make_source_filter(victim, 53));
  request_status.set_dropped_packet_count(5000);
  EXPECT_EQ(convert_volumes(view).at("dropped_packets"), 6900);
  EXPECT_EQ(convert_volumes(view).at("lower_bound"), false);
  status.set_dropped_packet_count(2900);
  EXPECT_EQ(convert_volumes(view).at("lower_bound"), true);
}

TEST(LimitStateTest, UncountedEntryOfRepliesHasNoFloodBehindALimitOnTheRequests) {
  IncidentView view;
  view.findings.set_is_flooded(true);
  view.findings.add_request_limits()->mutable_status()->set_state(wire::LEASE_STATE_ACTIVE);
  wire::IncidentFindings::Entry entry;
  entry.set_verdict(wire::VERDICT_FLOOD);
  entry.set_has_flood_ended(true);
  entry.set_is_offered_unknown(true);
  entry.set_unlimited_pps(600);
  EXPECT_EQ(get_limit_state(view, entry), wire::LIMIT_STATE_NO_FLOOD);
  view.findings.set_delivered_pps(500);
  EXPECT_EQ(get_limit_state(view, entry), wire::LIMIT_STATE_UNLIMITED);
}

TEST(TimelineTest, CountsThePacketsOfNestedDestinationsOnce) {
  TargetTimelines timelines;
  for (const auto& [destination, report_count] :
       {std::pair("198.18.0.0/24", 6), {"198.18.0.1", 5}, {"198.18.0.2", 5}, {"198.18.1.1", 2}}) {
    RecordingReplica replica(0s, destination);
    replica.receive_reports(report_count);
    replica.recorder.write_timeline(timelines);
  }
  EXPECT_EQ(sum_volumes(timelines).offered_packets(), 9000);
}

TEST(TimelineTest, InventedLeasesAreBoundedAndHideNoEndOfTheFlood) {
  RecordingReplica replica(0s);
  for (int index = 0; index < kMaxTransitionCount; ++index)
    replica.receive_reports(1, wire::LEASE_STATE_ACTIVE, std::to_string(index));
  replica.get_findings().set_is_flooded(false);
  replica.receive_reports(1);
  const TargetTimelines timelines = replica.get_timelines();
  EXPECT_TRUE(timelines.begin()->second.is_truncated());
  EXPECT_LE(timelines.begin()->second.transitions_size(), kMaxTransitionCount);
  EXPECT_THAT(list_timeline_events(timelines), testing::Contains("1014 flood_ended"));
}

}  // namespace
}  // namespace bifrost
