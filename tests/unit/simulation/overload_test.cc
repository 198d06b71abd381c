// Every daemon of an alliance gets little CPU time while a burst of alerts arrives.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/schedule_check.h"

namespace bifrost::simulation {
namespace {

using lab::Json;

constexpr int kIncidentCount = 6;
constexpr double kOverloadEndSeconds = 45;

// Each daemon runs for 50 ms in every `period_ms` or slightly more.
lab::Report play_overload(double period_ms) {
  spdlog::set_level(spdlog::level::off);
  Json scenario = Json::parse(R"({"duration_s": 60, "warm_up_s": 10, "round_trip_ms": 20,
    "networks": [{"asn": 64512, "prefixes": ["198.18.0.0/22"]}, {"asn": 64513}, {"asn": 64514}],
    "links": [{"id": "a-b", "ends": [{"asn": 64512}, {"asn": 64513}]},
              {"id": "b-c", "ends": [{"asn": 64513}, {"asn": 64514}]},
              {"id": "a-victim", "ends": [{"asn": 64512}]}, {"id": "b-edge", "ends": [{"asn": 64513}]},
              {"id": "c-edge", "ends": [{"asn": 64514}]}]})");
  for (int index = 0; index < kIncidentCount; ++index) {
    const std::string victim = fmt::format("198.18.0.{}", index + 1);
    Json flood = {{"attack", true}, {"destination", victim}, {"pps", 200}, {"start_s", 2}};
    flood["paths"][0]["links"] = {"c-edge", "b-c", "a-b", "a-victim"};
    Json clients = {{"destination", victim}, {"pps", 20}};
    clients["paths"][0]["links"] = {"b-edge", "a-b", "a-victim"};
    for (const Json& flow : {flood, clients}) scenario["flows"].push_back(flow);
    scenario["alerts"].push_back(
        {{"at_s", 5}, {"asn", 64512}, {"destination", victim}, {"vector", "tcp_syn"}});
  }
  for (const char* target :
       {"manager:64512/0", "manager:64512/1", "manager:64513/0", "manager:64513/1",
        "manager:64514/0", "manager:64514/1", "enforcer:64514", "probe:a-victim@64512",
        "probe:b-edge@64513", "probe:c-edge@64514"}) {
    scenario["faults"].push_back({{"action", "slow"},
                                  {"target", target},
                                  {"at_s", 1},
                                  {"until_s", kOverloadEndSeconds},
                                  {"value", 50},
                                  {"period_ms", period_ms *= 1.03}});
  }
  return check_schedule(scenario).value().report;
}

TEST(OverloadTest, LimitsEveryFloodOnceItEndsAndNoInnocentLink) {
  for (const double period_ms : {500, 2000, 6000}) {
    SCOPED_TRACE(period_ms);
    const lab::Report report = play_overload(period_ms);
    for (const lab::Violation& violation : report.violations) {
      EXPECT_EQ(violation.promise, "deadline") << violation.message;
    }
    EXPECT_EQ(report.innocent_limit_count, 0);
    ASSERT_EQ(report.incidents.size(), kIncidentCount);
    for (const lab::IncidentReport& incident : report.incidents) {
      EXPECT_LT(incident.entries.at(0).limited_s.value_or(INFINITY), kOverloadEndSeconds);
    }
  }
}

TEST(OverloadTest, KnownIssueSlowAllianceMissesDeadlines) {
  const size_t miss_count =
      std::ranges::count(play_overload(2000).violations, "deadline", &lab::Violation::promise);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(miss_count, 0), "miss_count");
}

}  // namespace
}  // namespace bifrost::simulation
