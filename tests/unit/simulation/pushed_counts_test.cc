// Several incidents of one victim's member, whose floods enter two members away.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/schedule_check.h"
#include "tests/support/counter_watcher.h"

namespace bifrost::simulation {
namespace {

constexpr int kVictimCount = 6;

lab::Json make_flood(int victim_index, double pps, double start_s) {
  lab::Json flood = {{"attack", true},
                     {"destination", fmt::format("198.18.{}.1", victim_index)},
                     {"pps", pps},
                     {"start_s", start_s}};
  flood["paths"][0]["links"] = {"c-edge", "b-c", "a-b", "a-victim"};
  return flood;
}

lab::Json make_steady_floods(int victim_count) {
  spdlog::set_level(spdlog::level::off);
  lab::Json scenario = lab::Json::parse(R"({"duration_s": 110, "round_trip_ms": 20,
    "networks": [{"asn": 64512, "prefixes": ["198.18.0.0/21"]}, {"asn": 64513}, {"asn": 64514}],
    "links": [{"id": "a-b", "ends": [{"asn": 64512}, {"asn": 64513}]},
              {"id": "b-c", "ends": [{"asn": 64513}, {"asn": 64514}]},
              {"id": "a-victim", "ends": [{"asn": 64512}]}, {"id": "c-edge", "ends": [{"asn": 64514}]}]})");
  for (int index = 0; index < victim_count; ++index) {
    scenario["flows"].push_back(make_flood(index, 500, 2));
    scenario["alerts"].push_back({{"at_s", 5 + index},
                                  {"asn", 64512},
                                  {"destination", scenario["flows"].back()["destination"]},
                                  {"vector", "tcp_syn"}});
  }
  return scenario;
}

std::vector<lab::Json> list_rule_changes(const lab::Json& scenario, const std::string& action) {
  std::vector<lab::Json> events = run_simulation(lab::parse_scenario(scenario).value());
  std::erase_if(events, [&](const lab::Json& event) {
    return event["event"] != "rule" || event["action"] != action;
  });
  return events;
}

TEST(PushedCountsTest, IncidentsShareTheirReportsAndRenewals) {
  const CounterWatcher reports("count_reports_total");
  const CounterWatcher batches("renewal_batches_total");
  // Each pair of replicas has its own reports.
  lab::Json scenario = make_steady_floods(kVictimCount);
  for (lab::Json& network : scenario["networks"]) network["manager_count"] = 1;
  const size_t renewal_count = list_rule_changes(scenario, "renew").size();
  EXPECT_GE(renewal_count, 4 * kVictimCount);
  // One each 10 s, and a few for each incident while its rates settle.
  EXPECT_THAT(reports.get_increase(),
              testing::AllOf(testing::Ge(10), testing::Le(11 + 3 * kVictimCount)));
  EXPECT_THAT(batches.get_increase(), testing::AllOf(testing::Ge(4), testing::Le(11)));
}

// The limit hides the rise from the victim, and the tolerated rate follows the flood's.
TEST(PushedCountsTest, RiseBehindALimitIsReportedBeforeThePeriodEnds) {
  for (const double start_s : {51, 54, 57}) {
    lab::Json scenario = make_steady_floods(1);
    scenario["flows"].push_back(make_flood(0, 5000, start_s));
    const std::vector<lab::Json> renewals = list_rule_changes(scenario, "renew");
    const auto raised =
        std::ranges::find_if(renewals, [](auto& rule) { return rule["rate_pps"] > 6; });
    ASSERT_NE(raised, renewals.end());
    EXPECT_LT((*raised)["t_s"], start_s + 2.5);
  }
}

TEST(PushedCountsTest, LimitOutlastsTheFailureOfAnyManager) {
  for (const char* target : {"manager:64514/0", "manager:64514/1", "manager:64513/0",
                             "manager:64512/0", "manager:64512/1"}) {
    lab::Json scenario = make_steady_floods(1);
    scenario["faults"].push_back({{"action", "pause"}, {"target", target}, {"at_s", 31}});
    const std::vector<lab::Json> renewals = list_rule_changes(scenario, "renew");
    double previous_s = 5;
    for (const lab::Json& renewal : renewals)
      EXPECT_LT(renewal["t_s"].get<double>() - std::exchange(previous_s, renewal["t_s"]), 30)
          << target;
    EXPECT_GT(previous_s, 80) << target;
  }
}

}  // namespace
}  // namespace bifrost::simulation
