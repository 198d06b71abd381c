// Several leases match the same packets: on consecutive links, or with overlapping vectors.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class OverlappingLimitsTest : public IncidentTest {
 protected:
  void open_tolerant_incident(double tolerated_pps, Vector vector = wire::VECTOR_TCP_SYN) {
    Alert alert = make_alert();
    alert.filter.vector = vector;
    alert.tolerated_rate = PacketRate{tolerated_pps};
    open_incident(alert);
  }

  void open_udp_incident(double capacity_pps) {
    Alert alert = make_alert();
    alert.filter.vector = wire::VECTOR_UDP;
    for (const int index : {0, 1}) {
      get_service(index).set_prefix_settings(
          {{.prefix = alert.filter.destination, .capacity = PacketRate{capacity_pps}}});
    }
    open_incident(alert);
  }

  Flow& add_udp_flow(const Path& path, double pps, Vector vector = wire::VECTOR_UDP) {
    Flow& flow = add_flow(path, pps);
    flow.spec.vector = vector;
    return flow;
  }

  double measure_total_pps(Duration duration = 5s) {
    return static_cast<double>(capture_delivered(duration).samples.size()) / to_seconds(duration);
  }
};

class FallbackTest : public OverlappingLimitsTest {
 protected:
  inline static const Path kFromC2 = {"c-edge2", "b-c", "a-b", "a-victim"};

  FallbackTest() { policies_['b'].defaults.allow_fallback = true; }

  void start_with_dry_run_at_c() {
    policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
    start_alliance();
  }
};

TEST_F(FallbackTest, LiftPlacesNoFallback) {
  start_alliance();
  add_flow(kFromC, 1000);
  open_tolerant_incident(100);
  run_for(10s);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(1s);
  expect_limits_throughout({}, 10s);
}

TEST_F(FallbackTest, EndOfOneFloodPlacesNoFallback) {
  start_alliance();
  add_flow(kFromC, 500);
  Flow& ending_flood = add_flow(kFromC2, 500);
  open_tolerant_incident(100);
  run_for(5s);
  ending_flood.pps = 0;
  run_for(75s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(FallbackTest, LiftEndsFallbackUntilItIsRemoved) {
  start_with_dry_run_at_c();
  add_flow(kFromC, 1000);
  open_incident();
  run_for(20s);
  ASSERT_EQ(get_limited_links(), Names{"b-c"});
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(2s);
  expect_limits_throughout({}, 10s);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"b-c"});
}

TEST_F(FallbackTest, LiftKeepsFallbackOfAnotherEntry) {
  start_with_dry_run_at_c();
  add_flow(kFromC, 500);
  add_flow(kFromC2, 500);
  open_incident();
  run_for(15s);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  expect_limits_throughout({"b-c"}, 15s);
}

TEST_F(FallbackTest, LiftKeepsFallbackOfAnEntryWhoseProbeIsDown) {
  start_with_dry_run_at_c();
  kill_probe("c-edge2@c");
  add_flow(kFromC, 500);
  add_flow(kFromC2, 500);
  open_incident();
  run_for(15s);
  ASSERT_EQ(get_limited_links(), Names{"b-c"});
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  expect_limits_throughout({"b-c"}, 15s);
}

TEST_F(FallbackTest, EntryWhoseProbeIsDownGetsAFallback) {
  start_with_dry_run_at_c();
  kill_probe("c-edge2@c");
  add_flow(kFromC2, 500);
  open_incident();
  run_for(30s);
  EXPECT_EQ(get_limited_links(), Names{"b-c"});
}

