// Clients whose SYN-ACKs are delayed retransmit, which raises their link above its earlier peak.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class DelayedAnswersTest : public IncidentTest {
 protected:
  // Returns the clients of d-edge, which has no flood.
  Flow& start_flood_beside_clients(double client_pps) {
    traffic_.are_answers_visible = true;
    Flow& clients = add_clients(kFromD, client_pps);
    add_clients(kFromC, 200);
    start_alliance();
    add_flow(kFromB, 3000);
    run_for(2s);
    return clients;
  }

  // Delivers the SYN-ACKs of the next `duration` together at its end.
  void hold_answers(Flow& clients, Duration duration) {
    for (clients.answer_delay = duration; clients.answer_delay > 0s; clients.answer_delay -= 100ms)
      run_for(100ms);
  }
};

TEST_F(DelayedAnswersTest, DelayThatRisesDuringAnIncidentIsNoFlood) {
  Flow& clients = start_flood_beside_clients(200);
  open_incident();
  run_for(10s);
  clients.answer_delay = 1500ms;
  expect_limits_throughout({"b-edge"}, 15s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_F(DelayedAnswersTest, DelayThatRisesJustBeforeTheAlertIsNoFlood) {
  start_flood_beside_clients(200).answer_delay = 2500ms;
  run_for(1400ms);
  id_ = submit_alert(make_alert()).value().incident.id;
  run_for(1s);
  expect_limits_throughout({"b-edge"}, 15s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_F(DelayedAnswersTest, DelayOnASmallLinkIsNoFlood) {
  Flow& clients = start_flood_beside_clients(10);
  open_incident();
  run_for(10s);
  clients.answer_delay = 3500ms;
  expect_limits_throughout({"b-edge"}, 15s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_F(DelayedAnswersTest, PulseWithoutRetransmissionsIsAFloodAlthoughNoClientConnects) {
  Flow& clients = start_flood_beside_clients(100);
  open_incident();
  clients.pps = 0;
  run_for(12s);
  Flow& pulse = add_flow(kFromD, 400);
  run_for(2s);
  pulse.pps = 0;
  run_for(8s);
  EXPECT_EQ(get_named_links(), (Names{"b-edge", "d-edge"}));
}

// The parameters are the clients' rate and the seconds for which their SYN-ACKs are held.
class HeldAnswersTest : public DelayedAnswersTest,
                        public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(HeldAnswersTest, OutageOfTheReturnPathIsNoFlood) {
  Flow& clients = start_flood_beside_clients(std::get<0>(GetParam()));
  open_incident();
  run_for(10s);
  hold_answers(clients, 1s * std::get<1>(GetParam()));
  run_for(12s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
  EXPECT_EQ(get_limited_links(), Names{"b-edge"});
}

INSTANTIATE_TEST_SUITE_P(RatesAndDurations, HeldAnswersTest,
                         testing::Values(std::tuple(3, 12), std::tuple(30, 6), std::tuple(30, 12),
                                         std::tuple(200, 4)));

TEST_F(DelayedAnswersTest, RetransmittingFloodBesideConnectingClientsIsNamedInTime) {
  start_flood_beside_clients(100).pps = 10;
  open_incident();
  run_for(10s);
  add_flow(kFromD, 150).spec.retransmits = true;
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"b-edge", "d-edge"}));
}

TEST_F(DelayedAnswersTest, KnownIssueRetransmittingFloodThatReplacesClientsIsNamedLate) {
  Flow& clients = start_flood_beside_clients(100);
  open_incident();
  run_for(10s);
  clients.pps = 0;
  add_flow(kFromD, 150).spec.retransmits = true;
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), (Names{"b-edge", "d-edge"})),
                          R"(Which is: { "b-edge" })");
  run_for(20s);
  EXPECT_EQ(get_limited_links(), (Names{"b-edge", "d-edge"}));
}

TEST_F(DelayedAnswersTest, DelayOfOverEightSecondsOnASmallLinkIsNoFlood) {
  Flow& clients = start_flood_beside_clients(10);
  open_incident();
  run_for(10s);
  clients.answer_delay = 8500ms;
  run_for(15s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_F(DelayedAnswersTest, LastingDelayOfOverEightSecondsIsNoFlood) {
  Flow& clients = start_flood_beside_clients(100);
  open_incident();
  run_for(10s);
  clients.answer_delay = 8500ms;
  run_for(30s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

}  // namespace
}  // namespace bifrost
