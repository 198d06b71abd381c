// Onsets and baselines when histories are missing, short or changed by limits.
#include "tests/support/memory_file_system.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class BaselineTest : public IncidentTest {
 protected:
  void restart_probe(const std::string& end) {
    kill_probe(end);
    start_probe(end);
  }

  void open_incident_with_rate(double observed_pps) {
    Alert alert = make_alert();
    alert.observed_rate = PacketRate{observed_pps};
    open_incident(alert);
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
  run_for(1s);
  expect_limits_throughout({"c-edge"}, 10s);
}

TEST_F(BaselineTest, BaselineBecomesCompleteWhenMissingProbeSeesNothing) {
  start_alliance();
  kill_probe("a-edge2@a");
  add_flow({"b-edge", "a-b", "a-edge"}, 3000, "198.18.0.2");
  add_flow({"c-edge", "b-c", "a-b", "a-edge"}, 200, "198.18.0.2");
  run_for(2s);
  restart_probe("c-edge@c");
  open_incident(make_alert("198.18.0.2"));
  run_for(1s);
  expect_limits_throughout({"b-edge"}, 3s);
  start_probe("a-edge2@a");
  run_for(8s);
  EXPECT_EQ(get_limited_links(), (Names{"b-edge", "c-edge"}));
}

TEST_F(BaselineTest, RestartedProbesDoNotConfirmFalseAlert) {
  add_flow({"a-edge", "a-victim"}, 1000);
  start_alliance();
  open_incident();
  for (int restart = 0; restart < 4; ++restart) {
    expect_limits_throughout({}, 7s);
    kill_probe("a-victim@a");
    kill_probe("a-edge@a");
    run_for(restart * 3s);
    start_probe("a-victim@a");
    start_probe("a-edge@a");
  }
  expect_limits_throughout({}, 7s);
}

TEST_F(BaselineTest, ReroutedLegitimateTrafficIsNotLimited) {
  Flow& legitimate = add_flow(kFromD, 400);
  start_alliance();
  add_flow(kFromC, 3000);
  legitimate.path = kFromB;
  open_incident();
  run_for(1s);
  for (int reroute = 0; reroute < 10; ++reroute) {
    expect_limits_throughout({"c-edge"}, 5500ms);
    legitimate.path = reroute % 2 == 0 ? kFromD : kFromD2;
  }
}

TEST_F(BaselineTest, TransitOnOutboundLinkWithoutHistoryIsNotFlood) {
  unprobed_ends_ = {"b-edge@b"};
  add_flow(kFromC, 300);
  start_alliance();
  add_flow(kFromD, 3000);
  open_incident();
  restart_probe("a-b@b");
  run_for(10s);
  Flow& flood = add_flow(kFromB, 3000);
  run_for(5s);
  ASSERT_EQ(get_limited_links(), (Names{"a-b", "d-edge"}));
  flood.pps = 0;
  run_for(70s);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
}

TEST_F(BaselineTest, ArchivedRatesShowFloodThatBeganDuringDowntime) {
  unprobed_ends_ = {"a-edge@a"};
  rate_disks_["a-victim@a"] = std::make_shared<MemoryFileSystem>();
  add_flow(kFromD, 400);
  start_alliance();
  kill_probe("a-victim@a");
  add_flow({"a-edge", "a-victim"}, 3000);
  run_for(20s);
  start_probe("a-victim@a");
  run_for(10s);
  open_incident();
  run_for(2s);
  expect_limits_throughout({"a-victim"}, 10s);
}

TEST_F(BaselineTest, HistoryWithinOnsetErrorIsNotBaseline) {
  rate_disks_["a-victim@a"] = std::make_shared<MemoryFileSystem>();
  add_flow(kFromD, 100);
  start_alliance();
  add_flow({"a-edge", "a-victim"}, 3000);
  kill_probe("a-victim@a");
  restart_probe("a-edge@a");
  run_for(20s);
  start_probe("a-victim@a");
  open_incident();
  run_for(2s);
  expect_limits_throughout({"a-edge"}, 10s);
}

