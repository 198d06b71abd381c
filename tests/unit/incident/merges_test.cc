// A merge or a join changes nothing about the protection of an alerted destination.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using testing::Contains;
using testing::IsEmpty;

class MergeTest : public IncidentTest {
 protected:
  static constexpr const char* kHost = "198.18.0.1";
  static constexpr const char* kSubnet = "198.18.0.0/24";

  static Alert make_udp_alert(std::string_view destination) {
    Alert alert = make_alert(destination);
    alert.filter.vector = wire::VECTOR_UDP;
    return alert;
  }

  static std::string format_host(int index) { return fmt::format("198.18.0.{}", index); }

  Flow& add_udp_flow(const Path& path, double pps, std::string_view destination) {
    Flow& flow = add_flow(path, pps, destination);
    flow.spec.vector = wire::VECTOR_UDP;
    return flow;
  }

  // Submits `alert` for each of the first `count` hosts, and sets `id_` to the first one's id.
  void alert_hosts(int count, Alert alert = make_alert()) {
    for (int index = 0; index < count; ++index) {
      alert.filter.destination = parse_prefix(format_host(index)).value();
      const std::string id = submit_alert(alert).value().incident.id;
      if (index == 0) id_ = id;
    }
  }

  // "LINK DESTINATION" for each rule.
  Names list_rules() {
    Names rules;
    for (const Rule& rule : get_rules()) {
      rules.insert(fmt::format("{} {}", rule.match.link, rule.match.filter.destination));
    }
    return rules;
  }

  double get_rule_pps(std::string_view destination) {
    for (const Rule& rule : get_rules()) {
      if (rule.match.filter.destination == parse_prefix(destination)) return rule.rate.pps;
    }
    return -1;
  }

  void expect_rule_throughout(const std::string& rule, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms) {
      ASSERT_THAT(list_rules(), Contains(rule)) << "after " << to_seconds(elapsed) << " s";
      run_for(5ms);
    }
  }
};

TEST_F(MergeTest, LiftAndPinOfHostSurviveWiderAlert) {
  start_alliance();
  add_flow(kFromC, 2000);
  add_flow(kFromD, 2000);
  open_incident();
  run_for(2s);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  override_link("d-edge", LinkOverride::MODE_PINNED, 500);
  run_for(3s);
  ASSERT_TRUE(submit_alert(make_alert(kSubnet), 1));
  expect_limits_throughout({"d-edge"}, 15s);
  for (const Rule& rule : get_rules()) EXPECT_EQ(rule.rate.pps, 500);
  EXPECT_EQ(get_view().link_overrides.size(), 2);

  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  EXPECT_EQ(get_view().link_overrides.size(), 1);
}

TEST_F(MergeTest, PinOfHostNeitherWidensNorNamesItsLinkAndCanBeReset) {
  add_clients(kFromC, 1000);
  traffic_.are_answers_visible = true;
  start_alliance();
  open_incident();
  override_link("c-edge", LinkOverride::MODE_PINNED, 2000);
  run_for(3s);
  ASSERT_TRUE(submit_alert(make_alert(kSubnet)));
  run_for(70s);
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.1/32"});
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(70s);
  EXPECT_THAT(list_rules(), IsEmpty());
  EXPECT_THAT(get_named_links(), IsEmpty());
}

TEST_F(MergeTest, AggregateDoesNotCoverHostWithOverride) {
  start_alliance();
  Flow& lifted = add_flow(kFromC, 500, format_host(0));
  add_flow(kFromC, 7500, format_host(1)).host_count = 15;
  open_incident(make_alert(format_host(0)));
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  alert_hosts(16);
  run_for(5s);
  EXPECT_EQ(get_rules().size(), 15);
  EXPECT_GT(measure_delivered_pps(lifted, 2s), 400);
}

TEST_F(MergeTest, PrefixRuleForOtherFloodDoesNotReplaceHostRule) {
  add_udp_flow(kFromD, 1000, "198.18.0.2");
  add_udp_flow(kFromC, 20, kHost);
  start_alliance();
  run_for(12s);
  Flow& flood = add_udp_flow(kFromC, 3000, kHost);
  open_incident(make_udp_alert(kHost));
  add_udp_flow(kFromC, 5000, "198.18.0.200").spec.source_port = 123;
  run_for(5s);
  ASSERT_TRUE(submit_alert(make_udp_alert(kSubnet)));
  expect_rule_throughout("c-edge 198.18.0.1/32", 20s);
  EXPECT_THAT(list_rules(), Contains("c-edge 198.18.0.0/24"));
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
}

