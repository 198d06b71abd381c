#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "example_scenario.h"
#include "lab/cluster/budget.h"
#include "lab/scenario/generator.h"

namespace bifrost::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> resolve_path(const std::vector<std::string>& links) {
  const Scenario scenario = parse_changed_example("/flows/0/paths/0/links", links).value();
  std::vector<std::string> hops;
  for (const Hop& hop : scenario.flows[0].paths[0].hops) {
    hops.push_back(fmt::format("{}>{}>{}", hop.inbound_link, hop.asn, hop.outbound_link));
  }
  return hops;
}

TEST(ScenarioTest, ResolvesPathsToHops) {
  EXPECT_THAT(resolve_path({"b-edge", "a-b", "a-victim"}),
              ElementsAre("b-edge>AS64513>a-b", "a-b>AS64512>a-victim"));
  EXPECT_THAT(resolve_path({"b-edge", "b-exit", "a-edge", "a-victim"}),
              ElementsAre("b-edge>AS64513>b-exit", "a-edge>AS64512>a-victim"));
  EXPECT_THAT(resolve_path({"a-b", "a-victim"}),
              ElementsAre(">AS64513>a-b", "a-b>AS64512>a-victim"));
  EXPECT_THAT(resolve_path({"b-edge", "a-b"}), ElementsAre("b-edge>AS64513>a-b", "a-b>AS64512>"));
}

TEST(ScenarioTest, AsnWithDecimalPointIsNotDottedNotation) {
  EXPECT_EQ(parse_changed_example("/networks/0/asn", 64512.0).value().networks[0].asn, Asn{64512});
}

TEST(ScenarioTest, FlowsFromTheStartOfTheWarmUpPredateTheProbes) {
  const auto parse_flow = [](double start_s) {
    return parse_changed_example("/flows/0/start_s", start_s).value().flows[0];
  };
  EXPECT_TRUE(parse_flow(-5).predates_probes);
  EXPECT_FALSE(parse_flow(-4).predates_probes);
  EXPECT_FALSE(parse_flow(0).predates_probes);
  EXPECT_EQ(parse_flow(-4).count_packets(-5, 0), 4 * 45000);
}

TEST(ScenarioTest, ErrorsNameTheValueAndTheCause) {
  const std::vector<std::tuple<std::string, Json, std::string>> cases = {
      {"/duration_s", nullptr, "\"duration_s\" is required"},
      {"/networks/0/managers", 2, "/networks/0: unknown setting"},
      {"/networks/1/asn", 64512, "duplicate network AS64512"},
      {"/networks/0/manager_count", 1.5, "manager_count: expected an integer from 1 to 16"},
      {"/links/1/ends/0/asn", 1, "/links/1/ends/0/asn: unknown network AS1"},
      {"/links/1/kind", "member", "a member link needs two ends"},
      {"/flows/0/paths/0/links/1", "a-edge", "a-edge has no end at AS64513"},
      {"/flows/0/stop_s", 4, "/flows/0/stop_s: expected a number from 5"},
      {"/flows/0/source_prefixes/0", "2001:db8::/32", "address family"},
      {"/flows/0/start_s", -6, "/flows/0/start_s: expected a number from -5"},
      {"/flows/0/pulse/on_s", 1, "\"off_s\" is required"},
      {"/flows/0/headers/ttl", 256, "/flows/0/headers/ttl: expected an integer from 1 to 255"},
      {"/networks/0/rule_features", "bgp", "expected one of all, flowspec, none"},
      {"/actions/0/link", "a-edge", "a-edge has no end at AS64513"},
      {"/faults/0/action", "slow", "\"value\" is required"},
      {"/faults/0/action", "hold_mirror", "needs a probe"},
      {"/traces/0/flow", "other", "unknown flow"},
      {"/faults/0/target", "manager:64512/2", "unknown manager"},
      {"/faults/0/target", "probe:a-b@64513", "has no probe"},
      {"/faults/0/action", "step_clock", "\"value\" is required"}};
  for (const auto& [pointer, value, expected] : cases) {
    const Result<Scenario> scenario = parse_changed_example(pointer, value);
    ASSERT_FALSE(scenario) << pointer;
    EXPECT_THAT(scenario.error().message, HasSubstr(expected));
  }
}