TEST_F(BaselineTest, LaterStageDoesNotDateLimitedFlood) {
  start_alliance();
  add_flow({"a-edge", "a-victim"}, 3000);
  for (const std::string end : {"a-edge@a", "a-victim@a"}) restart_probe(end);
  open_incident();
  run_for(10s);
  add_flow(kFromC, 3000);
  run_for(6s);
  EXPECT_EQ(get_limited_links(), (Names{"a-edge", "c-edge"}));
  expect_rates_below(50);
}

TEST_F(BaselineTest, DetourDoesNotRaiseBoundOfLinkWithoutHistory) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_flow({"a-edge", "a-edge2", "b-edge", "a-b", "a-victim"}, 3000);
  add_flow(kFromD, 500);
  run_for(2s);
  for (const std::string end : {"d-edge@d", "a-victim@a"}) restart_probe(end);
  open_incident();
  run_for(8s);
  EXPECT_EQ(get_limited_links(), (Names{"a-edge", "d-edge"}));
}

TEST_F(BaselineTest, OutboundLinkThatDoublesIsNamedDespiteLegitimateTransit) {
  unprobed_ends_ = {"b-edge@b"};
  add_flow(kFromC, 200);
  start_alliance();
  add_flow(kFromD, 3000);
  add_flow(kFromB, 380);
  open_incident();
  run_for(8s);
  EXPECT_EQ(get_limited_links(), (Names{"a-b", "d-edge"}));
}

TEST_F(BaselineTest, FirstSecondOfFloodIsNotVictimBaseline) {
  add_flow(kFromD, 50);
  start_alliance();
  restart_probe("a-victim@a");
  run_for(650ms);
  add_flow(kFromB, 1500);
  add_flow(kFromC, 1500);
  run_for(400ms);
  restart_probe("c-edge@c");
  open_incident();
  run_for(3s);
  EXPECT_EQ(get_limited_links(), (Names{"b-edge", "c-edge"}));
}

TEST_F(BaselineTest, SteadyTrafficThatBypassesVictimProbesIsNotFlood) {
  unprobed_ends_ = {"a-victim@a", "a-d@a"};
  add_flow(kFromB, 20);
  add_flow(kFromD, 300);
  start_alliance();
  open_incident();
  for (int upload = 0; upload < 10; ++upload) {
    ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(1s)));
  }
  EXPECT_EQ(get_named_links(), Names{});
}

TEST_F(BaselineTest, VictimArchiveCorroboratesSingleMember) {
  unprobed_ends_ = {"a-b@a"};
  rate_disks_["a-victim@a"] = std::make_shared<MemoryFileSystem>();
  add_flow(kFromD, 300);
  start_alliance();
  kill_probe("a-victim@a");
  add_flow(kFromB, 1000);
  run_for(2s);
  start_probe("a-victim@a");
  run_for(70s);
  open_incident();
  run_for(2s);
  expect_limits_throughout({"b-edge"}, 5s);
}

TEST_F(BaselineTest, SmallPartOfFloodDoesNotDateIt) {
  add_flow(kFromD, 10);
  start_alliance();
  add_flow(kFromD2, 100);
  run_for(10s);
  add_flow(kFromD, 400);
  add_flow(kFromC, 4000);
  kill_probe("a-victim@a");
  kill_probe("a-b@a");
  open_incident();
  run_for(5s);
  expect_limits_throughout({"c-edge", "d-edge"}, 10s);
}

TEST_F(BaselineTest, RateThatPassesAlertFigureIsNotUndatedFlood) {
  add_flow(kFromD, 900);
  Flow& flood = add_flow(kFromB, 900);
  start_alliance();
  open_incident_with_rate(3000);
  flood.pps = 1500;
  expect_limits_throughout({}, 8s);
  flood.pps = 3900;
  run_for(4s);
  expect_limits_throughout({"b-edge"}, 5s);
}

TEST_F(BaselineTest, SteadyTrafficThatMatchesEarlyAlertAwaitsFlood) {
  add_flow(kFromD, 2200);
  start_alliance();
  open_incident_with_rate(3000);
  expect_limits_throughout({}, 1500ms);
  add_flow(kFromB, 3000);
  run_for(4s);
  expect_limits_throughout({"b-edge"}, 5s);
}

