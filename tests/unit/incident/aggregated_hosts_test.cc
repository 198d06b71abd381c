// An aggregate protects each of its hosts as well as that host's own rules would.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class AggregatedHostsTest : public IncidentTest {
 protected:
  static std::string format_address(int index) { return fmt::format("198.18.0.{}", index); }

  // `pps` is the sum over `host_count` hosts from `first_index` on.
  Flow& add_udp_traffic(const Path& path, double pps, int first_index, uint32_t host_count = 1) {
    Flow& flow = add_flow(path, pps, format_address(first_index));
    flow.spec.vector = wire::VECTOR_UDP;
    flow.spec.destination_port = 443;
    flow.host_count = host_count;
    return flow;
  }

  Flow& add_reflection(double pps, int first_index, uint32_t host_count = 1) {
    Flow& flow = add_udp_traffic(kFromC, pps, first_index, host_count);
    flow.spec.source_port = 123;
    return flow;
  }

  void submit_host_alerts(int first_index, int host_count, Vector vector = wire::VECTOR_UDP) {
    for (int index = first_index; index < first_index + host_count; ++index) {
      Alert alert = make_alert(format_address(index));
      alert.filter.vector = vector;
      ASSERT_TRUE(submit_alert(alert));
    }
  }

  bool has_rule_for(std::string_view destination) {
    return std::ranges::any_of(get_rules(), [&](const Rule& rule) {
      return rule.match.filter.destination == parse_prefix(destination);
    });
  }

  Names list_destinations(const std::string& link) {
    Names destinations;
    for (const Rule& rule : get_rules()) {
      if (fmt::format("{}", rule.match.link) == link)
        destinations.insert(fmt::format("{}", rule.match.filter.destination));
    }
    return destinations;
  }

  void expect_unchanged_rules(const std::string& link, Duration duration) {
    const Names expected = list_destinations(link);
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      run_for(100ms);
      ASSERT_EQ(list_destinations(link), expected) << "after " << to_seconds(elapsed) << " s";
    }
  }

  // Starts a SYN flood of 16 hosts, and runs until their aggregate limits it.
  void start_aggregated_flood(Vector alert_vector) {
    start_alliance();
    add_flow(kFromC, 480, format_address(0)).host_count = 16;
    run_for(3s);
    submit_host_alerts(0, 16, alert_vector);
    run_for(10s);
  }

  void expect_aggregate_beside_host_rule() {
    for (int step = 0; step < 1200; ++step) {
      ASSERT_TRUE(has_rule_for("198.18.0.0/28")) << "at step " << step;
      run_for(100ms);
    }
    EXPECT_TRUE(has_rule_for("198.18.0.0/32"));
  }

  // Returns the clients of host 0, which use another link than the reflection.
  Flow& start_reflection_beside_clients() {
    Flow& clients = add_udp_traffic(kFromD, 100, 0);
    start_alliance();
    run_for(12s);
    add_reflection(4800, 0, 16);
    run_for(3s);
    return clients;
  }
};

TEST_F(AggregatedHostsTest, AggregateStaysWhileOneHostHasMostOfItsFlood) {
  start_aggregated_flood(wire::VECTOR_TCP_SYN);
  add_flow(kFromC, 8000, format_address(0));
  expect_aggregate_beside_host_rule();
}

TEST_F(AggregatedHostsTest, RepeatedAlertsOfASecondFloodOpenTheAggregateAgain) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 0, format_address(0));
  flood.host_count = 16;
  for (int index = 0; index < 2; ++index) {
    flood.pps = 480;
    run_for(3s);
    submit_host_alerts(0, 16, wire::VECTOR_TCP_SYN);
    run_for(10s);
    ASSERT_TRUE(has_rule_for("198.18.0.0/28")) << "flood " << index;
    flood.pps = 0;
    run_for(150s);
    ASSERT_TRUE(get_rules().empty());
  }
}

TEST_F(AggregatedHostsTest, HostRuleForOtherVectorDoesNotRetireAggregate) {
  start_aggregated_flood(wire::VECTOR_ANY);
  add_reflection(3000, 0);
  expect_aggregate_beside_host_rule();
}

