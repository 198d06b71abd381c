#include <gmock/gmock.h>

#include "lab/report/victim_outcome.h"
#include "tests/simulation/simulation.h"

namespace bifrost::simulation {
namespace {

// Plays `victim_case` at a fiftieth of its rates.
void expect_all_goals(const lab::VictimCase& victim_case, const char* verdict_policy) {
  constexpr double kRateScale = 50;
  lab::Json document = lab::build_victim_scenario(victim_case, kRateScale);
  document["verdict_policy"] = verdict_policy;
  const lab::Scenario scenario = lab::parse_scenario(document).value();
  const lab::VictimOutcome outcome =
      lab::measure_victim_outcome(scenario, run_simulation(scenario));
  EXPECT_THAT(lab::check_victim_goals(victim_case, outcome),
              testing::Each(testing::Pair(testing::_, true)));
  EXPECT_THAT(outcome.innocent_links, testing::IsEmpty());
}

class NamedVictimTest : public testing::TestWithParam<std::tuple<const char*, const char*>> {};

TEST_P(NamedVictimTest, MeetsAllGoals) {
  const auto [name, verdict_policy] = GetParam();
  const std::vector<lab::VictimCase> cases = lab::list_named_victim_cases();
  expect_all_goals(*std::ranges::find(cases, name, &lab::VictimCase::name), verdict_policy);
}

INSTANTIATE_TEST_SUITE_P(Cases, NamedVictimTest,
                         testing::Combine(testing::Values("cgnat-random-udp", "dns-queries",
                                                          "vpn-random-ports", "web-crowd",
                                                          "copied-syns"),
                                          testing::Values("strict", "gated")));

// These have missed a goal. journal/realistic-victims.md gives the causes.
class GeneratedVictimTest : public testing::TestWithParam<uint64_t> {};

TEST_P(GeneratedVictimTest, MeetsAllGoalsWithTheGate) {
  expect_all_goals(lab::generate_victim_case(GetParam()), "gated");
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedVictimTest, testing::Values(31, 38, 1067, 1120, 1200));

}  // namespace
}  // namespace bifrost::simulation
