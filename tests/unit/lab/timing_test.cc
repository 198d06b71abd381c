#include "lab/report/timing.h"

#include "lab/player/events.h"
#include "report_fixture.h"

namespace bifrost::lab {
namespace {

using TimingTest = ReportTest;

TEST_F(TimingTest, PhasesCountFromTheAlert) {
  events_["alert"]["response_s"] = 8.125;
  std::map<std::string, double> last_times_s;
  for (const PhaseReport& phase : create_report().timing.phases) {
    last_times_s[phase.name] = phase.quantiles_s.back();
  }
  EXPECT_EQ(last_times_s["acknowledged"], 0.125);
  EXPECT_EQ(last_times_s["named"], 0.25);
  EXPECT_EQ(last_times_s["limited"], 0.5);
}

TEST_F(TimingTest, TimelineDatesANameOnTheScenarioClock) {
  const Json timeline = Json::parse(R"({"events": [
    {"event": "limit_placed", "unix_s": 1008, "asn": 64513, "link": "b-edge", "direction": "in"},
    {"event": "entry_named", "unix_s": 1008, "asn": 64512, "link": "a-edge", "direction": "in"},
    {"event": "entry_named", "unix_s": 1008.125, "asn": 64513, "link": "b-edge",
     "direction": "in"}]})");
  add_request("timeline", "timeline", 38,
              describe_timeline({.id = "alert-0"}, timeline, WallTime(1000s)));
  const IncidentReport incident = create_report().incidents.at(0);
  EXPECT_EQ(incident.timeline_named_s, 0.125);
  EXPECT_EQ(incident.named_s, 0.25);
}

TEST_F(TimingTest, TimelineExcusesNoLateOrMissingPoll) {
  add_request("timeline", "timeline", 38, Json::parse(R"({"entries": [
    {"asn": 64513, "link": "b-edge", "direction": "in", "named_s": 8.125}]})"));
  events_["incident"]["t_s"] = 19;
  EXPECT_THAT(list_broken_promises(), testing::Contains("deadline"));
  events_.erase("incident");
  EXPECT_EQ(create_report().incidents.at(0).timeline_named_s, std::nullopt);
}

TEST_F(TimingTest, IncidentWithoutALimitIsUnfinished) {
  events_.erase("rule");
  for (const PhaseReport& phase : create_report().timing.phases) {
    EXPECT_EQ(phase.unfinished_count, phase.name.find("limit") != std::string::npos) << phase.name;
  }
}

TEST_F(TimingTest, ActivityCountsOnlyFromTheAlertUntilTheLimits) {
  events_["activity"] = Json::parse(R"({"event": "activity", "start_s": 7, "t_s": 9,
    "busy_s": 4, "idle_s": 12, "steal_s": 0,
    "roles": {"manager": {"process_count": 4, "cpu_s": 2}}})");
  const TimingReport timing = create_report().timing;
  EXPECT_EQ(timing.host_busy_s, 1);
  EXPECT_EQ(timing.roles.at("manager").process_s, 2);
  EXPECT_EQ(timing.roles.at("manager").sums.at("cpu_s"), 0.5);
}

TEST_F(TimingTest, ReportsAnAlertThatTheLabSentLate) {
  EXPECT_EQ(format_lateness(create_report().timing), "");
  scenario_["alerts"][0]["at_s"] = 7;
  EXPECT_THAT(format_report(create_report()), testing::HasSubstr("alerts by 1.00 s"));
}

}  // namespace
}  // namespace bifrost::lab
