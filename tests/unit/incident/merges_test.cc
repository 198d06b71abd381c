// A merge or a join changes nothing about the protection of an alerted destination.
#include <gtest/gtest-spi.h>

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

  static Alert make_alert_without_vector() {
    return {.filter = {make_alert().filter.destination}, .infers_vector = true, .actor = "test"};
  }

  void open_with_rate(std::string_view destination, std::optional<double> tolerated_pps) {
    Alert alert = make_alert(destination);
    if (tolerated_pps) alert.tolerated_rate = PacketRate{*tolerated_pps};
    open_incident(alert);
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
  ASSERT_TRUE(submit_alert(make_alert(kSubnet)).value().is_new);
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
  EXPECT_EQ(submit_alert(alert).value().incident.findings.tolerated_pps(), 50);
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

TEST_F(MergeTest, RevocationCoversTargetThatJoinsLater) {
  policies_['c'].revocation_hold = 1s;
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident(make_alert(kSubnet));
  run_for(2s);
  revoke_lease('c');
  open_incident();
  expect_limits_throughout({}, 15s);
}

TEST_F(MergeTest, FurtherVectorOfEarlierReleaseIsOrderedUnderItsOwnId) {
  start_alliance();
  open_incident(make_alert_without_vector());
  wire::Event event;
  event.mutable_incident()->set_incident_id("sibling");
  auto& opened = *event.mutable_incident()->mutable_opened() = encode_alert(make_udp_alert(kHost));
  opened.set_parent_id(id_);
  get_manager('a').get_log().append(event, [](const auto& /*result*/) {});
  run_for(12s);
  add_udp_flow(kFromC, 2000, kHost);
  run_for(30s);
  EXPECT_EQ(get_manager('c').get_orders().list_leases().at(0).incident_id(), "sibling");
}

TEST_F(MergeTest, RepeatedPrefixAlertKeepsToleratedRateOfHost) {
  start_alliance();
  add_flow(kFromC, 3000);
  open_with_rate(kSubnet, 1500);
  open_with_rate(kHost, 100);
  open_with_rate(kSubnet, 1500);
  run_for(10s);
  EXPECT_NEAR(get_rule_pps(kHost), 100, 30);
}

TEST_F(MergeTest, PrefixAlertWithoutRatePassesToleratedRateOfHost) {
  start_alliance();
  const Flow& flood = add_flow(kFromC, 3000);
  open_with_rate(kHost, 1000);
  open_incident(make_alert(kSubnet));
  run_for(10s);
  EXPECT_NEAR(measure_delivered_pps(flood, 2s), 1000, 200);
}

TEST_F(MergeTest, OverridesKeepTheirVectorsInIncidentOfAllVectors) {
  start_alliance();
  run_for(12s);
  add_flow(kFromC, 2000);
  add_udp_flow(kFromC, 2000, kHost);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  open_incident(make_udp_alert(kHost));
  override_link("c-edge", LinkOverride::MODE_PINNED, 10);
  open_incident(make_alert_without_vector());
  run_for(10s);
  EXPECT_EQ(get_view(1).link_overrides.size(), 2);
  EXPECT_EQ(get_rule("c-edge").match.filter.vector, wire::VECTOR_UDP);
  EXPECT_EQ(get_rule("c-edge").rate.pps, 10);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  EXPECT_THAT(get_view().link_overrides, IsEmpty());
}

TEST_F(MergeTest, WidenedHostKeepsLiftOfItsFormerIncident) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  open_incident(make_alert(kSubnet));
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  open_incident(make_alert_without_vector());
  expect_limits_throughout({}, 10s);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(10s);
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.1/32"});
}

TEST_F(MergeTest, AlertWithoutVectorDoesNotRestoreRemovedLift) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  open_incident(make_alert(kSubnet));
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  open_incident(make_alert_without_vector());
  EXPECT_THAT(get_view().link_overrides, IsEmpty());
}

TEST_F(MergeTest, PrefixRuleSparesLiftOfHostAfterAlertWithoutVector) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  open_incident(make_alert(kSubnet));
  open_incident(make_alert_without_vector());
  expect_limits_throughout({}, 15s);
}

