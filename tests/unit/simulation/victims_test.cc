#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/report/victim_outcome.h"
#include "tests/simulation/simulation.h"

namespace bifrost::simulation {
namespace {

// Plays `victim_case` at a fiftieth of its rates.
lab::VictimOutcome play_victim(const lab::VictimCase& victim_case, const char* verdict_policy) {
  constexpr double kRateScale = 50;
  lab::Json document = lab::build_victim_scenario(victim_case, kRateScale);
  document["verdict_policy"] = verdict_policy;
  const lab::Scenario scenario = lab::parse_scenario(document).value();
  return lab::measure_victim_outcome(scenario, run_simulation(scenario));
}

bool meets_goal(uint64_t seed, std::string_view goal) {
  const lab::VictimCase victim_case = lab::generate_victim_case(seed);
  return lab::check_victim_goals(victim_case, play_victim(victim_case, "gated")).at(goal);
}

void expect_all_goals(const lab::VictimCase& victim_case, const char* verdict_policy) {
  const lab::VictimOutcome outcome = play_victim(victim_case, verdict_policy);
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

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedVictimTest,
                         testing::Values(31, 38, 70, 1067, 1120, 1126, 1200, 5099, 5134, 6046, 6164,
                                         6207));

// A crowd outside the alert's vector loads the link too, and leaves less of it to the flood's rule.
TEST(VictimTest, RuleLeavesTheLinkToACrowdOutsideTheIncident) {
  expect_all_goals(lab::generate_mixed_victim_case(77026), "gated");
}

// The service doubles the victim's UDP packets, and only `capacity_bps` is declared.
TEST(VictimTest, NewServiceWithinTheDeclaredLinkCapacityGetsNoRule) {
  expect_all_goals(lab::generate_mixed_victim_case(77068), "gated");
}

// The victim's link could carry this random UDP flood, which resembles its calls.
TEST(VictimTest, KnownIssueRuleWithoutACapacityHarmsAVictimThatCouldServeTheFlood) {
  const bool is_harmless = meets_goal(6256, "no_harm");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_harmless), "is_harmless");
}

// The route is asymmetric, and the copied queries are under 8 times the resolver's earlier peak.
TEST(VictimTest, KnownIssueCopyingFloodBesideASignatureKeepsTheVictimSaturated) {
  const bool is_restored = meets_goal(6078, "not_saturated");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_restored), "is_restored");
}

}  // namespace
}  // namespace bifrost::simulation
