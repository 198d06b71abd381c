// The load that the gate compares with the budget, through whole incidents.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class GateLoadTest : public IncidentTest {
 protected:
  static constexpr std::string_view kHost = "198.18.0.1";
  static constexpr std::string_view kNeighbor = "198.18.0.2";
  static constexpr double kUdpLineBits = 8 * (1000 + 66);  // Of one packet of add_udp_flow().

  // Starts the alliance with the gate and `entries`, and lets the probes learn.
  void start_gated_alliance(const std::vector<PrefixSettings>& entries = {}) {
    start_alliance();
    apply_entries(entries);
    run_for(5s);
  }

  void apply_entries(std::vector<PrefixSettings> entries) {
    entries.push_back(
        {.prefix = *parse_prefix("198.18.0.0/16"), .verdict_policy = wire::VERDICT_POLICY_GATED});
    for (const int index : {0, 1}) get_service(index).set_prefix_settings(entries);
  }

  // A link for `pps` packets of add_udp_flow(), with an ample packet rate.
  static PrefixSettings make_link_entry(std::string_view prefix, double pps) {
    return {.prefix = *parse_prefix(prefix),
            .capacity = PacketRate{50'000},
            .link_capacity = BitRate{pps * kUdpLineBits}};
  }

  Flow& add_udp_flow(const Path& path, double pps, uint16_t port = 443,
                     std::string_view destination = kHost) {
    Flow& flow = add_flow(path, pps, destination);
    flow.spec.vector = wire::VECTOR_UDP;
    flow.spec.destination_port = port;
    flow.spec.headers.payload_size = 1000;
    return flow;
  }

  static Alert make_vector_alert(Vector vector, std::string_view destination = kHost) {
    return {.filter = {*parse_prefix(destination), vector}};
  }

  void expect_limited(const Flow& flood) {
    EXPECT_LT(measure_delivered_pps(flood, 5s), 0.05 * flood.pps);
  }
};

TEST_F(GateLoadTest, TwoVectorsThatFillTheLinkTogetherStayLimited) {
  add_udp_flow(kFromB, 100);
  start_gated_alliance({make_link_entry(kHost, 1000)});
  for (const auto& [path, vector] :
       {std::pair(kFromC, wire::VECTOR_DNS_RESPONSE), std::pair(kFromD, wire::VECTOR_FRAGMENT)}) {
    add_udp_flow(path, 700, 5000).spec.vector = vector;
  }
  open_incident(make_vector_alert(wire::VECTOR_DNS_RESPONSE));
  ASSERT_TRUE(submit_alert(make_vector_alert(wire::VECTOR_FRAGMENT)));
  run_for(10s);
  expect_limits_throughout({"c-edge", "d-edge"}, 100s);
}

TEST_F(GateLoadTest, FloodsOfIntersectingIncidentsStayLimited) {
  add_udp_flow(kFromB, 100);
  start_gated_alliance({make_link_entry(kHost, 1000)});
  add_udp_flow(kFromC, 700, 6000).spec.source_port = 4444;
  add_udp_flow(kFromD, 700, 5000);
  Alert source_alert = make_vector_alert(wire::VECTOR_UDP);
  source_alert.filter.source_port = 4444;
  Alert destination_alert = make_vector_alert(wire::VECTOR_UDP);
  destination_alert.filter.destination_port = 5000;
  run_for(2s);
  get_service().submit_alerts(std::vector{source_alert, destination_alert}, [](const auto&) {});
  run_for(10s);
  expect_limits_throughout({"c-edge", "d-edge"}, 100s);
}

TEST_F(GateLoadTest, NeighborsLimitedFloodIsNoReasonToLimitANewService) {
  add_udp_flow(kFromB, 50);
  add_udp_flow(kFromB, 50, 443, kNeighbor);
  start_gated_alliance({make_link_entry("198.18.0.0/24", 1000)});
  add_udp_flow(kFromD, 4000, 4444, kNeighbor);
  open_incident(make_vector_alert(wire::VECTOR_ANY, kNeighbor));
  run_for(10s);
  add_udp_flow(kFromC, 300, 5000);
  run_for(3s);
  ASSERT_TRUE(submit_alert(make_vector_alert(wire::VECTOR_ANY)));
  expect_limits_throughout({"d-edge"}, 20s);
}