TEST_F(MergeTest, SettingsOfIncidentWithoutVectorApplyToMergedHost) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  open_incident(make_alert(kSubnet));
  open_incident(make_alert_without_vector());
  set_tolerated_pps(900);
  run_for(8s);
  EXPECT_NEAR(get_rule_pps(kHost), 900, 270);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(2s);
  expect_limits_throughout({}, 10s);
}

// The host's tcp_syn record is merged into its prefix's incident; `id_` is its incident without a
// vector.
class SplitHostTest : public MergeTest {
 protected:
  void open_incidents(std::optional<double> prefix_pps) {
    start_alliance();
    add_flow(kFromC, 2000);
    open_with_rate(kHost, 20);
    open_with_rate(kSubnet, prefix_pps);
    prefix_id_ = id_;
    open_incident(make_alert_without_vector());
    run_for(3s);
  }

  std::string prefix_id_;
};

TEST_F(SplitHostTest, LatestRateAppliesToRulesOfPrefixIncident) {
  open_incidents(50);
  set_tolerated_pps(900);
  run_for(8s);
  ASSERT_FALSE(get_rules().empty());
  for (const Rule& rule : get_rules()) EXPECT_NEAR(rule.rate.pps, 900, 270);
  id_ = prefix_id_;
  set_tolerated_pps(200);
  run_for(8s);
  EXPECT_NEAR(get_rule_pps(kSubnet), 200, 60);
}

TEST_F(MergeTest, ResetOnIncidentWithoutVectorEndsPinOfMergedHost) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_PINNED, 700);
  open_incident(make_alert(kSubnet));
  open_incident(make_alert_without_vector());
  run_for(5s);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(15s);
  ASSERT_FALSE(get_rules().empty());
  for (const Rule& rule : get_rules()) EXPECT_LT(rule.rate.pps, 100);
}

TEST_F(MergeTest, RateOfHostDoesNotLowerAutomaticRateOfPrefixIncident) {
  start_alliance();
  add_flow(kFromC, 20'000, format_host(2));
  open_incident();
  open_incident(make_alert(kSubnet));
  open_incident(make_alert_without_vector());
  set_tolerated_pps(5);
  run_for(10s);
  EXPECT_NEAR(get_rule_pps(kSubnet), 100, 30);
}

TEST_F(MergeTest, RateOfHostRaisesAutomaticRateOfPrefixIncident) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  open_incident(make_alert(kSubnet));
  open_incident(make_alert_without_vector());
  set_tolerated_pps(900);
  run_for(10s);
  ASSERT_GT(get_rule_pps(kSubnet), 0);
  EXPECT_GT(get_rule_pps(kSubnet), 630);
}

TEST_F(SplitHostTest, RateOfHostDoesNotLowerThatOfPrefixIncident) {
  open_incidents(1200);
  set_tolerated_pps(100);
  id_ = prefix_id_;
  EXPECT_EQ(get_view().findings.tolerated_pps(), 1200);
}

TEST_F(MergeTest, PrefixRuleSparesLiftOfHostThatWasWidenedBefore) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  open_incident(make_alert_without_vector());
  open_incident(make_alert(kSubnet));
  expect_limits_throughout({}, 15s);
}

TEST_F(MergeTest, AlertWithoutVectorKeepsToleratedRateOfMergedHost) {
  start_alliance();
  open_with_rate(kHost, 700);
  open_incident(make_alert(kSubnet));
  open_incident(make_alert_without_vector());
  EXPECT_EQ(get_view().findings.tolerated_pps(), 700);
}

TEST_F(MergeTest, AlertWithoutVectorAtStaleReplicaRestoresNoSetting) {
  start_alliance();
  Alert alert = make_alert_without_vector();
  alert.filter.destination = parse_prefix(kSubnet).value();
  alert.tolerated_rate = PacketRate{20};
  open_incident(alert);
  open_incident();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  connect_replicas(false);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  set_tolerated_pps(900);
  run_for(4s);
  ASSERT_TRUE(submit_alert(make_alert_without_vector(), 1));
  connect_replicas(true);
  run_for(3s);
  EXPECT_THAT(get_view().link_overrides, IsEmpty());
  EXPECT_EQ(get_view().findings.tolerated_pps(), 900);
}

