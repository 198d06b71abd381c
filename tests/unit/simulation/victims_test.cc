#include <gtest/gtest.h>

#include "lab/report/victim_outcome.h"
#include "tests/simulation/simulation.h"

namespace bifrost::simulation {
namespace {

// Returns the goals that the named case misses at a fiftieth of its rates.
std::vector<std::string_view> list_missed_goals(std::string_view name) {
  constexpr double kRateScale = 50;
  const std::vector<lab::VictimCase> cases = lab::list_named_victim_cases();
  const lab::VictimCase& victim_case = *std::ranges::find(cases, name, &lab::VictimCase::name);
  const lab::Scenario scenario =
      lab::parse_scenario(lab::build_victim_scenario(victim_case, kRateScale)).value();
  const lab::VictimOutcome outcome =
      lab::measure_victim_outcome(scenario, run_simulation(scenario));
  std::vector<std::string_view> goals;
  for (const auto& [goal, is_met] : lab::check_victim_goals(victim_case, outcome)) {
    if (!is_met) goals.push_back(goal);
  }
  return goals;
}

class NamedVictimTest : public testing::TestWithParam<const char*> {};

TEST_P(NamedVictimTest, MeetsAllGoals) {
  EXPECT_EQ(list_missed_goals(GetParam()), std::vector<std::string_view>());
}

INSTANTIATE_TEST_SUITE_P(Cases, NamedVictimTest,
                         testing::Values("cgnat-random-udp", "dns-queries", "vpn-random-ports",
                                         "web-crowd", "copied-syns"));

}  // namespace
}  // namespace bifrost::simulation
