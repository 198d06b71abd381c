// Legitimate traffic that is new, periodic or poorly observed is neither named nor limited.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class InnocentTrafficTest : public IncidentTest {
 protected:
  Flow& add_udp_flow(const Path& path, double pps) {
    Flow& flow = add_flow(path, pps);
    flow.spec.vector = wire::VECTOR_UDP;
    return flow;
  }

  void open_incident_for(Vector vector) {
    Alert alert = make_alert();
    alert.filter.vector = vector;
    open_incident(alert);
  }

  void expect_only_flooded(const std::string& link, Duration duration) {
    expect_limits_throughout({link}, duration);
    EXPECT_EQ(get_named_links(), Names{link});
  }
};

TEST_F(InnocentTrafficTest, TransferThatReconnectsBesidePlainLimit) {
  add_udp_flow(kFromB, 200);
  Flow& transfer = add_udp_flow(kFromD, 1000);
  transfer.spec.source_prefixes = {*parse_prefix("100.64.0.7")};
  transfer.spec.source_port = 50001;
  start_alliance();
  run_for(8s);
  add_udp_flow(kFromB, 15'000);
  open_incident_for(wire::VECTOR_UDP);
  run_for(15s);
  transfer.spec.source_port = 50002;
  expect_only_flooded("b-edge", 40s);
}

TEST_F(InnocentTrafficTest, PeriodicServiceWithinItsEarlierPeak) {
  add_udp_flow(kFromB, 500).spec.destination_port = 443;
  Flow& service = add_udp_flow(kFromD, 250);
  service.spec.destination_port = 514;
  start_alliance();
  service.pps = 0;
  run_for(130s);
  add_flow(kFromB, 3000);
  open_incident_for(wire::VECTOR_ANY);
  run_for(5s);
  service.pps = 250;
  expect_only_flooded("b-edge", 15s);
}

TEST_F(InnocentTrafficTest, ClientsThatLeaveAFailedCustomerLink) {
  has_second_victim_link_ = true;
  Flow& clients = add_udp_flow(kFromD, 1000);
  clients.spec.destination_port = 443;
  const Path from_b = {"b-edge", "a-b", "a-victim2"};
  add_udp_flow(from_b, 200).spec.destination_port = 5060;
  start_alliance();
  run_for(5s);
  kill_probe("a-victim@a");
  clients.path.back() = "a-victim2";
  run_for(10s);
  add_udp_flow(from_b, 5000).spec.source_port = 123;
  open_incident_for(wire::VECTOR_UDP);
  run_for(1s);
  expect_only_flooded("b-edge", 10s);
}

TEST_F(InnocentTrafficTest, ClientsWhoseDelayRises) {
  traffic_.are_answers_visible = true;
  Flow& clients = add_clients(kFromD, 200);
  start_alliance();
  add_flow(kFromB, 3000);
  run_for(2s);
  clients.pps = 0;
  Flow& delayed_clients = add_clients(kFromD, 200);
  delayed_clients.spec.client_round_trip_ms = 2000;
  delayed_clients.spec.retransmits = false;
  run_for(1800ms);
  id_ = submit_alert(make_alert()).value().incident.id;
  run_for(1s);
  expect_only_flooded("b-edge", 20s);
}

TEST_F(InnocentTrafficTest, ClientsThatRetransmitToABlackholedVictim) {
  traffic_.are_answers_visible = true;
  Flow& clients = add_clients(kFromD, 100);
  start_alliance();
  clients.path.pop_back();
  clients.is_answered = false;
  add_flow({"b-edge", "a-b"}, 3000);
  run_for(3s);
  open_incident_for(wire::VECTOR_TCP_SYN);
  run_for(10s);
  expect_only_flooded("b-edge", 30s);
}

TEST_F(InnocentTrafficTest, RetransmissionsDoNotExcuseTenTimesThePeak) {
  add_clients(kFromD, 100);
  start_alliance();
  add_flow(kFromD, 650).spec.retransmits = true;
  open_incident_for(wire::VECTOR_TCP_SYN);
  run_for(1s);
  expect_only_flooded("d-edge", 10s);
}

TEST_F(InnocentTrafficTest, ShortPulsesAreNoReroutedTraffic) {
  add_udp_flow(kFromB, 2000);
  add_udp_flow(kFromD, 30);
  start_alliance();
  Flow& pulses = add_udp_flow(kFromD, 0);
  open_incident_for(wire::VECTOR_ANY);
  for (int index = 0; index < 2; ++index) {
    pulses.pps = 2000;
    run_for(500ms);
    pulses.pps = 0;
    run_for(15s);
  }
  EXPECT_EQ(get_named_links(), Names{"d-edge"});
}

// Beside another flood, the victim's surplus is a mean over several seconds.
TEST_F(InnocentTrafficTest, KnownIssueShortPulsesPassForReroutedTraffic) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 20);
  add_udp_flow(kFromB, 2000);
  add_udp_flow(kFromD, 30);
  start_alliance();
  add_flow(kFromB, 1000);
  Flow& pulses = add_udp_flow(kFromD, 0);
  open_incident_for(wire::VECTOR_ANY);
  run_for(12s);
  for (int index = 0; index < 2; ++index) {
    pulses.pps = 2000;
    run_for(500ms);
    pulses.pps = 0;
    run_for(15s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), (Names{"b-edge", "d-edge"})),
                          R"(Which is: { "b-edge" })");
}