TEST_F(FallbackTest, EndsWhenProbeOfEntryReturns) {
  start_alliance();
  kill_probe("c-edge2@c");
  add_flow(kFromC2, 500);
  open_incident();
  run_for(15s);
  ASSERT_EQ(get_limited_links(), Names{"b-c"});
  start_probe("c-edge2@c");
  run_for(30s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge2"});
}

TEST_F(FallbackTest, LimitedEntryThatLosesItsProbeGetsNone) {
  start_alliance();
  add_flow(kFromC2, 500);
  open_tolerant_incident(200);
  run_for(5s);
  kill_probe("c-edge2@c");
  expect_limits_throughout({"c-edge2"}, 30s);
}

TEST_F(FallbackTest, ClientsWhoseProbeIsDownGetNone) {
  traffic_.are_answers_visible = true;
  add_clients(kFromC2, 50);
  start_alliance();
  kill_probe("c-edge2@c");
  add_flow(kFromC, 500);
  open_tolerant_incident(200);
  run_for(5s);
  expect_limits_throughout({"c-edge"}, 20s);
}

TEST_F(FallbackTest, LiftEndsFallbackBesideAnotherVector) {
  start_with_dry_run_at_c();
  const Flow& lifted_flood = add_flow(kFromC, 1000);
  add_flow(kFromC2, 1000).spec.vector = wire::VECTOR_UDP;
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_ANY;
  open_incident(alert);
  run_for(20s);
  ASSERT_GT(lifted_flood.dropped_count, 0);
  override_link("c-edge", LinkOverride::MODE_LIFTED);
  run_for(5s);
  const size_t dropped_count = lifted_flood.dropped_count;
  run_for(5s);
  EXPECT_EQ(lifted_flood.dropped_count, dropped_count);
  EXPECT_EQ(get_rule("b-c").match.filter.vector, wire::VECTOR_UDP);
}

TEST_F(FallbackTest, PassesItsShareOfToleratedRate) {
  start_with_dry_run_at_c();
  const Flow& flood = add_flow(kFromC, 1500);
  add_flow(kFromD, 500);
  open_tolerant_incident(400);
  for (const Duration delay : {20s, 50s}) {
    run_for(delay);
    ASSERT_EQ(get_limited_links(), (Names{"b-c", "d-edge"}));
    // A lease is updated only if its rate changes by over 30%.
    EXPECT_GT(measure_delivered_pps(flood, 3s), 300 / 1.3);
    EXPECT_LT(measure_total_pps(3s), 440);
  }
  EXPECT_NEAR(get_view().peak_rate.value().pps, 2000, 300);
}

TEST_F(FallbackTest, PassesCapacity) {
  add_udp_flow(kFromC, 50);
  start_with_dry_run_at_c();
  add_udp_flow(kFromC, 2000);
  open_udp_incident(500);
  run_for(20s);
  ASSERT_EQ(get_limited_links(), Names{"b-c"});
  EXPECT_NEAR(measure_total_pps(), 500, 50);
}

TEST_F(OverlappingLimitsTest, OutboundLimitPassesShareOfTransit) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  add_flow(kFromB, 1000);
  Flow& transit = add_flow(kFromC, 1000);
  open_tolerant_incident(1000);
  for (const Duration delay : {20s, 50s}) {
    run_for(delay);
    ASSERT_EQ(get_limited_links(), (Names{"a-b", "c-edge"}));
    EXPECT_NEAR(measure_total_pps(), 950, 120);
  }
  EXPECT_NEAR(get_view().peak_rate.value().pps, 2000, 400);
  transit.pps = 0;
  EXPECT_LT(measure_total_pps(), 1070);
}

TEST_F(OverlappingLimitsTest, OutboundLimitGetsNoShareOfFloodOnAnotherPath) {
  unprobed_ends_ = {"b-edge@b"};
  start_alliance();
  for (const Path& path : {kFromB, kFromC, kFromD}) add_flow(path, 1000);
  open_tolerant_incident(600);
  run_for(20s);
  EXPECT_NEAR(measure_total_pps(), 570, 70);
}

