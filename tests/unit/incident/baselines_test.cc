// Onsets and baselines when histories are missing, short or changed by limits.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class BaselineTest : public IncidentTest {
 protected:
  void restart_probe(const std::string& end) {
    kill_probe(end);
    start_probe(end);
  }

  void expect_rates_below(double max_pps) {
    for (const Rule& rule : get_rules()) EXPECT_LT(rule.rate.pps, max_pps) << rule.match.link.value;
  }
};

TEST_F(BaselineTest, FirstStageIsFoundWithoutVictimHistory) {
  add_flow(kFromD2, 100);
  start_alliance();
  add_flow(kFromC, 3000);
  run_for(8s);
  add_flow(kFromD, 3000);
  run_for(2s);
  restart_probe("a-victim@a");
  open_incident();
  run_for(2s);
  expect_limits_throughout({"c-edge", "d-edge"}, 10s);
  expect_rates_below(50);
}

TEST_F(BaselineTest, StageBeforeVictimHistoryReplacesStoredBaseline) {
  add_flow(kFromD2, 100);
  start_alliance();
  add_flow(kFromC, 2000);
  run_for(3s);
  restart_probe("a-victim@a");
  restart_probe("c-edge@c");
  run_for(8s);
  add_flow(kFromD, 4000);
  open_incident();
  run_for(2s);
  expect_limits_throughout({"c-edge", "d-edge"}, 10s);
  EXPECT_LT(get_view(1).baseline_rate.value().pps, 150);
}

TEST_F(BaselineTest, LegitimateRiseInVictimHistoryIsNotStage) {
  start_alliance();
  add_flow(kFromD, 1000);
  run_for(20s);
  add_flow(kFromC, 3000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge"}, 20s);
}

TEST_F(BaselineTest, ExpiryOfLimitsIsNotOnset) {
  add_flow(kFromD2, 200);
  start_alliance();
  add_flow(kFromC, 3000);
  add_flow(kFromD, 80);
  open_incident();
  run_for(15s);
  kill_managers('a');
  run_for(100s);
  start_managers('a');
  run_for(8s);
  expect_limits_throughout({"c-edge", "d-edge"}, 10s);
  expect_rates_below(50);
}

TEST_F(BaselineTest, OutboundLinkDatesFloodFromUnprobedEdge) {
  unprobed_ends_ = {"b-edge@b", "a-b@a"};
  add_flow(kFromD, 300);
  start_alliance();
  add_flow(kFromB, 3000);
  run_for(2s);
  restart_probe("a-victim@a");
  run_for(8s);
  open_incident();
  run_for(2s);
  expect_limits_throughout({"a-b"}, 10s);
}

TEST_F(BaselineTest, BaselineWithoutOnsetIsUnknown) {
  add_flow(kFromD, 100);
  start_alliance();
  add_flow({"a-edge", "a-victim"}, 3000);
  run_for(2s);
  for (const std::string end : {"a-edge@a", "a-victim@a", "d-edge@d"}) restart_probe(end);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"a-edge"}, 20s);
}

TEST_F(BaselineTest, OnlyEntryDatesFloodOlderThanVictimHistory) {
  unprobed_ends_ = {"a-b@a"};
  add_flow(kFromD, 50);
  start_alliance();
  add_flow(kFromB, 1000);
  run_for(2s);
  restart_probe("a-victim@a");
  run_for(70s);
  open_incident();
  run_for(2s);
  expect_limits_throughout({"b-edge"}, 10s);
}

TEST_F(BaselineTest, InventedOnsetLimitsNoOtherMember) {
  add_flow(kFromD, 300);
  add_flow(kFromC, 300);
  start_alliance();
  run_for(60s);
  edit_answers('c', [](wire::QueryAnswer& answer, size_t) {
    for (wire::LinkResult& link : *answer.mutable_links()) {
      for (wire::DirectionResult& result : *link.mutable_results()) {
        result.mutable_rates()->set_onset_age_ms(600'000);
        result.mutable_rates()->set_pre_onset_pps(0);
      }
    }
  });
  open_incident();
  expect_limits_throughout({}, 10s);
}

}  // namespace
}  // namespace bifrost
