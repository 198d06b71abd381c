// What an operator's rates and exemptions do to the rules in force.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class OperatorSettingsTest : public IncidentTest {
 protected:
  void SetUp() override {
    traffic_.are_answers_visible = true;
    start_alliance();
    flood_.pps = 1500;
    open_incident();
    run_for(5s);
    ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  }

  void set_exempt_sources(const char* source = "192.0.2.0/24") {
    for (const int index : {0, 1}) {
      get_service(index).set_prefix_settings(
          {{.prefix = make_alert().filter.destination, .exempt_sources = {*parse_prefix(source)}}});
    }
  }

  Flow& clients_ = add_clients(kFromD, 300);
  Flow& flood_ = add_flow(kFromC, 0);
};

TEST_F(OperatorSettingsTest, RateIsAllThatARuleWithClassesPasses) {
  override_link("d-edge", LinkOverride::MODE_PINNED, 100);
  run_for(5s);
  EXPECT_NEAR(measure_delivered_pps(clients_, 10s), 100, 15);
}

TEST_F(OperatorSettingsTest, OrderWithoutRateIsSteadyAndNamesNoLink) {
  override_link("d-edge", LinkOverride::MODE_ORDERED);
  run_for(3s);
  for (int second = 0; second < 30; ++second) {
    ASSERT_LT(get_rule("d-edge").rate.pps, 10) << "second " << second;
    run_for(1s);
  }
  override_link("d-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(3s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(OperatorSettingsTest, ResetAfterRestartEndsPinAndNamesNoLink) {
  override_link("d-edge", LinkOverride::MODE_PINNED, 10);
  run_for(10s);
  kill_managers('a');
  start_managers('a');
  run_for(10s);
  override_link("d-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(3s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(OperatorSettingsTest, DriverThatLacksPinNeitherChangesNorNamesIt) {
  connect_replicas(false);
  run_for(8s);
  override_link("d-edge", LinkOverride::MODE_PINNED, 10);
  run_for(6s);
  for (int step = 0; step < 300; ++step) {
    ASSERT_EQ(get_rule("d-edge").rate.pps, 10) << "step " << step;
    run_for(100ms);
  }
  connect_replicas(true);
  override_link("d-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(5s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  for (const int index : {0, 1}) EXPECT_EQ(get_named_links(index), Names{"c-edge"});
}

TEST_F(OperatorSettingsTest, NewSignatureOnPinnedLinkHasThePinnedRateFromTheStart) {
  override_link("c-edge", LinkOverride::MODE_PINNED, 700);
  run_for(5s);
  add_flow(kFromC, 3000).spec.headers.tcp_window = 512;
  for (int step = 0; step < 10'000; ++step) {
    run_for(1ms);
    for (const Rule& rule : get_rules()) ASSERT_EQ(rule.rate.pps, 700);
  }
  EXPECT_EQ(get_rules().size(), 2);
}

TEST_F(OperatorSettingsTest, NewExemptionAppliesWithoutTheEntrysProbe) {
  kill_probe("c-edge@c");
  for (const char* source : {"192.0.2.0/24", "203.0.113.0/24"}) {
    set_exempt_sources(source);
    expect_limits_throughout({"c-edge"}, 5s);
    EXPECT_EQ(std::ranges::count(get_rule("c-edge").match.filter.pattern.excluded_sources,
                                 *parse_prefix(source)),
              1);
    expect_limits_throughout({"c-edge"}, 80s);
  }
  start_probe("c-edge@c");
  expect_limits_throughout({"c-edge"}, 40s);
  EXPECT_EQ(get_rule("c-edge").match.filter.pattern.excluded_sources.size(), 1);
}

TEST_F(OperatorSettingsTest, DropsKeepTheRuleWhileItsReplacementIsRefused) {
  traffic_.counts_drops = true;
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (!message.has_enforcer_request()) return true;
    for (auto& command : *message.mutable_enforcer_request()->mutable_commands()) {
      if (command.has_grant()) command.mutable_grant()->clear_has_evidence();
    }
    return true;
  });
  kill_probe("c-edge@c");
  set_exempt_sources();
  expect_limits_throughout({"c-edge"}, 120s);
}

TEST_F(OperatorSettingsTest, PinOutlastsNewExemptionAfterItsFlood) {
  override_link("c-edge", LinkOverride::MODE_PINNED);
  flood_.pps = 0;
  run_for(80s);
  set_exempt_sources();
  expect_limits_throughout({"c-edge"}, 70s);
}

}  // namespace
}  // namespace bifrost