TEST_F(OverlappingLimitsTest, OutboundLimitGetsShareOfSplitFloodOnce) {
  unprobed_ends_ = {"a-edge@a"};
  has_second_victim_link_ = true;
  start_alliance();
  add_flow({"a-edge", "a-victim"}, 1000);
  add_flow(kFromD, 1500);
  add_flow({"d-edge", "a-d", "a-victim2"}, 1500);
  open_tolerant_incident(800);
  run_for(5s);
  ASSERT_EQ(get_limited_links(), (Names{"a-victim", "d-edge"}));
  for (int step = 0; step < 3; ++step) EXPECT_NEAR(measure_total_pps(), 800, 100) << step;
}

TEST_F(OverlappingLimitsTest, OutboundLimitLosesShareOfReroutedFlood) {
  unprobed_ends_ = {"a-edge@a"};
  has_second_victim_link_ = true;
  start_alliance();
  add_flow({"a-edge", "a-victim"}, 1000);
  Flow& transit = add_flow(kFromD, 3000);
  Flow& rerouted = add_flow({"d-edge", "a-d", "a-victim2"}, 0);
  open_tolerant_incident(800);
  run_for(10s);
  ASSERT_EQ(get_limited_links(), (Names{"a-victim", "d-edge"}));
  std::swap(transit.pps, rerouted.pps);
  run_for(3s);
  for (int step = 0; step < 3; ++step) EXPECT_NEAR(measure_total_pps(3s), 780, 100) << step;
  std::swap(transit.pps, rerouted.pps);
  run_for(12s);
  EXPECT_NEAR(measure_total_pps(), 780, 100);
}

TEST_F(OverlappingLimitsTest, FragmentsOfUdpFloodCountOnce) {
  start_alliance();
  add_udp_flow(kFromC, 1500, wire::VECTOR_FRAGMENT);
  add_udp_flow(kFromC, 500);
  open_tolerant_incident(1000, wire::VECTOR_ANY);
  run_for(15s);
  ASSERT_EQ(get_rules().size(), 2);
  EXPECT_NEAR(measure_total_pps(), 1000, 100);
  EXPECT_NEAR(get_view().findings.offered_pps(), 2000, 200);
  // Now hardly a fragment passes both rules.
  set_tolerated_pps(10);
  run_for(70s);
  EXPECT_NEAR(get_view().findings.offered_pps(), 2000, 200);
}

TEST_F(OverlappingLimitsTest, RuleOnAllTrafficReportsLossOfClients) {
  data_plane_traits_['c'] = {.features = 0};
  const Flow& clients = add_udp_flow(kFromC, 200);
  start_alliance();
  add_udp_flow(kFromC, 4000).has_random_protocols = true;
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_ANY;
  open_incident(alert);
  run_for(3s);
  // The three most frequent protocols change, and each new one's count starts from nothing.
  for (int second = 0; second < 15; ++second) {
    const double loss = 1 - measure_delivered_pps(clients, 1s) / clients.pps;
    ASSERT_GT(loss, 0.5);
    double reported_loss = 0;
    const IncidentView view = get_view();
    for (const auto& lease : view.findings.limits())
      reported_loss = std::max(reported_loss, lease.legitimate_loss_fraction());
    EXPECT_NEAR(reported_loss, loss, 0.2) << second;
  }
}

TEST_F(OverlappingLimitsTest, PlainUdpRulePassesShareOfDnsFlood) {
  add_udp_flow(kFromC, 10);
  start_alliance();
  add_udp_flow(kFromC, 1500, wire::VECTOR_DNS_RESPONSE);
  add_udp_flow(kFromC, 500);
  open_tolerant_incident(1000, wire::VECTOR_ANY);
  run_for(20s);
  ASSERT_EQ(get_rules().size(), 2);
  EXPECT_NEAR(measure_total_pps(), 1000, 120);
}

TEST_F(OverlappingLimitsTest, RulesOfFirstMatchRouterSumToToleratedRate) {
  data_plane_traits_['c'] = {.is_router_wide = true, .features = kAllRuleFeatures};
  start_alliance();
  add_udp_flow(kFromC, 1000, wire::VECTOR_FRAGMENT);
  add_udp_flow(kFromC, 1000);
  open_tolerant_incident(1000, wire::VECTOR_ANY);
  run_for(15s);
  ASSERT_EQ(get_rules().size(), 2);
  EXPECT_LT(get_rules()[0].rate.pps + get_rules()[1].rate.pps, 1050);
}