TEST(ScenarioTest, ParsesJsonAsUsersSaveIt) {
  EXPECT_EQ(parse_json("\xEF\xBB\xBF{\r\n// comment\r\n\"a\": 1}\r\n").value().at("a"), 1);
  EXPECT_THAT(parse_json("{\n\n\"a\" 1}").error().message, HasSubstr("line 3"));
  EXPECT_THAT(parse_json(std::string(100000, '[') + std::string(100000, ']')).error().message,
              HasSubstr("nesting"));
}

TEST(ScenarioTest, ConnectsNetworksWithoutMemberLinks) {
  const Scenario scenario = parse_changed_example("/networks/2", {{"asn", 64514}}).value();
  EXPECT_EQ(scenario.count_hops(Asn{64513}).at(Asn{64514}), 2);
}

RC_GTEST_PROP(ScenarioTest, RejectsAnyValueOfTheWrongType, ()) {
  const Json leaves = load_json(kExampleScenarioFile)->flatten();
  const std::string pointer =
      std::next(leaves.begin(), *rc::gen::inRange<int>(0, std::ssize(leaves))).key();
  const Result<Scenario> scenario = parse_changed_example(pointer, Json::array({true}));
  RC_ASSERT(!scenario && scenario.error().message.starts_with(pointer));
}

RC_GTEST_PROP(GeneratorTest, GeneratesValidScenariosOfTheRequestedSize, (uint64_t seed)) {
  GeneratorOptions options{.network_count = *rc::gen::inRange(1, 30), .seed = seed};
  options.probe_count = options.network_count + *rc::gen::inRange(1, 200);
  options.incident_count = *rc::gen::inRange(0, 10);
  options.fault_count = *rc::gen::inRange(0, 20);
  const std::string text = format_scenario(generate_scenario(options).value());
  RC_ASSERT(text == format_scenario(generate_scenario(options).value()));

  const Result<Scenario> scenario = parse_scenario(parse_json(text).value());
  if (!scenario) RC_FAIL(scenario.error().message);
  int probe_count = 0;
  for (const LinkSpec& link : scenario->links) {
    probe_count += std::ranges::count_if(link.ends, &LinkEnd::has_probe);
  }
  RC_ASSERT(probe_count == *options.probe_count);
  RC_ASSERT(std::ssize(scenario->networks) == options.network_count);
  RC_ASSERT(std::ssize(scenario->alerts) == options.incident_count);
  RC_ASSERT(std::ssize(scenario->faults) == options.fault_count);
}

TEST(GeneratorTest, FloodsLargestEntryCarriesTheMostClients) {
  const Scenario scenario = parse_scenario(generate_scenario({}).value()).value();
  const auto find_largest_entry = [](const FlowSpec& flow) {
    std::map<std::string, double> shares;
    for (const PathSpec& path : flow.paths) shares[path.hops[0].inbound_link] += path.share;
    return std::ranges::max_element(shares, {}, [](const auto& entry) { return entry.second; })
        ->first;
  };
  ASSERT_TRUE(scenario.flows[0].is_attack && scenario.flows[1].has_clients());
  EXPECT_EQ(find_largest_entry(scenario.flows[0]), find_largest_entry(scenario.flows[1]));
}

TEST(BudgetTest, WarnsAboutTooFewCoresButDoesNotRefuse) {
  const auto estimate_incidents = [](int incident_count) {
    const Json document = generate_scenario({.incident_count = incident_count}).value();
    return estimate_resources(parse_scenario_text(document.dump(), "generated").value(), {});
  };
  const Resources needed = estimate_incidents(100);
  Resources available = needed;
  available.core_count = 2;
  EXPECT_TRUE(check_budget(needed, available));
  EXPECT_THAT(describe_core_shortage(needed, available),
              testing::Optional(HasSubstr("2 are available")));
  EXPECT_EQ(describe_core_shortage(estimate_incidents(1), available), std::nullopt);
}

TEST(BudgetTest, RefusesEachShortage) {
  const Resources needed = estimate_resources(load_scenario(kExampleScenarioFile).value(), {});
  EXPECT_TRUE(check_budget(needed, needed));
  for (const auto& [field, expected] : {std::pair(&Resources::thread_count, "threads"),
                                        std::pair(&Resources::descriptor_count, "descriptors"),
                                        std::pair(&Resources::memory_bytes, "memory")}) {
    Resources available = needed;
    available.*field /= 2;
    const Result<> result = check_budget(needed, available);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace bifrost::lab
