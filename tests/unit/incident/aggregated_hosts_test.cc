// An aggregate protects each of its hosts as well as that host's own rules would.
#include <gtest/gtest-spi.h>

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

TEST_F(AggregatedHostsTest, HostRuleForOtherVectorDoesNotRetireAggregate) {
  start_aggregated_flood(wire::VECTOR_ANY);
  add_reflection(3000, 0);
  expect_aggregate_beside_host_rule();
}

TEST_F(AggregatedHostsTest, KnownIssueAggregateStaysBesideLargeFloodOfOneHost) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_rule_for("198.18.0.0/28")), "198.18.0.0/28");
  EXPECT_TRUE(has_rule_for("198.18.0.0/32"));
}

TEST_F(AggregatedHostsTest, CrowdOfAggregatedHostIsNotLimited) {
  Flow& clients = start_reflection_beside_clients();
  submit_host_alerts(0, 16);
  run_for(75s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/28"));
  clients.pps = 500;
  expect_limits_throughout({"c-edge"}, 40s);
}

TEST_F(AggregatedHostsTest, KnownIssueCrowdOfHostWithinAlertedPrefixIsLimited) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_limited_links(), Names{"c-edge"}),
                          R"({ "c-edge", "d-edge" })");
}

TEST_F(AggregatedHostsTest, KnownIssueAggregateWithBusyHostPassesFloods) {
  add_udp_traffic(kFromC, 4000, 31);
  start_alliance();
  run_for(12s);
  const Flow& flood = add_udp_traffic(kFromC, 4500, 1, 30);
  run_for(3s);
  submit_host_alerts(1, 30);
  run_for(30s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/27"));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_delivered_pps(flood, 2s), 2000), "vs 2000");
}

TEST_F(AggregatedHostsTest, KnownIssueLaterHostWithinCapacityAggregateIsNotLimited) {
  policies_['c'].defaults.max_rules = 3;
  add_udp_traffic(kFromC, 3000, 30);
  start_alliance();
  run_for(12s);
  std::vector<Flow*> floods;
  for (const int index : {1, 60, 130, 250}) floods.push_back(&add_reflection(500, index));
  run_for(3s);
  for (const int index : {1, 60, 130, 250}) submit_host_alerts(index, 1);
  run_for(10s);
  floods[2]->pps = floods[3]->pps = 0;
  run_for(75s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/26"));
  ASSERT_EQ(get_rules().size(), 1);
  const Flow& flood = add_udp_traffic(kFromC, 1000, 20);
  run_for(3s);
  submit_host_alerts(20, 1);
  run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_delivered_pps(flood, 2s), 500), "vs 500");
}

TEST_F(AggregatedHostsTest, KnownIssueRulesOfPrefixAndHostDoubleOfferedRate) {
  start_alliance();
  add_flow(kFromC, 3000);
  open_incident(make_alert("198.18.0.0/24"));
  run_for(10s);
  ASSERT_NEAR(get_view().findings.offered_pps(), 3000, 600);
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(30s);
  ASSERT_LT(get_view().findings.offered_pps(), 7000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_view().findings.offered_pps(), 3600), "vs 3600");
}

TEST_F(AggregatedHostsTest, KnownIssueSecondFloodOfManyHostsIsNotLimited) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_delivered_pps(flood, 2s), 1400), "vs 1400");
}

TEST_F(AggregatedHostsTest, KnownIssueCapacityAggregatePreventsFallback) {
  policies_['d'].defaults.max_rules = 1;
  policies_['a'].defaults.allow_fallback = true;
  start_alliance();
  add_flow(kFromD, 2000, format_address(0));
  add_flow(kFromD2, 1000, format_address(1));
  run_for(3s);
  submit_host_alerts(0, 2, wire::VECTOR_TCP_SYN);
  run_for(50s);
  ASSERT_TRUE(has_rule_for("198.18.0.0/31"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_limited_links().contains("a-d")), "a-d");
}

}  // namespace
}  // namespace bifrost
