#include "tests/simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "lab/scenario/json_reader.h"
#include "tests/simulation/world.h"
#include "tests/unit/simulation/policies.h"

namespace bifrost::simulation {
namespace {

TEST(SimulationTest, SameSeedGivesSameHistory) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const lab::Scenario scenario = lab::parse_scenario(generate_schedule(seed)).value();
    const std::vector<lab::Json> history = run_simulation(scenario);
    EXPECT_GT(history.size(), 100) << "seed " << seed;
    EXPECT_TRUE(run_simulation(scenario) == history) << "seed " << seed;
  }
}

TEST(SimulationTest, RandomStreamsAreIndependent) {
  const lab::Scenario scenario;
  World world(scenario);
  World other_world(scenario);
  const uint64_t additional_draw = other_world.get_random_stream("b")();
  const uint64_t expected = world.get_random_stream("a")();
  EXPECT_EQ(other_world.get_random_stream("a")(), expected);
  EXPECT_NE(additional_draw, expected);
}

// Each of these scenarios broke a promise in 0.2.0 without any fault.
TEST(SimulationTest, ScenarioFilesBreakNoPromise) {
  for (const auto& file : std::filesystem::directory_iterator("tests/unit/simulation/scenarios")) {
    SCOPED_TRACE(file.path());
    lab::Json document = lab::load_json(file.path()).value();
    document["seed"] = 1;
    expect_no_violation_under_each_policy(document);
  }
}

// The docs, the journal and the regression tests identify scenarios by their seeds.
TEST(SimulationTest, SeedsKeepTheirScenarios) {
  using enum ScheduleFamily;
  const std::map<ScheduleFamily, size_t> expected_value_counts = {
      {kDefault, 14227},   {kFocused, 14365}, {kEarly, 6518},    {kVaried, 8338},
      {kIrregular, 7037},  {kRestart, 6946},  {kClients, 7491},  {kFloods, 7161},
      {kVisibility, 6656}, {kBacklog, 7233},  {kOperator, 6904}, {kDegraded, 7314},
      {kLong, 5518}};
  for (const auto& [family, expected_count] : expected_value_counts) {
    size_t value_count = 0;
    for (uint64_t seed = 1; seed <= 50; ++seed) {
      const lab::Json document = generate_schedule(seed, family);
      EXPECT_TRUE(lab::parse_scenario(document)) << "seed " << seed;
      value_count += nlohmann::json(document).flatten().size();
    }
    EXPECT_EQ(value_count, expected_count);
  }
}

TEST(SimulationTest, FrozenVictimProbeDelaysOnlyTheFirstSurvey) {
  const lab::Json document = lab::Json::parse(R"({
    "duration_s": 15, "limit_deadline_s": 4,
    "networks": [{"asn": 1, "prefixes": ["198.18.0.0/22"]}],
    "links": [{"id": "victim", "kind": "customer", "ends": [{"asn": 1}]},
              {"id": "edge", "kind": "external", "ends": [{"asn": 1}]}],
    "flows": [{"attack": true, "destination": "198.18.0.1", "pps": 2000,
               "paths": [{"links": ["edge", "victim"]}]}],
    "alerts": [{"at_s": 3, "asn": 1, "destination": "198.18.0.1", "vector": "tcp_syn"}],
    "faults": [{"at_s": 2.9, "action": "pause", "target": "probe:victim@1"}]})");
  expect_no_violation_under_each_policy(document);
}

}  // namespace
}  // namespace bifrost::simulation
