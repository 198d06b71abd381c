// Schedules in which the probes observe the same for ground truths that need opposite decisions.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/schedule_check.h"

namespace bifrost::simulation {
namespace {

using lab::Json;

class AmbiguousScheduleTest : public testing::Test {
 protected:
  AmbiguousScheduleTest() { spdlog::set_level(spdlog::level::off); }

  void add_udp_flow(const char* link, Json flow) {
    flow.update({{"destination", "198.18.0.1"}, {"vector", "udp"}});
    flow["paths"][0]["links"] = {link, "victim"};
    scenario_["flows"].push_back(std::move(flow));
  }

  lab::Report play_scenario() const { return check_schedule(scenario_).value().report; }

  Json scenario_ = Json::parse(R"({"duration_s": 45, "warm_up_s": 15, "verdict_policy": "strict",
    "networks": [{"asn": 64512, "prefixes": ["198.18.0.0/22"]}],
    "links": [{"id": "victim", "kind": "customer", "ends": [{"asn": 64512}]},
              {"id": "probed", "ends": [{"asn": 64512}]},
              {"id": "unprobed", "ends": [{"asn": 64512, "probe": false}]}],
    "alerts": [{"at_s": 6, "asn": 64512, "destination": "198.18.0.1", "vector": "udp"}]})");
  const Json reflection_ = {{"attack", true}, {"pps", 800}, {"start_s", 4}, {"source_port", 123}};
};

// In this test and the next, the probe of "probed" gets 100 pps until 2 s and nothing afterwards,
// and that of "victim" gets the same flows. No rule precedes the decision, so no counter differs.
TEST_F(AmbiguousScheduleTest, OutboundLinkIsDueAfterAProbedLinkHasFailed) {
  add_udp_flow("probed", {{"pps", 100}, {"stop_s", 2}});
  add_udp_flow("unprobed", {{"pps", 100}, {"start_s", 2}});
  add_udp_flow("unprobed", reflection_);
  const lab::Report report = play_scenario();
  EXPECT_THAT(report.violations, testing::IsEmpty());
  const lab::EntryReport& entry = report.incidents.at(0).entries.at(0);
  EXPECT_EQ(entry.exemption, "");
  EXPECT_LT(entry.limited_s.value_or(INFINITY), 10);
}

TEST_F(AmbiguousScheduleTest, KnownIssueLongMirrorStallGetsTheOutboundLinkLimited) {
  add_udp_flow("probed", {{"pps", 100}});
  add_udp_flow("probed", reflection_);
  scenario_["faults"][0] = {
      {"action", "hold_mirror"}, {"target", "probe:probed@64512"}, {"at_s", 2}, {"until_s", 40}};
  const size_t wrong_count =
      std::ranges::count(play_scenario().violations, "P2", &lab::Violation::promise);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wrong_count, 0), "wrong_count");
}

// L2 (c) protects a crowd of this rate beside the reflection.
TEST_F(AmbiguousScheduleTest, KnownIssueCopyingFloodInTheBandIsNotLimited) {
  add_udp_flow("probed", {{"pps", 100}});
  add_udp_flow("probed", {{"attack", true}, {"pps", 500}, {"start_s", 4}});
  add_udp_flow("unprobed", reflection_);
  const lab::Report report = play_scenario();
  const auto& entries = report.incidents.at(0).entries;
  const auto entry = std::ranges::find(entries, "probed", &lab::EntryReport::link);
  ASSERT_NE(entry, entries.end());
  EXPECT_TRUE(entry->is_in_band);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(entry->limited_s), "limited_s");
}

}  // namespace
}  // namespace bifrost::simulation
