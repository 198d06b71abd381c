#include "lab/report/victim_outcome.h"

#include <gmock/gmock.h>

namespace bifrost::lab {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(VictimGeneratorTest, GeneratesValidScenariosAtProductionRates) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const Result<Scenario> scenario =
        parse_scenario(build_victim_scenario(generate_victim_case(seed)));
    ASSERT_TRUE(scenario) << scenario.error().message;
    double normal_pps = 0;
    double flood_pps = 0;
    for (const FlowSpec& flow : scenario->flows) {
      if (flow.predates_probes) normal_pps += flow.pps;
      if (flow.is_attack) flood_pps += flow.pps;
    }
    EXPECT_GE(normal_pps, 60'000);
    EXPECT_LE(normal_pps, 350'000);
    EXPECT_LE(flood_pps, 2'000'000);
  }
}

TEST(VictimOutcomeTest, ComparesTheCountsWithARunWithoutRules) {
  const VictimCase victim_case{.victim = VictimKind::kDns,
                               .link_headroom = 100,
                               .floods = {{FloodKind::kLargeUdp, 800'000, {{1, 1}, {2, 1}}}}};
  Json document = build_victim_scenario(victim_case, 100);
  document["links"][0].erase("capacity_bps");
  const std::vector<Json> events = Json::parse(R"([
    {"event": "rule", "link": "edge-1"}, {"event": "rule", "link": "edge-3"},
    {"event": "traffic", "start_s": 3, "flows": [
      {"flow": "large_udp", "offered_count": 8000, "dropped_count": 1,
       "drops": [{"link": "edge-2", "count": 1}]}]},
    {"event": "traffic", "start_s": 10, "flows": [
      {"flow": "large_udp", "offered_count": 8000, "dropped_count": 4000, "delivered_count": 4000,
       "unserved_count": 1600, "drops": [{"link": "edge-1", "count": 4000}]},
      {"flow": "queries", "offered_count": 1000, "dropped_count": 100, "delivered_count": 900,
       "unserved_count": 360}]}])");
  const VictimOutcome outcome = measure_victim_outcome(parse_scenario(document).value(), events);
  EXPECT_THAT(outcome.innocent_links, ElementsAre("edge-3"));
  EXPECT_THAT(outcome.missed_links, ElementsAre("edge-2"));
  EXPECT_DOUBLE_EQ(outcome.with_limits.flood_removed, 0.5);
  EXPECT_DOUBLE_EQ(outcome.with_limits.legitimate_limited, 0.1);
  EXPECT_DOUBLE_EQ(outcome.with_limits.legitimate_lost, 0.46);
  // The server answers 3,000 of 9,000 queries per second.
  EXPECT_NEAR(outcome.without_limits.legitimate_lost, 2.0 / 3, 0.02);
  EXPECT_THAT(check_victim_goals(victim_case, outcome),
              ElementsAre(Pair("clients_spared", false), Pair("flood_removed", false),
                          Pair("no_harm", true), Pair("no_innocent_limit", false),
                          Pair("not_saturated", false)));
}

}  // namespace
}  // namespace bifrost::lab