TEST_F(MergeTest, AggregateRuleForOtherFloodDoesNotReplaceHostRule) {
  add_udp_flow(kFromD, 1000, "198.18.0.2");
  add_udp_flow(kFromC, 20, kHost);
  start_alliance();
  run_for(12s);
  Flow& flood = add_udp_flow(kFromC, 1500, kHost);
  open_incident(make_udp_alert(kHost));
  Flow& reflection = add_udp_flow(kFromC, 7000, format_host(2));
  reflection.host_count = 14;
  reflection.spec.source_port = 123;
  run_for(5s);
  alert_hosts(16, make_udp_alert(kHost));
  expect_rule_throughout("c-edge 198.18.0.1/32", 80s);
  EXPECT_EQ(list_rules(), (Names{"c-edge 198.18.0.0/28", "c-edge 198.18.0.1/32"}));
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
}

TEST_F(MergeTest, HostAlertThatJoinsPrefixIsJudgedByHostCeiling) {
  add_udp_flow(kFromC, 4000, "198.18.0.2");
  add_udp_flow(kFromC, 20, kHost);
  start_alliance();
  run_for(12s);
  open_incident(make_udp_alert(kSubnet));
  Flow& flood = add_udp_flow(kFromC, 3000, kHost);
  run_for(3s);
  const IncidentChange change = submit_alert(make_udp_alert(kHost), 1).value();
  EXPECT_EQ(change.incident.id, id_);
  EXPECT_FALSE(change.is_new);
  run_for(5s);
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.1/32"});
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
  for (const int replica : {0, 1}) {
    EXPECT_EQ(get_named_links(replica), Names{"c-edge"});
    EXPECT_EQ(get_view(replica).findings.limits_size(), 1);
    EXPECT_EQ(get_service(replica).list_incidents().size(), 1);
  }

  kill_manager('a', 1);
  expect_limits_throughout({"c-edge"}, 70s);
  ASSERT_TRUE(close_incident());
  run_for(200ms);
  EXPECT_THAT(list_rules(), IsEmpty());
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(MergeTest, AlertWithoutVectorWidensIncidentThatHasOnlyLength) {
  start_alliance();
  Alert alert{.filter = {make_alert().filter.destination}, .infers_vector = true, .actor = "test"};
  alert.filter.upper_layer_length = 1400;
  open_incident(alert);
  add_flow(kFromC, 2000);
  alert.filter.upper_layer_length.reset();
  open_incident(alert);
  run_for(2s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(MergeTest, OverlappingIncidentsKeepTheirOwnRules) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident({.filter = {make_alert().filter.destination}, .infers_vector = true});
  run_for(2s);
  ASSERT_TRUE(submit_alert(make_alert(kSubnet))->is_new);
  expect_rule_throughout("c-edge 198.18.0.1/32", 30s);
}

TEST_F(MergeTest, NamedEntriesOfEndedFloodSurviveWiderAlert) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  flood.pps = 0;
  run_for(80s);
  ASSERT_TRUE(submit_alert(make_alert(kSubnet)));
  run_for(10s);
  EXPECT_EQ(get_named_links(1), Names{"c-edge"});
  ASSERT_TRUE(close_incident());
  run_for(1s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_NEAR(get_view().peak_rate.value().pps, 2000, 400);
}

TEST_F(MergeTest, NamedEntriesOfEndedFloodSurviveAggregation) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000, format_host(0));
  open_incident(make_alert(format_host(0)));
  run_for(3s);
  flood.pps = 0;
  run_for(80s);
  alert_hosts(16);
  run_for(10s);
  ASSERT_EQ(get_service().list_incidents().size(), 1);
  EXPECT_EQ(get_named_links(1), Names{"c-edge"});
}