TEST_F(InnocentTrafficTest, KnownIssueBurstOfUdpClientsBesideSynFloodIsNamed) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 20);
  Flow& clients = add_udp_flow(kFromD, 5);
  start_alliance();
  add_flow(kFromB, 1000);
  open_incident_for(wire::VECTOR_ANY);
  run_for(12s);
  ASSERT_EQ(get_named_links(), Names{"b-edge"});
  clients.pps = 800;
  run_for(1s);
  clients.pps = 5;
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), Names{"b-edge"}), R"("b-edge", "d-edge")");
}

TEST_F(InnocentTrafficTest, BurstOfTcpClientsBesideSynFlood) {
  constexpr double kAcksPerClient = 4;
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 20);
  add_flow(kFromB, 20 * kAcksPerClient).spec.vector = wire::VECTOR_TCP_ACK;
  Flow& clients = add_clients(kFromD, 0.5);
  Flow& acks = add_flow(kFromD, clients.pps * kAcksPerClient);
  acks.spec.vector = wire::VECTOR_TCP_ACK;
  start_alliance();
  add_flow(kFromB, 1000);
  open_incident_for(wire::VECTOR_ANY);
  run_for(12s);
  for (int index = 0; index < 3; ++index) {
    clients.pps = 100;
    acks.pps = clients.pps * kAcksPerClient;
    run_for(1s);
    clients.pps = 0.5;
    acks.pps = clients.pps * kAcksPerClient;
    expect_only_flooded("b-edge", 10300ms);
  }
}

TEST_F(InnocentTrafficTest, KnownIssueClientsThatAlwaysLoseAcksAreNamed) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 200).spec.ack_loss_fraction = 0.3;
  start_alliance();
  add_flow(kFromB, 3000);
  open_incident_for(wire::VECTOR_TCP_SYN);
  run_for(25s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), Names{"b-edge"}), R"("b-edge", "d-edge")");
}

TEST_F(InnocentTrafficTest, ResetsOfHostsWhoseAddressesAFloodForges) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 50);
  start_alliance();
  Flow& flood = add_flow(kFromB, 2000);
  Flow& resets = add_flow(kFromD, 0);
  resets.requests = &flood;
  resets.spec.vector = wire::VECTOR_TCP_RST;
  resets.spec.headers.tcp_window = 0;
  open_incident_for(wire::VECTOR_ANY);
  run_for(1s);
  expect_only_flooded("b-edge", 15s);
}

TEST_F(InnocentTrafficTest, UdpBesideFloodsThatOtherIncidentsLimit) {
  const Flow& clients = add_udp_flow(kFromB, 100);
  add_udp_flow(kFromD, 3000);
  start_alliance();
  add_flow(kFromB, 1000).spec.vector = wire::VECTOR_FRAGMENT;
  open_incident_for(wire::VECTOR_FRAGMENT);
  run_for(65s);
  open_incident_for(wire::VECTOR_UDP);
  run_for(15s);
  EXPECT_EQ(get_rule("b-edge").match.filter.vector, wire::VECTOR_FRAGMENT);
  EXPECT_EQ(clients.dropped_count, 0);
}

}  // namespace
}  // namespace bifrost