TEST_F(OverlappingLimitsTest, OverlappingSignaturesDoNotMultiplyCapacity) {
  for (const Path& path : {kFromB, kFromD}) add_udp_flow(path, 30);
  start_alliance();
  for (const Path& path : {kFromB, kFromD}) add_udp_flow(path, 1000);
  add_udp_flow(kFromC, 1500, wire::VECTOR_FRAGMENT).spec.source_port = 389;
  add_udp_flow(kFromC, 500).spec.source_port = 389;
  open_udp_incident(600);
  run_for(20s);
  EXPECT_NEAR(measure_total_pps(), 600, 90);
}

TEST_F(OverlappingLimitsTest, AlternatingFloodsThatJoinPassToleratedRate) {
  start_alliance();
  Flow& first = add_flow(kFromC, 1000);
  Flow& second = add_flow(kFromD, 0);
  open_tolerant_incident(400);
  for (int step = 0; step < 3; ++step) {
    run_for(20s);
    std::swap(first.pps, second.pps);
  }
  first.pps = second.pps = 1000;
  run_for(1s);  // The idle rule's burst.
  EXPECT_LT(measure_total_pps(2s), 440);
}

TEST_F(OverlappingLimitsTest, MovedFloodGetsTheWholeCapacity) {
  for (const Path& path : {kFromC, kFromD}) add_udp_flow(path, 50);
  start_alliance();
  Flow& first = add_udp_flow(kFromC, 2000);
  Flow& second = add_udp_flow(kFromD, 0);
  open_udp_incident(1000);
  run_for(10s);
  std::swap(first.pps, second.pps);
  run_for(30s);
  EXPECT_NEAR(measure_total_pps(), 1000, 100);
}

TEST_F(OverlappingLimitsTest, OutboundOfferedRateExcludesTransit) {
  unprobed_ends_ = {"b-edge@b"};
  policies_['c'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  add_flow(kFromB, 1000);
  open_incident();
  const auto get_offered_pps = [&] {
    const IncidentView view = get_view();
    const auto& entries = view.findings.ingress();
    const auto entry =
        std::ranges::find_if(entries, [](const auto& each) { return each.link() == "a-b"; });
    return entry == entries.end() ? 0 : entry->offered_pps();
  };
  run_for(10s);
  ASSERT_NEAR(get_offered_pps(), 1000, 150);
  add_flow(kFromC, 1000);
  run_for(15s);
  // The rule passes about 100 samples in an evidence window.
  EXPECT_NEAR(get_offered_pps(), 1000, 300);
}

TEST_F(OverlappingLimitsTest, UdpAndFragmentRulesPassToleratedRateOfBursts) {
  start_alliance();
  add_udp_flow(kFromC, 1500, wire::VECTOR_FRAGMENT);
  Flow& unfragmented = add_udp_flow(kFromC, 500);
  open_tolerant_incident(1000, wire::VECTOR_ANY);
  run_for(15s);
  ASSERT_NEAR(measure_total_pps(), 1000, 50);
  // The same mean rate, in one burst per second.
  constexpr int kDurationSeconds = 20;
  size_t delivered_count = 0;
  for (int second = 0; second < kDurationSeconds; ++second) {
    unfragmented.pps = 25'000;
    delivered_count += capture_delivered(20ms).samples.size();
    unfragmented.pps = 0;
    delivered_count += capture_delivered(980ms).samples.size();
  }
  const double delivered_pps = static_cast<double>(delivered_count) / kDurationSeconds;
  ASSERT_EQ(get_rules().size(), 2);
  EXPECT_NEAR(delivered_pps, 1000, 50);
}

}  // namespace
}  // namespace bifrost