TEST_F(AggregatedHostsTest, PrefixRuleEndsBesideLargeFloodOfOneHost) {
  start_alliance();
  Flow& others = add_flow(kFromC, 480, format_address(0));
  others.host_count = 16;
  add_flow(kFromC, 8000, format_address(0));
  run_for(3s);
  submit_host_alerts(0, 16, wire::VECTOR_TCP_SYN);
  run_for(20s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/28"));
  others.pps = 0;
  run_for(150s);
  EXPECT_FALSE(has_rule_for("198.18.0.0/28"));
  EXPECT_TRUE(has_rule_for("198.18.0.0/32"));
  others.pps = 480;
  run_for(5s);
  EXPECT_LT(measure_delivered_pps(others, 2s), 100);
}

TEST_F(AggregatedHostsTest, CrowdOfAggregatedHostIsNotLimited) {
  Flow& clients = start_reflection_beside_clients();
  submit_host_alerts(0, 16);
  run_for(75s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/28"));
  clients.pps = 500;
  expect_limits_throughout({"c-edge"}, 40s);
}

TEST_F(AggregatedHostsTest, CrowdOfHostWithinAlertedPrefixIsNotLimited) {
  Flow& clients = start_reflection_beside_clients();
  Alert alert = make_alert("198.18.0.0/24");
  alert.filter.vector = wire::VECTOR_UDP;
  ASSERT_TRUE(submit_alert(alert));
  run_for(75s);
  clients.pps = 500;
  run_for(5s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  submit_host_alerts(0, 1);
  run_for(20s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(AggregatedHostsTest, SecondFloodOfManyHostsIsLimited) {
  add_udp_traffic(kFromD, 1200, 8, 8);
  start_alliance();
  run_for(12s);
  add_reflection(3200, 0, 16);
  run_for(3s);
  submit_host_alerts(0, 16);
  run_for(20s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/28"));
  const Flow& flood = add_udp_traffic(kFromD, 2800, 0, 7);
  run_for(40s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 1400);
}

TEST_F(AggregatedHostsTest, CapacityAggregateAllowsFallback) {
  policies_['d'].defaults.max_rules = 1;
  policies_['a'].defaults.allow_fallback = true;
  start_alliance();
  add_flow(kFromD, 2000, format_address(0));
  add_flow(kFromD2, 1000, format_address(1));
  run_for(3s);
  submit_host_alerts(0, 2, wire::VECTOR_TCP_SYN);
  run_for(50s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/31"));
  EXPECT_TRUE(get_limited_links().contains("a-d"));
}

TEST_F(AggregatedHostsTest, NewVectorAtOneHostGetsNoPrefixRule) {
  start_aggregated_flood(wire::VECTOR_ANY);
  const Flow& flood = add_reflection(3000, 3);
  for (int step = 0; step < 300; ++step) {
    run_for(50ms);
    for (const Rule& rule : get_rules()) {
      if (rule.match.filter.vector == wire::VECTOR_TCP_SYN) continue;
      ASSERT_EQ(rule.match.filter.destination, parse_prefix("198.18.0.3"));
    }
    if (step == 40) {
      ASSERT_LT(measure_delivered_pps(flood, 500ms), 150);
    }
  }
}

TEST_F(AggregatedHostsTest, NewVectorAtAllHostsGetsOnePrefixRule) {
  start_aggregated_flood(wire::VECTOR_ANY);
  const Flow& flood = add_reflection(3200, 0, 16);
  run_for(2s);
  EXPECT_LT(measure_delivered_pps(flood, 15s), 150);
  EXPECT_EQ(list_destinations("c-edge"), Names{"198.18.0.0/28"});
}

TEST_F(AggregatedHostsTest, LargeSecondFloodOfManyHostsSparesClientsOfOtherHosts) {
  const Flow& clients = add_udp_traffic(kFromD, 400, 8, 8);
  start_alliance();
  run_for(12s);
  add_reflection(1600, 0, 16);
  run_for(3s);
  submit_host_alerts(0, 16);
  run_for(20s);
  const Flow& flood = add_udp_traffic(kFromD, 7000, 0, 7);
  EXPECT_GT(measure_delivered_pps(clients, 30s), 380);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 700);
  EXPECT_EQ(list_destinations("d-edge").size(), 7);
}

TEST_F(AggregatedHostsTest, PrefixRuleEndsWhileUnderHalfOfItsHostsAreFlooded) {
  start_alliance();
  const Flow& flood = add_reflection(3500, 0, 7);
  Flow& others = add_reflection(900, 7, 9);
  run_for(3s);
  submit_host_alerts(0, 16);
  run_for(10s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/28"));
  others.pps = 0;
  EXPECT_LT(measure_delivered_pps(flood, 180s), 50);
  EXPECT_FALSE(has_rule_for("198.18.0.0/28"));
}

TEST_F(AggregatedHostsTest, AggregateOfUniformHostsIsNotSplit) {
  add_udp_traffic(kFromC, 640, 0, 64);
  start_alliance();
  run_for(12s);
  add_udp_traffic(kFromC, 5120, 0, 64);
  run_for(3s);
  submit_host_alerts(0, 64);
  run_for(10s);
  ASSERT_EQ(list_destinations("c-edge"), Names{"198.18.0.0/26"});
  expect_unchanged_rules("c-edge", 50s);
}

TEST_F(AggregatedHostsTest, LargeAggregateIsSplitAroundBusyHost) {
  max_rules_ = 10;
  const Flow& clients = add_udp_traffic(kFromC, 1200, 63);
  start_alliance();
  run_for(12s);
  const Flow& flood = add_udp_traffic(kFromC, 5040, 0, 63);
  run_for(3s);
  submit_host_alerts(0, 63);
  run_for(100s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 500);
  EXPECT_GT(measure_delivered_pps(clients, 2s), 1100);
}

TEST_F(AggregatedHostsTest, CapacityAggregateYieldsToHostRulesThatFitAgain) {
  max_rules_ = 2;
  start_alliance();
  const Flow& flood = add_reflection(1000, 1, 2);
  Flow& other = add_reflection(500, 200);
  run_for(3s);
  for (const int index : {200, 1, 2}) submit_host_alerts(index, 1);
  run_for(15s);
  ASSERT_EQ(list_destinations("c-edge"), (Names{"198.18.0.0/30", "198.18.0.200/32"}));
  expect_unchanged_rules("c-edge", 80s);
  other.pps = 0;
  for (int step = 0; step < 100; ++step) {
    ASSERT_LT(measure_delivered_pps(flood, 1s), 100) << "after " << step << " s";
  }
  EXPECT_EQ(list_destinations("c-edge"), (Names{"198.18.0.1/32", "198.18.0.2/32"}));
  other.pps = 500;
  run_for(15s);
  EXPECT_EQ(list_destinations("c-edge"), (Names{"198.18.0.0/30", "198.18.0.200/32"}));
}

TEST_F(AggregatedHostsTest, PinnedRateOfAggregateIsNotMultipliedByHostRules) {
  start_alliance();
  const Flow& flood = add_reflection(3000, 0, 3);
  Flow& others = add_reflection(1300, 3, 13);
  run_for(3s);
  submit_host_alerts(0, 16);
  run_for(5s);
  id_ = get_service().list_incidents().at(0).id;
  override_link("c-edge", LinkOverride::MODE_PINNED, 300);
  others.pps = 0;
  expect_unchanged_rules("c-edge", 100s);
  EXPECT_NEAR(measure_delivered_pps(flood, 2s), 300, 60);
}

TEST_F(AggregatedHostsTest, NewVectorAtAddressWithoutAlertGetsNoPrefixRule) {
  start_alliance();
  add_flow(kFromC, 900, format_address(0)).host_count = 30;
  run_for(3s);
  submit_host_alerts(0, 30, wire::VECTOR_ANY);
  run_for(15s);
  const Flow& flood = add_reflection(3000, 31);
  run_for(5s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 150);
  EXPECT_EQ(get_rules().size(), 2);
  EXPECT_EQ(list_destinations("c-edge"), (Names{"198.18.0.0/27", "198.18.0.31/32"}));
}

TEST_F(AggregatedHostsTest, CrowdOfHostBesidePrefixRuleForNewVectorIsNotLimited) {
  Flow& clients = add_udp_traffic(kFromD, 100, 0);
  start_alliance();
  run_for(12s);
  add_udp_traffic(kFromC, 1600, 0, 16).spec.vector = wire::VECTOR_ICMP;
  open_incident({.filter = {parse_prefix("198.18.0.0/24").value()}, .infers_vector = true});
  run_for(75s);
  clients.pps = 500;
  run_for(5s);
  submit_host_alerts(0, 1, wire::VECTOR_ANY);
  expect_limits_throughout({"c-edge"}, 15s);
}

TEST_F(AggregatedHostsTest, SignatureOfOtherHostsDoesNotHideFloodOfHostWithinPrefix) {
  add_udp_traffic(kFromD, 100, 100);
  start_reflection_beside_clients();
  open_incident({.filter = {parse_prefix("198.18.0.0/24").value(), wire::VECTOR_UDP}});
  run_for(10s);
  add_udp_traffic(kFromD, 500, 100);
  run_for(3s);
  submit_host_alerts(100, 1);
  run_for(5s);
  EXPECT_EQ(list_destinations("d-edge"), Names{"198.18.0.100/32"});
}

TEST_F(AggregatedHostsTest, FloodThatMovesBetweenHostsGetsPrefixRule) {
  start_aggregated_flood(wire::VECTOR_ANY);
  for (int index = 0; index < 10; ++index) {
    Flow& flood = add_flow(kFromD, 1500, format_address(index));
    const double delivered_pps = measure_delivered_pps(flood, 3s);
    if (index >= 5) {
      EXPECT_LT(delivered_pps, 150) << "at host " << index;
    }
    flood.pps = 0;
  }
  EXPECT_TRUE(list_destinations("d-edge").contains("198.18.0.0/28"));
}

TEST_F(AggregatedHostsTest, SecondFloodGetsPrefixRuleIfHostRulesDoNotFit) {
  policies_['c'].defaults.max_rules = 2;
  start_aggregated_flood(wire::VECTOR_ANY);
  std::vector<const Flow*> floods;
  for (const int index : {1, 6, 9, 14}) floods.push_back(&add_reflection(500, index));
  run_for(15s);
  for (const Flow* flood : floods) EXPECT_LT(measure_delivered_pps(*flood, 1s), 50);
}

// The peaks of hosts 3 and 12 are from different seconds, so their sum exceeds the prefix's peak.
TEST_F(AggregatedHostsTest, PrefixRuleOfPulsedFloodStaysBesideAlternatingHosts) {
  start_alliance();
  Flow& pulses = add_flow(kFromC, 800, format_address(0));
  pulses.host_count = 16;
  run_for(3s);
  submit_host_alerts(0, 16, wire::VECTOR_TCP_SYN);
  run_for(10s);
  Flow& first = add_flow(kFromC, 3000, format_address(3));
  Flow& second = add_flow(kFromC, 0, format_address(12));
  bool has_prefix_rule = true;
  for (Duration elapsed{}; elapsed < 140s && has_prefix_rule; elapsed += 100ms) {
    if (elapsed % 5s == 0s) std::swap(first.pps, second.pps);
    pulses.pps = elapsed < 10s || elapsed % 30200ms < 300ms ? 800 : 0;
    run_for(100ms);
    has_prefix_rule = has_rule_for("198.18.0.0/28");
  }
  ASSERT_TRUE(has_rule_for("198.18.0.3/32") && has_rule_for("198.18.0.12/32"));
  ASSERT_TRUE(has_prefix_rule);
  pulses.pps = 0;
  run_for(70s);
  EXPECT_FALSE(has_rule_for("198.18.0.0/28"));
}

// The SYN flood takes the second rule. The plain ACK rule would limit both ACK floods.
TEST_F(AggregatedHostsTest, LaterSignatureDoesNotTakeRuleOfRunningFloodInFullTable) {
  policies_['c'].defaults.max_rules = 2;
  add_flow(kFromD, 30, format_address(2)).spec.vector = wire::VECTOR_TCP_ACK;
  start_alliance();
  Flow& first = add_flow(kFromC, 1600, format_address(0));
  first.host_count = 16;
  first.spec.vector = wire::VECTOR_TCP_ACK;
  run_for(3s);
  submit_host_alerts(0, 16, wire::VECTOR_ANY);
  run_for(11s);
  for (const int index : {8, 9, 11}) add_flow(kFromC, 833, format_address(index));
  ASSERT_LT(measure_delivered_pps(first, 2s), 100);
  Flow& second = add_flow(kFromC, 5000, format_address(0));
  second.host_count = 16;
  second.spec.vector = wire::VECTOR_TCP_ACK;
  second.spec.headers.ttl = 200;
  run_for(20s);
  ASSERT_LT(measure_delivered_pps(second, 2s), 250);
  EXPECT_LT(measure_delivered_pps(first, 2s), 100);
  first.pps = 0;
  run_for(15s);
  first.pps = 1600;
  EXPECT_LT(measure_delivered_pps(first, 2s), 100);
}

TEST_F(AggregatedHostsTest, HostThatLeavesAggregateGetsNoRuleForSpreadFlood) {
  start_aggregated_flood(wire::VECTOR_ANY);
  const Flow& flood = add_reflection(3000, 3);
  Flow& syns = add_flow(kFromC, 16000, format_address(0));
  syns.host_count = 16;
  run_for(30s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 150);
  EXPECT_LT(measure_delivered_pps(syns, 2s), 200);
  EXPECT_TRUE(has_rule_for("198.18.0.3/32"));
  EXPECT_EQ(get_rules().size(), 2);
}

TEST_F(AggregatedHostsTest, HostThatLeavesAggregateGetsRuleForSmallFloodOfOtherVector) {
  start_aggregated_flood(wire::VECTOR_ANY);
  add_reflection(500, 3);
  run_for(10s);
  Flow& flood = add_flow(kFromC, 25, format_address(3));
  flood.spec.vector = wire::VECTOR_ICMP;
  run_for(30s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 5);
}

// Hosts 1 to 3 share one rule, although the member has a free one by now.
class MemberAggregateTest : public AggregatedHostsTest {
 protected:
  void SetUp() override {
    max_rules_ = 2;
    add_udp_traffic(kFromC, 1000, 1);
    start_alliance();
    run_for(12s);
    add_reflection(900, 1, 3);
    add_reflection(300, 200);
    open_incident({.filter = {parse_prefix("198.18.0.200").value(), wire::VECTOR_UDP}});
    submit_host_alerts(1, 3);
    run_for(15s);
    ASSERT_TRUE(close_incident());
    run_for(3s);
    ASSERT_EQ(list_destinations("c-edge"), Names{"198.18.0.0/30"});
  }
};

TEST_F(MemberAggregateTest, LaterHostKeepsItsRuleThroughTakeover) {
  const Flow& flood = add_udp_traffic(kFromC, 500, 0);
  run_for(3s);
  submit_host_alerts(0, 1);
  run_for(3s);
  ASSERT_EQ(list_destinations("c-edge"), (Names{"198.18.0.0/30", "198.18.0.0/32"}));
  expect_unchanged_rules("c-edge", 20s);
  kill_manager('a', 0);
  expect_unchanged_rules("c-edge", 70s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 50);
}

TEST_F(MemberAggregateTest, HostsOrderNoRuleAfterRevocationOfAggregate) {
  revoke_lease('c');
  run_for(1s);
  expect_limits_throughout({}, 80s);
}

}  // namespace
}  // namespace bifrost