TEST_F(MergeTest, ToleratedRateOfJoiningAlertTakesEffect) {
  start_alliance();
  add_flow(kFromC, 3000);
  Alert alert = make_alert(kSubnet);
  alert.tolerated_rate = PacketRate{1000};
  open_incident(alert);
  run_for(3s);
  alert = make_alert();
  alert.tolerated_rate = PacketRate{50};
  EXPECT_EQ(submit_alert(alert)->incident.findings.tolerated_pps(), 50);
  run_for(5s);
  ASSERT_THAT(get_rules(), testing::Not(IsEmpty()));
  for (const Rule& rule : get_rules()) EXPECT_LT(rule.rate.pps, 70);
}

TEST_F(MergeTest, HostKeepsToleratedRateUntilIncidentIsUpdated) {
  start_alliance();
  add_flow(kFromC, 3000);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{50};
  open_incident(alert);
  alert = make_alert(kSubnet);
  alert.tolerated_rate = PacketRate{1000};
  open_incident(alert);
  run_for(10s);
  EXPECT_NEAR(get_rule_pps(kHost), 50, 20);
  set_tolerated_pps(400);
  run_for(5s);
  EXPECT_NEAR(get_rule_pps(kHost), 400, 130);
}

TEST_F(MergeTest, AggregateKeepsPortOfItsAlerts) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 8000, format_host(0));
  flood.host_count = 16;
  flood.spec.destination_port = 5060;
  run_for(3s);
  Alert alert = make_alert();
  alert.filter.destination_port = 5060;
  alert_hosts(16, alert);
  run_for(5s);
  ASSERT_EQ(list_rules(), Names{"c-edge 198.18.0.0/28"});
  EXPECT_EQ(get_rule("c-edge").match.filter.destination_port, 5060);
}

TEST_F(MergeTest, AggregateReplacesHostRulesInFullTableWithoutGap) {
  max_rules_ = 2;
  start_alliance();
  for (const char* host : {"198.18.0.1", "198.18.0.2", "198.18.0.3"}) {
    add_flow(kFromC, 1000, host);
    open_incident(make_alert(host));
  }
  for (int step = 0; step < 8000; ++step) {
    for (const char* host : {"198.18.0.1", "198.18.0.2"}) {
      ASSERT_TRUE(std::ranges::any_of(get_rules(),
                                      [&](const Rule& rule) {
                                        return rule.match.filter.destination.contains(
                                            parse_prefix(host).value());
                                      }))
          << host << " after " << step << " ms";
    }
    run_for(1ms);
  }
  EXPECT_EQ(list_rules(), (Names{"c-edge 198.18.0.1/32", "c-edge 198.18.0.2/31"}));
}

TEST_F(MergeTest, HostsOutliveTheirAggregate) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 8000, format_host(0));
  flood.host_count = 16;
  run_for(3s);
  alert_hosts(16);
  run_for(5s);
  flood.pps = 0;
  run_for(120s);
  ASSERT_TRUE(get_view().is_open());
  EXPECT_EQ(get_named_links(), Names{"c-edge"});

  flood.host_count = 1;
  flood.pps = 2000;
  run_for(10s);
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.0/32"});
}

TEST_F(MergeTest, HostsOfAggregateThatPolicyRefusesAreLimited) {
  policies_['c'].protected_destinations = {parse_prefix(format_host(31)).value()};
  start_alliance();
  Flow& flood = add_flow(kFromC, 15'000, format_host(0));
  flood.host_count = 30;
  run_for(3s);
  alert_hosts(30);
  run_for(20s);
  EXPECT_EQ(get_rules().size(), 15);
  EXPECT_THAT(list_rules(), Contains("c-edge 198.18.0.0/28"));
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
}

TEST_F(MergeTest, LiftedFloodKeepsIncidentOpen) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 200);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(17min);
  ASSERT_TRUE(get_view().is_open());
  flood.pps = 0;
  run_for(14min);
  EXPECT_TRUE(get_view().is_open());
  run_for(2min);
  EXPECT_FALSE(get_view().is_open());
}

TEST_F(MergeTest, FloodAtBoundaryKeepsIncidentOpen) {
  start_alliance();
  kill_managers('c');
  add_flow(kFromC, 200);
  open_incident();
  run_for(16min);
  start_managers('c');
  run_for(30s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

}  // namespace
}  // namespace bifrost