TEST_F(MergeTest, CloseOfPrefixSparesAlertWithoutVectorAcrossPartition) {
  start_alliance();
  run_for(12s);
  add_udp_flow(kFromD, 2000, kHost);
  open_incident();
  // Replica 1 widens the host's record, which replica 0 merges meanwhile.
  connect_replicas(false);
  open_incident(make_alert(kSubnet));
  ASSERT_TRUE(submit_alert(make_alert_without_vector(), 1));
  run_for(6s);
  ASSERT_TRUE(close_incident());
  connect_replicas(true);
  run_for(15s);
  EXPECT_EQ(list_rules(), Names{"d-edge 198.18.0.1/32"});
}

TEST_F(MergeTest, CloseSparesUnknownIncidentOfAllVectorsWhoseLeaseWasAdopted) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  open_incident(make_alert(kSubnet));
  connect_replicas(false);
  const std::string host_id = submit_alert(make_alert_without_vector(), 1).value().incident.id;
  for (int step = 0; step < 200 && get_view().findings.limits_size() < 3; ++step) run_for(50ms);
  ASSERT_TRUE(close_incident());
  run_for(5s);
  connect_replicas(true);
  run_for(10s);
  EXPECT_TRUE(get_service().get_incident(host_id)->is_open());
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.1/32"});
}

TEST_F(MergeTest, HostKeepsToleratedRateThatEqualedThatOfItsPrefix) {
  start_alliance();
  add_flow(kFromC, 3000);
  open_with_rate(kSubnet, 100);
  open_incident();
  open_with_rate(kHost, 100);
  open_with_rate(kSubnet, 1500);
  run_for(10s);
  EXPECT_NEAR(get_rule_pps(kHost), 100, 30);
}

TEST_F(MergeTest, HostKeepsUpdatedRateAfterRepeatedPrefixAlert) {
  start_alliance();
  add_flow(kFromC, 3000);
  open_with_rate(kHost, 20);
  open_with_rate(kSubnet, 50);
  set_tolerated_pps(300);
  open_with_rate(kSubnet, 1500);
  run_for(10s);
  EXPECT_NEAR(get_rule_pps(kHost), 300, 90);
}

TEST_F(MergeTest, WidenedHostOutlivesCloseOfItsFormerIncident) {
  start_alliance();
  open_incident(make_alert(kSubnet));
  ASSERT_TRUE(submit_alert(make_alert()));
  const std::string host_id = submit_alert(make_alert_without_vector()).value().incident.id;
  ASSERT_NE(host_id, id_);
  ASSERT_TRUE(close_incident());
  run_for(5s);
  EXPECT_TRUE(get_service().get_incident(host_id)->is_open());
}

