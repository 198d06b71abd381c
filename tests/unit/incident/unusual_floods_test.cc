// Floods that the ceilings, counts or signatures of other traffic could hide.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class UnusualFloodTest : public IncidentTest {
 protected:
  Flow& add_vector(const Path& path, Vector vector, double pps) {
    Flow& flow = add_flow(path, pps);
    flow.spec.vector = vector;
    return flow;
  }

  static Alert make_vectorless_alert() {
    Alert alert = make_alert();
    alert.filter.vector = wire::VECTOR_ANY;
    return alert;
  }
};

TEST_F(UnusualFloodTest, ResetsWithAWindowBesideASynFlood) {
  start_alliance();
  add_flow(kFromB, 2000);
  add_vector(kFromD, wire::VECTOR_TCP_RST, 1000);
  open_incident(make_vectorless_alert());
  run_for(5s);
  EXPECT_EQ(get_limited_links(), (Names{"b-edge", "d-edge"}));
}

TEST_F(UnusualFloodTest, ChangingSourcePortGetsPlainRule) {
  add_vector(kFromB, wire::VECTOR_UDP, 100);
  start_alliance();
  Flow& flood = add_vector(kFromB, wire::VECTOR_UDP, 4000);
  flood.spec.source_port = 100;
  open_incident(make_vectorless_alert());
  double max_delivered_pps = 0;
  for (int step = 0; step < 12; ++step) {
    ++*flood.spec.source_port;
    const double pps = measure_delivered_pps(flood, 4s);
    if (step >= 7) max_delivered_pps = std::max(max_delivered_pps, pps);
  }
  EXPECT_LT(max_delivered_pps, 500);
}

TEST_F(UnusualFloodTest, PlainUdpLimitLastsBesideDnsResponses) {
  add_vector(kFromB, wire::VECTOR_UDP, 100);
  add_vector(kFromD, wire::VECTOR_DNS_RESPONSE, 10);
  start_alliance();
  add_vector(kFromB, wire::VECTOR_UDP, 2000);
  open_incident(make_vectorless_alert());
  run_for(5s);
  for (int step = 0; step < 10'000; ++step) {
    run_for(10ms);
    ASSERT_EQ(get_limited_links(), Names{"b-edge"}) << "step " << step;
  }
}

TEST_F(UnusualFloodTest, NewExemptionReplacesPlainRuleWithoutGap) {
  add_vector(kFromB, wire::VECTOR_UDP, 200);
  add_vector(kFromD, wire::VECTOR_UDP, 200);
  start_alliance();
  add_vector(kFromB, wire::VECTOR_UDP, 5000);
  add_vector(kFromD, wire::VECTOR_UDP, 5000).spec.source_port = 123;
  open_incident(make_vectorless_alert());
  run_for(25s);
  get_service().set_prefix_settings({{.prefix = make_alert().filter.destination,
                                      .exempt_sources = {*parse_prefix("192.0.2.0/24")}}});
  expect_limits_throughout({"b-edge", "d-edge"}, 20s);
  EXPECT_THAT(get_rule("b-edge").match.filter.pattern.excluded_sources, testing::SizeIs(1));
}

TEST_F(UnusualFloodTest, FloodWithSignatureTakesNoCapacity) {
  add_vector(kFromB, wire::VECTOR_UDP, 100);
  start_alliance();
  for (const int index : {0, 1}) {
    get_service(index).set_prefix_settings(
        {{.prefix = make_alert().filter.destination, .capacity = PacketRate{1000}}});
  }
  const Flow& copies = add_vector(kFromB, wire::VECTOR_UDP, 3000);
  add_vector(kFromD, wire::VECTOR_UDP, 9000).spec.source_port = 123;
  open_incident(make_vectorless_alert());
  run_for(15s);
  EXPECT_NEAR(measure_delivered_pps(copies, 5s), 1000, 150);
}

TEST_F(UnusualFloodTest, SignaturesOnOneLinkShareTheToleratedRate) {
  add_vector(kFromD, wire::VECTOR_UDP, 100);
  start_alliance();
  std::vector<const Flow*> floods;
  for (const uint16_t port : {123, 389, 1900, 11211}) {
    Flow& flood = add_vector(kFromB, wire::VECTOR_UDP, 1000);
    flood.spec.source_port = port;
    floods.push_back(&flood);
  }
  Alert alert = make_vectorless_alert();
  alert.tolerated_rate = PacketRate{800};
  open_incident(alert);
  run_for(90s);  // The victim's own peak has expired.
  for (const Flow* flood : floods) EXPECT_NEAR(measure_delivered_pps(*flood, 2s), 200, 50);
}

TEST_F(UnusualFloodTest, WiderAlertKeepsTheClassesOfAPortRule) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 200).spec.destination_port = 80;
  start_alliance();
  Flow& flood = add_flow(kFromB, 3000);
  flood.spec.destination_port = 80;
  Alert alert = make_alert();
  alert.filter.destination_port = 80;
  open_incident(alert);
  run_for(10s);
  open_incident(make_vectorless_alert());
  run_for(15s);
  EXPECT_LT(measure_delivered_pps(flood, 5s), 100);
}

// The entry stays within its earlier peak, so its failed handshakes could be clients' delayed ACKs.
TEST_F(IncidentTest, SmallEntryOfALimitedSignatureDoesNotWaitForDelayedAcks) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 300);
  const Flow& clients = add_clients(kFromD, 600);
  start_alliance();
  run_for(10s);
  add_flow(kFromC, 3000).spec.headers.tcp_window = 512;
  Flow& small_flood = add_flow(kFromD, 0);
  small_flood.spec.headers.tcp_window = 512;
  open_incident();
  run_for(5s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  small_flood.pps = 60;
  run_for(8s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
  EXPECT_EQ(clients.dropped_count, 0);
}

TEST_F(IncidentTest, EarlierHigherPeakDoesNotHideAPulse) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 100);
  Flow& clients = add_clients(kFromD, 60);
  start_alliance();
  open_incident();
  for (const auto& [pps, duration] : {std::pair(300, 1s), {10, 25s}}) {
    clients.pps = pps;
    run_for(duration);
  }
  ASSERT_EQ(get_named_links(), Names{});
  Flow& pulse = add_flow(kFromD, 200);
  run_for(2s);
  pulse.pps = 0;
  run_for(9s);
  EXPECT_EQ(get_named_links(), Names{"d-edge"});
}

TEST_F(IncidentTest, AcksOfClientsThatArriveOnAnIdleLinkAreNotLimited) {
  traffic_.are_answers_visible = true;
  start_alliance();
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_ANY;
  add_flow(kFromC, 1000).spec.vector = wire::VECTOR_UDP;
  open_incident(alert);
  run_for(12s);
  add_clients(kFromD, 200);
  expect_limits_throughout({"c-edge"}, 5s);
  add_flow(kFromD, 3000).spec.vector = wire::VECTOR_TCP_ACK;
  run_for(5s);
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

}  // namespace
}  // namespace bifrost