TEST_F(GateLoadTest, FloodsOfTwoHostsThatFillTheLinkTogetherKeepTheirRules) {
  for (const auto host : {kHost, kNeighbor}) add_udp_flow(kFromB, 50, 443, host);
  start_gated_alliance({make_link_entry("198.18.0.0/24", 1000)});
  add_udp_flow(kFromC, 700, 5000);
  add_udp_flow(kFromD, 700, 5000, kNeighbor);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  ASSERT_TRUE(submit_alert(make_vector_alert(wire::VECTOR_ANY, kNeighbor)));
  run_for(10s);
  const Names links = get_limited_links();
  ASSERT_FALSE(links.empty());
  expect_limits_throughout(links, 100s);
}

TEST_F(GateLoadTest, AlertOnASourcePortHidesNoUdpService) {
  add_udp_flow(kFromB, 500);
  start_gated_alliance({{.prefix = *parse_prefix(kHost), .link_capacity = BitRate{1e9}}});
  Flow& flood = add_udp_flow(kFromC, 5000);
  flood.spec.source_port = 4444;
  Alert alert = make_vector_alert(wire::VECTOR_UDP);
  alert.filter.source_port = 4444;
  open_incident(alert);
  run_for(5s);
  expect_limited(flood);
}

TEST_F(GateLoadTest, KnownIssueCeilingLearnsASmallFloodBeforeALateAlert) {
  add_udp_flow(kFromB, 500);
  start_gated_alliance();
  run_for(15s);
  add_udp_flow(kFromC, 1200).spec.source_port = 4444;
  run_for(20s);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_limited_links().contains("c-edge")), "c-edge");
}