TEST_F(MergeTest, RevokedHostLeavesOtherHostsOfAggregateLimited) {
  start_alliance();
  const Flow& revoked = add_flow(kFromC, 500, format_host(0));
  open_incident(make_alert(format_host(0)));
  run_for(2s);
  revoke_lease('c');
  Flow& flood = add_flow(kFromC, 7500, format_host(1));
  flood.host_count = 15;
  run_for(3s);
  alert_hosts(16);
  run_for(15s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
  EXPECT_GT(measure_delivered_pps(revoked, 2s), 400);
}

// The ingress has revoked the lease of the first of 16 hosts.
class RevokedHostTest : public MergeTest {
 protected:
  void SetUp() override {
    start_alliance();
    revoked_ = &add_flow(kFromC, 500, format_host(0));
    open_incident(make_alert(format_host(0)));
    run_for(2s);
    revoke_lease('c');
  }

  Flow& add_flood_of_other_hosts(const Path& path) {
    Flow& flood = add_flow(path, 7500, format_host(1));
    flood.host_count = 15;
    run_for(3s);
    return flood;
  }

  Flow* revoked_ = nullptr;
};

TEST_F(RevokedHostTest, OtherHostsAreLimitedWhileAggregateWouldAwaitApproval) {
  ASSERT_TRUE(close_incident());
  const Flow& flood = add_flood_of_other_hosts(kFromC);
  alert_hosts(16);
  run_for(15s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
  EXPECT_GT(measure_delivered_pps(*revoked_, 2s), 400);
}

TEST_F(RevokedHostTest, OtherHostsAreLimitedWhenTheirFloodMovesToThatLink) {
  revoked_->pps = 0;
  Flow& first_flood = add_flood_of_other_hosts(kFromD);
  run_for(70s);
  alert_hosts(16);
  run_for(20s);
  ASSERT_EQ(list_rules(), Names{"d-edge 198.18.0.0/28"});
  first_flood.pps = 0;
  const Flow& flood = add_flood_of_other_hosts(kFromC);
  run_for(15s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
}

TEST_F(MergeTest, RevocationOfAggregateItselfDoesNotRetireIt) {
  start_alliance();
  add_flow(kFromC, 8000, format_host(0)).host_count = 16;
  add_flow(kFromD, 8000, format_host(0)).host_count = 16;
  run_for(3s);
  alert_hosts(16);
  run_for(10s);
  revoke_lease('c');
  run_for(20s);
  EXPECT_EQ(list_rules(), Names{"d-edge 198.18.0.0/28"});
}

TEST_F(MergeTest, AggregatedHostThatIsAlertedAgainIsJudgedByItsOwnCeiling) {
  add_udp_flow(kFromD, 4000, "198.18.0.2");
  add_udp_flow(kFromD, 20, kHost);
  start_alliance();
  run_for(12s);
  add_udp_flow(kFromC, 16'000, format_host(0)).host_count = 16;
  run_for(3s);
  alert_hosts(16, make_udp_alert(kHost));
  run_for(20s);
  const Flow& flood = add_udp_flow(kFromD, 2000, kHost);
  open_incident(make_udp_alert(kHost));
  run_for(10s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
}

TEST_F(MergeTest, SecondFloodOfAggregatedHostIsLimitedAfterRepeatedBurst) {
  add_udp_flow(kFromD, 4000, "198.18.0.2");
  add_udp_flow(kFromD, 20, kHost);
  start_alliance();
  run_for(12s);
  add_udp_flow(kFromC, 16'000, format_host(0)).host_count = 16;
  for (int burst = 0; burst < 2; ++burst) {
    run_for(3s);
    alert_hosts(16, make_udp_alert(kHost));
    run_for(20s);
    ASSERT_EQ(list_rules(), Names{"c-edge 198.18.0.0/28"});
  }
  const Flow& flood = add_udp_flow(kFromD, 2000, kHost);
  run_for(10s);
  EXPECT_THAT(list_rules(), Contains("d-edge 198.18.0.1/32"));
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
}

TEST_F(MergeTest, AggregateEndsWithoutGapWhenOnlyOneHostIsFlooded) {
  traffic_.are_answers_visible = true;
  add_clients(kFromC, 320, format_host(0)).host_count = 16;
  start_alliance();
  Flow& others = add_flow(kFromC, 7500, format_host(1));
  others.host_count = 15;
  add_flow(kFromC, 500, format_host(0));
  run_for(3s);
  alert_hosts(16);
  run_for(80s);
  ASSERT_EQ(list_rules(), Names{"c-edge 198.18.0.0/28"});
  others.pps = 0;
  for (int step = 0; step < 1200; ++step) {
    ASSERT_THAT(list_rules(), Contains(testing::StartsWith("c-edge 198.18.0.0/")));
    run_for(100ms);
  }
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.0/32"});
}

TEST_F(MergeTest, AggregateOutlastsPausesOfItsOtherHostsFloods) {
  start_alliance();
  Flow& others = add_flow(kFromC, 7500, format_host(1));
  others.host_count = 15;
  add_flow(kFromC, 500, format_host(0));
  run_for(3s);
  alert_hosts(16);
  run_for(10s);
  for (int pulse = 0; pulse < 4; ++pulse) {
    others.pps = 0;
    run_for(45s);
    others.pps = 7500;
    ASSERT_LT(measure_delivered_pps(others, 5s), 300);
  }
  EXPECT_THAT(list_rules(), Contains("c-edge 198.18.0.0/28"));
}

TEST_F(MergeTest, FloodsOfAggregateWithBusyHostAreLimited) {
  add_udp_flow(kFromC, 4000, format_host(31));
  start_alliance();
  run_for(12s);
  Flow& flood = add_udp_flow(kFromC, 4500, format_host(0));
  flood.host_count = 30;
  run_for(3s);
  alert_hosts(30, make_udp_alert(kHost));
  run_for(20s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 450);
}

TEST_F(MergeTest, AggregateLeavesNoGapIfOneHostHasMostOfTheFlood) {
  start_alliance();
  Flow& floods = add_flow(kFromC, 960, format_host(0));
  floods.host_count = 16;
  run_for(3s);
  alert_hosts(16);
  run_for(10s);
  add_flow(kFromC, 12'000, format_host(0));
  run_for(5s);
  double peak_pps = 0;
  for (int step = 0; step < 200; ++step) {
    peak_pps = std::max(peak_pps, measure_delivered_pps(floods, 500ms));
  }
  EXPECT_LT(peak_pps, 200);
}

TEST_F(MergeTest, CrowdOfAnAggregatedHostIsNotLimited) {
  Flow& clients = add_udp_flow(kFromD, 100, format_host(0));
  start_alliance();
  run_for(12s);
  Flow& flood = add_udp_flow(kFromC, 4800, format_host(0));
  flood.host_count = 16;
  flood.spec.source_port = 123;
  run_for(3s);
  alert_hosts(16, make_udp_alert(kHost));
  run_for(75s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  clients.pps = 500;
  run_for(20s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(MergeTest, LaterHostOfCapacityAggregateIsLimited) {
  max_rules_ = 3;
  add_udp_flow(kFromC, 3000, format_host(30));
  start_alliance();
  run_for(12s);
  const std::array hosts = {"198.18.0.1", "198.18.0.70", "198.18.0.140", "198.18.1.200"};
  std::vector<Flow*> floods;
  for (const char* host : hosts) {
    floods.push_back(&add_udp_flow(kFromC, 500, host));
    floods.back()->spec.source_port = 123;
  }
  run_for(3s);
  for (const char* host : hosts) open_incident(make_udp_alert(host));
  run_for(10s);
  floods[2]->pps = floods[3]->pps = 0;
  run_for(75s);
  ASSERT_LT(get_rules().size(), 3);
  const Flow& flood = add_udp_flow(kFromC, 1000, format_host(20));
  run_for(3s);
  open_incident(make_udp_alert(format_host(20)));
  run_for(20s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
}

TEST_F(MergeTest, OfferedRateCountsHostInsidePrefixOnce) {
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident(make_alert(kSubnet));
  run_for(10s);
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(20s);
  const double offered_pps = get_view().findings.offered_pps();
  EXPECT_GT(offered_pps, 2700);
  EXPECT_LT(offered_pps, 3600);
}

TEST_F(MergeTest, FullTargetTableDoesNotEvictPrefixOfOpenIncident) {
  start_alliance();
  open_incident(make_alert(kSubnet));
  run_for(45s);
  add_flow(kFromD, 20, kHost);
  ASSERT_TRUE(submit_alert(make_alert()));
  for (int index = 0; index < 1030; ++index) {
    get_service().submit_alert(
        make_alert(fmt::format("198.18.{}.{}", 1 + 3 * index / 256, 3 * index % 256)), nullptr);
    if (index % 64 == 0) run_for(20ms);
  }
  add_flow(kFromC, 2000, format_host(200));
  run_for(4s);
  EXPECT_THAT(list_rules(), Contains("c-edge 198.18.0.0/24"));
}

TEST_F(MergeTest, RepeatedBurstStaysAggregated) {
  max_rules_ = 10;
  start_alliance();
  Flow& flood = add_flow(kFromC, 20'000, format_host(0));
  flood.host_count = 1024;
  run_for(3s);
  for (int index = 0; index < 2048; ++index) {
    ASSERT_TRUE(
        submit_alert(make_alert(fmt::format("198.18.{}.{}", index / 256 % 4, index % 256))));
    if (index % 1024 != 1023) continue;
    run_for(15s);
    EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.0/22"});
    EXPECT_LT(measure_delivered_pps(flood, 2s), 300);
  }
}

TEST_F(MergeTest, AlertsWithinPrefixDoNotEvictItsTarget) {
  start_alliance();
  open_incident(make_alert("198.18.0.0/20"));
  run_for(45s);
  for (int index = 0; index < 1030; ++index) {
    get_service().submit_alert(
        make_alert(fmt::format("198.18.{}.{}", 3 * index / 256, 3 * index % 256)), nullptr);
    if (index % 64 == 0) run_for(20ms);
  }
  add_flow(kFromC, 2000, "198.18.15.1");
  run_for(4s);
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.0/20"});
}

// Three flooded hosts share the only rule of member c.
class CapacityAggregateTest : public MergeTest {
 protected:
  void start_floods(double pps, std::optional<double> tolerated_pps = {}) {
    policies_['c'].defaults.max_rules = 1;
    start_alliance();
    for (const int index : {1, 2, 3}) {
      floods_.push_back(&add_flow(kFromC, pps, format_host(index)));
      open_with_rate(format_host(index), tolerated_pps);
    }
    run_for(15s);
    ASSERT_EQ(list_rules(), Names{"c-edge 198.18.0.0/30"});
  }

  std::vector<Flow*> floods_;
};

TEST_F(CapacityAggregateTest, ToleratesSumOfItsHostsRates) {
  start_floods(1000, 200);
  EXPECT_NEAR(get_rule("c-edge").rate.pps, 600, 100);
  set_tolerated_pps(800);
  run_for(5s);
  EXPECT_NEAR(get_rule("c-edge").rate.pps, 1200, 200);
}

TEST_F(CapacityAggregateTest, LiftOutlastsPauseOfFlood) {
  start_floods(500);
  id_ = get_manager('c').get_orders().list_leases().at(0).incident_id();
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(2s);
  for (const double pps : {500, 0, 500}) {
    for (Flow* flood : floods_) flood->pps = pps;
    expect_limits_throughout({}, 80s);
  }
}

TEST_F(CapacityAggregateTest, KeepsItsHostsOpen) {
  start_floods(100);
  run_for(17min);
  EXPECT_TRUE(get_view().is_open());
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.0/30"});
}

TEST_F(CapacityAggregateTest, NarrowsToLastFloodedHostWithoutGap) {
  start_floods(500);
  floods_[0]->pps = floods_[1]->pps = 0;
  for (int step = 0; step < 150; ++step) {
    ASSERT_LT(measure_delivered_pps(*floods_[2], 1s), 50) << "after " << step << " s";
  }
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.3/32"});
}

TEST_F(CapacityAggregateTest, EndsIfOnlyClosedHostIsFlooded) {
  start_floods(500);
  floods_[0]->pps = floods_[1]->pps = 0;
  ASSERT_TRUE(close_incident());
  run_for(75s);
  EXPECT_THAT(list_rules(), IsEmpty());
}

TEST_F(CapacityAggregateTest, IsLimitedAfterEarlierCloseWithStandbyDown) {
  policies_['c'].defaults.max_rules = 1;
  start_alliance();
  kill_manager('a', 1);
  open_incident(make_alert(kSubnet));
  ASSERT_TRUE(close_incident());
  for (const int index : {1, 2, 3}) {
    add_flow(kFromC, 500, format_host(index));
    open_incident(make_alert(format_host(index)));
  }
  run_for(15s);
  EXPECT_EQ(list_rules(), Names{"c-edge 198.18.0.0/30"});
}

TEST_F(MergeTest, AlertAfterRestartWithStandbyDownKeepsSettingsOfStoredIncident) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident(make_alert(kSubnet));
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  set_tolerated_pps(700);
  kill_managers('a');
  start_manager('a', 0);
  open_incident();
  expect_limits_throughout({}, 10s);
  EXPECT_EQ(get_view().findings.tolerated_pps(), 700);
}

TEST_F(MergeTest, AlertAfterRestartWithStandbyDownJoinsIncident) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident(make_alert_without_vector());
  kill_managers('a');
  start_manager('a', 0);
  run_for(15s);
  open_incident();
  EXPECT_EQ(get_service().list_incidents().size(), 1);
  start_manager('a', 1);
  run_for(5s);
  EXPECT_EQ(get_service().list_incidents().size(), 1);
}

TEST_F(MergeTest, LiftOfUdpIncidentSparesItsDnsFloodAfterAlertWithoutVector) {
  start_alliance();
  add_flow(kFromC, 1000).spec.vector = wire::VECTOR_DNS_RESPONSE;
  open_incident(make_udp_alert(kHost));
  run_for(3s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  open_incident(make_alert_without_vector());
  expect_limits_throughout({}, 10s);
}

TEST_F(MergeTest, LiftOfOnePortSparesOnlyThatPortAfterWiderAlert) {
  start_alliance();
  std::map<uint16_t, Flow*> floods;
  for (const uint16_t port : {123, 53}) {
    floods[port] = &add_udp_flow(kFromC, 1000, kHost);
    Alert alert = make_udp_alert(kHost);
    alert.filter.source_port = port;
    floods[port]->spec.source_port = port;
    open_incident(alert);
  }
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  Alert alert = make_alert_without_vector();
  alert.filter.destination = *parse_prefix(kSubnet);
  open_incident(alert);
  run_for(10s);
  EXPECT_LT(measure_delivered_pps(*floods[123], 2s), 50);
  EXPECT_GT(measure_delivered_pps(*floods[53], 2s), 900);
}

TEST_F(MergeTest, GrowingAggregateKeepsItsUpdatedRate) {
  start_alliance();
  add_flow(kFromC, 4000, format_host(0)).host_count = 32;
  run_for(3s);
  alert_hosts(16);
  run_for(12s);
  set_tolerated_pps(800);
  for (int index = 16; index < 32; ++index)
    ASSERT_TRUE(submit_alert(make_alert(format_host(index))));
  run_for(5s);
  ASSERT_EQ(get_view().filter.destination, parse_prefix("198.18.0.0/27"));
  EXPECT_EQ(get_view().findings.tolerated_pps(), 1600);
}

TEST_F(MergeTest, AggregateKeepsTheRatesOfItsHostsInWiderIncident) {
  start_alliance();
  add_flow(kFromC, 4000, format_host(0)).host_count = 16;
  run_for(3s);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{50};
  alert_hosts(16, alert);
  open_with_rate(kSubnet, 20);
  run_for(8s);
  EXPECT_NEAR(get_rule_pps("198.18.0.0/28"), 800, 100);
}

TEST_F(MergeTest, WideningOfOlderIncidentTakesNoHostOutOfItsPrefix) {
  start_alliance();
  open_incident(make_udp_alert(kHost));
  open_incident();
  const std::string prefix_id = submit_alert(make_alert(kSubnet)).value().incident.id;
  ASSERT_TRUE(submit_alert(make_alert_without_vector()));
  EXPECT_EQ(get_view().id, prefix_id);
  const std::string wider_id = submit_alert(make_alert("198.18.0.0/22")).value().incident.id;
  EXPECT_EQ(get_view().id, wider_id);
}

TEST_F(MergeTest, PrefixGetsTheLatestRateOfAHostWithTwoRecords) {
  start_alliance();
  Alert alert = make_alert();
  alert.filter.destination_port = 80;
  alert.tolerated_rate = PacketRate{10};
  open_incident(alert);
  open_incident();
  set_tolerated_pps(400);
  open_incident(make_alert(kSubnet));
  EXPECT_EQ(get_view().findings.tolerated_pps(), 400);
}

class VectorRateTest : public MergeTest, public testing::WithParamInterface<const char*> {
 protected:
  // Submits an alert for each vector, and after `delay` one without a vector or rate.
  void merge_alerts(const std::map<Vector, double>& rates_pps, Duration delay) {
    for (const auto& [vector, pps] : rates_pps) {
      Alert alert = make_alert();
      alert.filter.vector = vector;
      alert.tolerated_rate = PacketRate{pps};
      open_incident(alert);
    }
    run_for(delay);
    Alert alert = make_alert_without_vector();
    alert.filter.destination = *parse_prefix(GetParam());
    open_incident(alert);
    run_for(25s);
  }
};

TEST_P(VectorRateTest, EachVectorKeepsItsRateAfterAlertWithoutVector) {
  const std::map<Vector, double> rates_pps = {{wire::VECTOR_TCP_SYN, 600},
                                              {wire::VECTOR_DNS_RESPONSE, 20}};
  start_alliance();
  for (const auto& [vector, pps] : rates_pps) add_flow(kFromC, 1000).spec.vector = vector;
  merge_alerts(rates_pps, 0s);
  EXPECT_EQ(get_view().findings.tolerated_pps(), 620);
  std::set<Vector> limited_vectors;
  for (const Rule& rule : get_rules()) {
    const double pps = rates_pps.at(rule.match.filter.vector);
    EXPECT_NEAR(rule.rate.pps, pps, 0.25 * pps) << to_string(rule.match.filter);
    limited_vectors.insert(rule.match.filter.vector);
  }
  EXPECT_EQ(limited_vectors.size(), 2);
}

TEST_P(VectorRateTest, DnsFloodKeepsRateOfUdpAlertAfterAlertWithoutVector) {
  start_alliance();
  add_flow(kFromC, 1000);
  Flow& dns_flood = add_flow(kFromC, 1000);
  dns_flood.spec.vector = wire::VECTOR_DNS_RESPONSE;
  merge_alerts({{wire::VECTOR_TCP_SYN, 20}, {wire::VECTOR_UDP, 600}}, 7s);
  EXPECT_NEAR(measure_delivered_pps(dns_flood, 5s), 600, 120);
  run_for(60s);
  EXPECT_NEAR(measure_delivered_pps(dns_flood, 5s), 600, 120);
}

TEST_P(VectorRateTest, DnsAndOtherUdpFloodsShareRateOfUdpAlert) {
  start_alliance();
  add_flow(kFromC, 1000);
  Flow& dns_flood = add_flow(kFromC, 1000);
  dns_flood.spec.vector = wire::VECTOR_DNS_RESPONSE;
  Flow& udp_flood = add_flow(kFromD, 1000);
  udp_flood.spec.vector = wire::VECTOR_UDP;
  merge_alerts({{wire::VECTOR_TCP_SYN, 20}, {wire::VECTOR_UDP, 600}}, 0s);
  run_for(60s);
  EXPECT_NEAR(measure_delivered_pps(dns_flood, 5s), 300, 60);
  EXPECT_NEAR(measure_delivered_pps(udp_flood, 5s), 300, 60);
}

INSTANTIATE_TEST_SUITE_P(Destinations, VectorRateTest,
                         testing::Values("198.18.0.1", "198.18.0.0/24"));

TEST_F(MergeTest, CloseOfOverlappingIncidentBlocksNoLimitWhileStandbyIsDown) {
  start_alliance();
  add_flow(kFromC, 1000);
  open_incident(make_alert(kSubnet));
  open_incident();
  open_incident(make_alert_without_vector());
  ASSERT_TRUE(close_incident());
  run_for(2s);
  kill_manager('a', 1);
  add_flow(kFromD, 1000);
  run_for(15s);
  for (const IncidentView& view : get_service().list_incidents()) {
    for (const auto& limit : view.findings.limits()) {
      EXPECT_THAT(limit.status().detail(), testing::Not(testing::HasSubstr("duplicate")));
    }
  }
  EXPECT_THAT(list_rules(), Contains("d-edge 198.18.0.1/32"));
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
