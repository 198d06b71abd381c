#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/simulation.h"

namespace bifrost::simulation {
namespace {

// Three hosts get 300 pps each through a member with two rules, so one rule covers the last two.
// The last one's incident is closed at 40 s. Returns the events from then on.
std::vector<lab::Json> play_close_of_aggregated_host() {
  spdlog::set_level(spdlog::level::off);
  lab::Json scenario = lab::Json::parse(R"({"duration_s": 45, "warm_up_s": 15,
    "networks": [{"asn": 64512, "prefixes": ["198.18.0.0/22"]}, {"asn": 64513, "max_rules": 2}],
    "links": [{"id": "a-b", "ends": [{"asn": 64512}, {"asn": 64513}]},
              {"id": "a-victim", "ends": [{"asn": 64512}]}, {"id": "b-edge", "ends": [{"asn": 64513}]}]})");
  for (const char* host : {"198.18.0.1", "198.18.0.2", "198.18.0.3"}) {
    lab::Json flood = {{"attack", true}, {"destination", host}, {"pps", 300}, {"start_s", 2}};
    flood["paths"][0]["links"] = {"b-edge", "a-b", "a-victim"};
    scenario["flows"].push_back(flood);
    scenario["alerts"].push_back(
        {{"at_s", 4}, {"asn", 64512}, {"destination", host}, {"vector", "tcp_syn"}});
  }
  scenario["alerts"].back()["close_s"] = 40;
  std::vector<lab::Json> events = run_simulation(lab::parse_scenario(scenario).value());
  std::erase_if(events, [](const lab::Json& event) { return event.at("t_s") < 40; });
  return events;
}

const lab::Json& find_event(const std::vector<lab::Json>& events, const lab::Json& fields) {
  for (const lab::Json& event : events) {
    lab::Json updated = event;
    updated.update(fields);
    if (updated == event) return event;
  }
  throw std::runtime_error("no event has " + fields.dump());
}

TEST(AggregatesTest, SlowAlertsOfHostsWithinTheirBudgetsOpenAnAggregate) {
  spdlog::set_level(spdlog::level::off);
  lab::Json scenario = lab::Json::parse(R"({
    "duration_s": 30, "warm_up_s": 15, "verdict_policy": "gated",
    "networks": [{"asn": 64512, "prefixes": ["198.18.0.0/22"]}, {"asn": 64513}],
    "links": [{"id": "a-b", "ends": [{"asn": 64512}, {"asn": 64513}]},
              {"id": "a-victim", "ends": [{"asn": 64512}]},
              {"id": "b-edge", "ends": [{"asn": 64513}]}]})");
  for (int index = 0; index < 16; ++index) {
    const std::string host = "198.18.1." + std::to_string(index);
    lab::Json flood = {
        {"attack", true}, {"destination", host}, {"vector", "udp"}, {"pps", 15}, {"start_s", 2}};
    flood["paths"][0]["links"] = {"b-edge", "a-b", "a-victim"};
    scenario["flows"].push_back(flood);
    scenario["alerts"].push_back(
        {{"at_s", 4 + index}, {"asn", 64512}, {"destination", host}, {"vector", "udp"}});
  }
  EXPECT_NO_THROW(find_event(run_simulation(lab::parse_scenario(scenario).value()),
                             {{"action", "install"}, {"destination", "198.18.1.0/28"}}));
}

TEST(AggregatesTest, KnownIssueHostBehindAnAggregateReportsOnlyThePassedRate) {
  const double offered_pps = find_event(play_close_of_aggregated_host(), {{"event", "close"}})
                                 .at("body")
                                 .at("offered_pps");
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(offered_pps, 300, 60), "offered_pps");
}

TEST(AggregatesTest, KnownIssueCloseOfOneHostInterruptsTheLimitOfAnother) {
  const std::vector<lab::Json> events = play_close_of_aggregated_host();
  const double removed_s = find_event(events, {{"action", "remove"}}).at("t_s");
  const double installed_s = find_event(events, {{"action", "install"}}).at("t_s");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(installed_s, removed_s), "installed_s");
}

}  // namespace
}  // namespace bifrost::simulation