TEST_F(GateLoadTest, NeighborsNormalTrafficLoadsTheLink) {
  add_udp_flow(kFromB, 50);
  add_udp_flow(kFromB, 700, 443, kNeighbor);
  start_gated_alliance({make_link_entry("198.18.0.0/24", 1000)});
  const Flow& flood = add_udp_flow(kFromC, 700, 5000);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  run_for(5s);
  expect_limited(flood);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(GateLoadTest, NeighborsFloodLoadsTheLinkOnlyWhileItLasts) {
  add_udp_flow(kFromB, 100);
  start_gated_alliance({make_link_entry("198.18.0.0/24", 1000)});
  add_udp_flow(kFromC, 500, 5000);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  expect_limits_throughout({}, 10s);
  Flow& neighbor = add_udp_flow(kFromD, 700, 5000, kNeighbor);
  run_for(6s);
  expect_limits_throughout({"c-edge"}, 20s);
  EXPECT_EQ(get_view().findings.overload_cause(), wire::OVERLOAD_CAUSE_NONE);
  neighbor.pps = 0;
  run_for(75s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(GateLoadTest, CopyingFloodsOfTwoHostsShareThePacketRate) {
  for (const auto host : {kHost, kNeighbor}) add_udp_flow(kFromB, 100, 443, host);
  start_gated_alliance({{.prefix = *parse_prefix("198.18.0.0/24"), .capacity = PacketRate{2000}}});
  const Flow& first = add_udp_flow(kFromB, 1500);
  const Flow& second = add_udp_flow(kFromB, 1500, 443, kNeighbor);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  ASSERT_TRUE(submit_alert(make_vector_alert(wire::VECTOR_ANY, kNeighbor)));
  run_for(20s);
  EXPECT_NEAR(measure_delivered_pps(first, 10s) + measure_delivered_pps(second, 10s), 1750, 200);
}

TEST_F(GateLoadTest, CapacityBelowThePrefixsNormalTrafficIsThatOfEachHost) {
  add_udp_flow(kFromB, 100);
  add_udp_flow(kFromB, 1500, 443, kNeighbor);
  start_gated_alliance({make_link_entry("198.18.0.0/24", 1000)});
  add_udp_flow(kFromC, 500, 5000);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  expect_limits_throughout({}, 15s);
}

TEST_F(GateLoadTest, ExemptSourcesLoadTheVictim) {
  const Prefix partner = *parse_prefix("203.0.113.0/24");
  add_udp_flow(kFromB, 900).spec.source_prefixes = {partner};
  add_udp_flow(kFromB, 100);
  start_gated_alliance({{.prefix = *parse_prefix(kHost),
                         .capacity = PacketRate{1600},
                         .exempt_sources = {partner},
                         .link_capacity = BitRate{1e9}}});
  const Flow& flood = add_udp_flow(kFromC, 1200, 5000);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  run_for(5s);
  expect_limited(flood);
}

TEST_F(GateLoadTest, AggregateWithinItsBudgetHidesNoFloodedHost) {
  add_udp_flow(kFromB, 4000, 443, "198.18.0.30");
  const std::array<std::string_view, 2> first_hosts{"198.18.0.0", "198.18.0.16"};
  for (const auto host : first_hosts) add_udp_flow(kFromB, 50, 443, host).host_count = 10;
  start_gated_alliance();
  std::vector<const Flow*> floods;
  for (const auto host : first_hosts) {
    Flow& flood = add_udp_flow(kFromC, 1000, 5000, host);
    flood.host_count = 10;
    floods.push_back(&flood);
  }
  run_for(3s);
  std::vector<Alert> alerts;
  alerts.reserve(20);
  for (int index = 0; index < 20; ++index)
    alerts.push_back(make_vector_alert(wire::VECTOR_ANY,
                                       fmt::format("198.18.0.{}", index / 10 * 16 + index % 10)));
  get_service().submit_alerts(alerts, [](const auto&) {});
  run_for(45s);
  for (const Flow* flood : floods) expect_limited(*flood);
}

TEST_F(GateLoadTest, HostsWithOwnCapacitiesGetNoAggregate) {
  add_udp_flow(kFromB, 400, 443, "198.18.0.0").host_count = 16;
  std::vector<PrefixSettings> entries;
  entries.reserve(16);
  for (int index = 0; index < 16; ++index)
    entries.push_back(make_link_entry(fmt::format("198.18.0.{}", index), 5000));
  start_gated_alliance(entries);
  add_udp_flow(kFromC, 1600, 5000, "198.18.0.0").host_count = 16;
  run_for(3s);
  for (const PrefixSettings& entry : entries)
    ASSERT_TRUE(submit_alert({.filter = {entry.prefix, wire::VECTOR_ANY}}));
  expect_limits_throughout({}, 20s);
}

TEST_F(GateLoadTest, ReroutedClientsCountOnce) {
  add_udp_flow(kFromB, 100);
  Flow& before = add_udp_flow(kFromB, 900);
  start_gated_alliance();
  open_incident(make_vector_alert(wire::VECTOR_UDP));
  run_for(15s);
  before.pps = 0;
  add_udp_flow(kFromC, 1300);
  expect_limits_throughout({}, 30s);
}

TEST_F(GateLoadTest, ClientsThatChangeTheirLinkAndPortCountOnce) {
  add_udp_flow(kFromB, 100);
  Flow& before = add_udp_flow(kFromB, 900);
  start_gated_alliance();
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  run_for(15s);
  before.pps = 0;
  add_udp_flow(kFromC, 1300, 5000);
  expect_limits_throughout({}, 30s);
}

TEST_F(GateLoadTest, ReenteringClientsCountOnce) {
  add_udp_flow(kFromCViaD, 1000);
  start_gated_alliance();
  add_udp_flow(kFromB, 300, 5000);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  expect_limits_throughout({}, 20s);
}

TEST_F(GateLoadTest, PausedTransitMemberDoesNotDoubleTheLoad) {
  add_udp_flow(kFromB, 1000);
  start_gated_alliance();
  add_udp_flow(kFromC, 400);
  open_incident(make_vector_alert(wire::VECTOR_UDP));
  for (const Duration interval : {500ms, 4500ms, 7000ms, 5000ms, 7000ms}) {
    expect_limits_throughout({}, interval);
    for (const int index : {0, 1}) get_manager_loop('b', index).pause_for(4s);
    expect_limits_throughout({}, 4s);
  }
  expect_limits_throughout({}, 10s);
}

TEST_F(GateLoadTest, EndedFloodIsNoReasonToLimitANewService) {
  add_udp_flow(kFromB, 1000);
  start_gated_alliance();
  Flow& flood = add_udp_flow(kFromC, 4000, 4444);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  run_for(8s);
  flood.pps = 0;
  run_for(20s);
  add_udp_flow(kFromB, 300, 5000);
  expect_limits_throughout({"c-edge"}, 35s);
}

TEST_F(GateLoadTest, RuleEndsOnceTheOperatorDeclaresAmpleCapacities) {
  add_udp_flow(kFromB, 500);
  start_gated_alliance();
  add_udp_flow(kFromC, 1000, 5000);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  run_for(5s);
  expect_limits_throughout({"c-edge"}, 80s);
  apply_entries({make_link_entry(kHost, 50'000)});
  run_for(70s);
  expect_limits_throughout({}, 10s);
  EXPECT_EQ(get_view().findings.proposals_size(), 1);
}

TEST_F(GateLoadTest, EitherDeclaredCapacitySparesANewService) {
  add_udp_flow(kFromB, 300, 443);
  add_udp_flow(kFromB, 300, 444);
  add_udp_flow(kFromB, 300, 445);
  const Prefix host = *parse_prefix(kHost);
  start_gated_alliance({{.prefix = host, .link_capacity = BitRate{1e9}}});
  Flow& service = add_udp_flow(kFromC, 2000, 5000);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  expect_limits_throughout({}, 10s);
  apply_entries({{.prefix = host, .capacity = PacketRate{5000}}});
  expect_limits_throughout({}, 10s);
  service.pps = 6000;
  run_for(5s);
  expect_limited(service);
}

// The parameter is the link end without a working probe.
class GateWithoutProbeTest : public GateLoadTest, public testing::WithParamInterface<const char*> {
 protected:
  void expect_only_flood_limited() {
    Flow& service = add_udp_flow(kFromC, 200, 5000);
    open_incident(make_vector_alert(wire::VECTOR_ANY));
    expect_limits_throughout({}, 15s);
    service.pps = 1600;
    run_for(5s);
    expect_limits_throughout({"c-edge"}, 80s);
  }
};

TEST_P(GateWithoutProbeTest, AbsentProbeKeepsTheGate) {
  has_second_victim_link_ = true;
  unprobed_ends_ = {GetParam()};
  add_udp_flow(kFromB, 1000);
  start_gated_alliance();
  expect_only_flood_limited();
}

TEST_P(GateWithoutProbeTest, FailedProbeKeepsTheGate) {
  has_second_victim_link_ = true;
  add_udp_flow(kFromB, 1000);
  start_gated_alliance();
  kill_probe(GetParam());
  expect_only_flood_limited();
}

TEST_F(GateLoadTest, FloodThatARestartedProbeLearnsIsLimited) {
  add_udp_flow(kFromB, 300);
  start_gated_alliance();
  kill_probe("a-victim@a");
  const Flow& flood = add_udp_flow(kFromC, 3000);
  run_for(1s);
  start_probe("a-victim@a");
  open_incident(make_vector_alert(wire::VECTOR_UDP));
  run_for(10s);
  EXPECT_LT(measure_delivered_pps(flood, 5s), 0.25 * flood.pps);
}

TEST_F(GateLoadTest, FloodSoonAfterAProbesRestartStaysLimited) {
  add_flow(kFromB, 300).spec.vector = wire::VECTOR_TCP_ACK;
  start_gated_alliance();
  run_for(20s);
  kill_probe("a-victim@a");
  start_probe("a-victim@a");
  Flow& flood = add_flow(kFromC, 3000);
  flood.spec.vector = wire::VECTOR_TCP_ACK;
  run_for(4s);
  open_incident(make_vector_alert(wire::VECTOR_ANY));
  run_for(10s);
  expect_limits_throughout({"c-edge"}, 120s);
  EXPECT_LT(measure_delivered_pps(flood, 5s), 0.25 * flood.pps);
}

INSTANTIATE_TEST_SUITE_P(Ends, GateWithoutProbeTest, testing::Values("a-victim@a", "a-victim2@a"));

}  // namespace
}  // namespace bifrost
