#include "tests/simulation/shrinker.h"

#include <gtest/gtest.h>

namespace bifrost::simulation {
namespace {

TEST(ShrinkerTest, KeepsOnlyWhatThePredicateNeeds) {
  lab::Json document = lab::Json::parse(R"({
    "duration_s": 15,
    "networks": [{"asn": 1, "max_rules": 2}, {"asn": 2}],
    "links": [{"id": "victim", "ends": [{"asn": 1, "clock_skew_ms": 5}]},
              {"id": "near", "ends": [{"asn": 1, "probe": false}]},
              {"id": "member", "ends": [{"asn": 1}, {"asn": 2}]},
              {"id": "far", "ends": [{"asn": 2}]}],
    "flows": [{"id": "other", "destination": "198.18.0.1", "pps": 10,
               "paths": [{"links": ["near", "victim"]}]},
              {"attack": true, "destination": "198.18.0.1", "pps": 2000,
               "paths": [{"share": 3, "links": ["far", "member", "victim"]},
                         {"links": ["near", "victim"]}]}],
    "alerts": [{"asn": 1, "destination": "198.18.0.1", "samples": {}}],
    "traces": [{"at_s": 5, "flow": "other"}],
    "faults": [{"action": "kill", "target": "manager:2"}]})");
  shrink_scenario(document, [](const lab::Scenario& scenario) {
    return !scenario.alerts.empty() && !scenario.has_probe(Asn{1}, "near") &&
           !scenario.flows.empty() && scenario.flows.back().is_attack &&
           scenario.flows.back().paths.back().hops[0].inbound_link == "near";
  });
  EXPECT_EQ(document, lab::Json::parse(R"({
    "duration_s": 15,
    "networks": [{"asn": 1}],
    "links": [{"id": "victim", "ends": [{"asn": 1}]},
              {"id": "near", "ends": [{"asn": 1, "probe": false}]}],
    "flows": [{"attack": true, "destination": "198.18.0.1", "pps": 500,
               "paths": [{"links": ["near", "victim"]}]}],
    "alerts": [{"asn": 1, "destination": "198.18.0.1"}]})"));
}

TEST(ShrinkerTest, ViolationsMayDifferInTimesButNotInLinks) {
  const lab::Violation violation{"P2", "AS1 link x1 (in) was limited at 1.45 s"};
  EXPECT_TRUE(is_same_violation(violation, {"P2", "AS1 link x1 (in) was limited at 12.00 s"}));
  EXPECT_FALSE(is_same_violation(violation, {"P2", "AS1 link x2 (in) was limited at 1.45 s"}));
  EXPECT_FALSE(is_same_violation(violation, {"rate", violation.message}));
}

}  // namespace
}  // namespace bifrost::simulation