TEST_F(BaselineTest, ReturningVictimProbeCompletesBaseline) {
  unprobed_ends_ = {"a-edge@a"};
  add_flow({"a-edge", "a-victim"}, 50);
  start_alliance();
  const NodeId probe{get_asn('a'), Role::kProbe, "a-victim"};
  const auto connect_probe = [&](bool is_connected) {
    for (const std::string name : {"0", "1"}) {
      const NodeId manager{get_asn('a'), Role::kManager, name};
      is_connected ? network_.connect(manager, probe) : network_.disconnect(manager, probe);
    }
  };
  connect_probe(false);
  add_flow(kFromB, 3000);
  add_flow(kFromD, 200);
  run_for(1s);
  restart_probe("d-edge@d");
  open_incident();
  run_for(2s);
  expect_limits_throughout({"b-edge"}, 3s);
  connect_probe(true);
  run_for(8s);
  expect_limits_throughout({"b-edge", "d-edge"}, 5s);
}

TEST_F(BaselineTest, StoredRatesWithoutRiseAreBaseline) {
  unprobed_ends_ = {"a-edge@a"};
  rate_disks_["a-victim@a"] = std::make_shared<MemoryFileSystem>();
  add_flow({"a-edge", "a-victim"}, 600);
  start_alliance();
  kill_probe("a-victim@a");
  add_flow(kFromB, 3000);
  open_incident();
  run_for(10s);
  start_probe("a-victim@a");
  expect_limits_throughout({"b-edge"}, 20s);
}

TEST_F(BaselineTest, LegitimateDetourCountsOnceInPartialBaseline) {
  unprobed_ends_ = {"a-victim@a"};
  add_flow(kFromCViaD, 800);
  start_alliance();
  add_flow(kFromB, 1200);
  open_incident();
  run_for(3s);
  expect_limits_throughout({"b-edge"}, 5s);
}

TEST_F(BaselineTest, SteadyTrafficThatHasEndedIsNotFlood) {
  unprobed_ends_ = {"a-victim@a", "a-d@a"};
  Flow& legitimate = add_flow(kFromD, 300);
  start_alliance();
  const SampleSet samples = capture_delivered(1s);
  legitimate.pps = 0;
  open_incident();
  ASSERT_TRUE(get_service().add_samples(id_, samples));
  run_for(5s);
  EXPECT_EQ(get_named_links(), Names{});
}

TEST_F(BaselineTest, StoredSteadyRatesRefuteFalseAlert) {
  rate_disks_["a-edge@a"] = std::make_shared<MemoryFileSystem>();
  add_flow({"a-edge", "a-victim"}, 1000);
  start_alliance();
  for (const std::string end : {"a-edge@a", "a-victim@a"}) restart_probe(end);
  open_incident();
  expect_limits_throughout({}, 10s);
}

TEST_F(BaselineTest, LinkWithoutHistoryNeedsRiseOnItsPath) {
  add_flow({"a-edge", "a-victim"}, 900);
  start_alliance();
  add_flow(kFromB, 3000);
  add_flow(kFromD, 900);
  run_for(2s);
  for (const std::string end : {"a-edge@a", "a-victim@a", "d-edge@d"}) restart_probe(end);
  open_incident();
  run_for(2s);
  expect_limits_throughout({"b-edge", "d-edge"}, 10s);
}

TEST_F(BaselineTest, StoredRateOutweighsUnexplainedAlertFigure) {
  unprobed_ends_ = {"a-edge@a"};
  rate_disks_["a-victim@a"] = std::make_shared<MemoryFileSystem>();
  add_flow({"a-edge", "a-victim"}, 1200);
  start_alliance();
  kill_probe("a-victim@a");
  add_flow(kFromB, 3000);
  add_flow(kFromD, 3000);
  open_incident_with_rate(12'000);
  run_for(2s);
  start_probe("a-victim@a");
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"b-edge", "d-edge"}));
}

}  // namespace
}  // namespace bifrost
