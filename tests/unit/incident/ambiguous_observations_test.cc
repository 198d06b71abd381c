// Known issues in which a flood and legitimate traffic give the probes the same observations.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using AmbiguousObservationTest = IncidentTest;

// Equals 140 clients a second and a flood of 60 pps that predates the probes.
TEST_F(AmbiguousObservationTest, KnownIssueClientsThatLoseAcksAreNamed) {
  traffic_.are_answers_visible = true;
  add_clients(kFromC, 200).spec.ack_loss_fraction = 0.3;
  start_alliance();
  add_flow(kFromD, 2000);
  open_incident();
  run_for(20s);
  ASSERT_TRUE(get_named_links().contains("d-edge"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_named_links().contains("c-edge")), "c-edge");
}

// Until the mirror resumes, this equals a flood that enters on the unprobed link.
TEST_F(AmbiguousObservationTest, KnownIssueSilentMirrorGetsTransitLimited) {
  unprobed_ends_ = {"b-edge2@b"};
  start_alliance();
  traffic_.set_mirror("b-edge@b", nullptr);
  add_flow(kFromB, 5000);
  open_incident();
  run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_limited_links().contains("a-b")), "a-b");
}

// Equals a new service on d-edge, whose packets a flood then copies.
TEST_F(AmbiguousObservationTest, KnownIssueSmallEntryWithinItsLearnedPeakIsMissed) {
  add_flow(kFromD, 100);
  start_alliance();
  run_for(10s);
  add_flow(kFromD, 50).spec.headers.tcp_window = 512;
  run_for(30s);
  add_flow(kFromC, 2000).spec.headers.tcp_window = 512;
  open_incident();
  run_for(10s);
  ASSERT_TRUE(get_named_links().contains("c-edge"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_named_links().contains("d-edge")), "d-edge");
}

// Equals a new one-way stream, such as video or logs, under a false alert.
TEST_F(IncidentTest, KnownIssueUdpFloodFromOneSourceWithinTheCeilingIsMissed) {
  add_flow(kFromC, 500).spec.vector = wire::VECTOR_UDP;
  start_alliance();
  Flow& flood = add_flow(kFromC, 300);
  flood.spec.vector = wire::VECTOR_UDP;
  flood.spec.destination_port = 9999;
  flood.spec.source_prefixes = {*parse_prefix("100.64.0.7/32")};
  Alert alert = make_alert();
  alert.filter.vector = wire::VECTOR_UDP;
  open_incident(alert);
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), Names{"c-edge"}), "Which is: {}");
  flood.spec.source_prefixes = {*parse_prefix("100.64.0.0/10")};
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

// Equals a busy service under a false alert.
TEST_F(AmbiguousObservationTest, KnownIssueFloodThatPredatesItsProbesIsNormal) {
  add_flow(kFromC, 2000);
  start_alliance();
  open_incident();
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_named_links().contains("c-edge")), "c-edge");
}

// The victim has 100 pps of UDP clients on d-edge, and its UDP rate rises before the alert.
class RiseBeforeAlertTest : public IncidentTest {
 protected:
  Flow& add_udp_service(const auto& route, double pps, uint16_t port) {
    Flow& flow = add_flow(route, pps);
    flow.spec.vector = wire::VECTOR_UDP;
    flow.spec.destination_port = port;
    return flow;
  }

  void learn_clients() {
    add_udp_service(kFromD, 100, 443);
    start_alliance();
    run_for(10s);
  }

  void open_vector_incident(Vector vector) {
    open_incident({.filter = {make_alert().filter.destination, vector}});
  }
};

// Equals a pulsed flood to port 53 whose alert is 45 s late.
TEST_F(RiseBeforeAlertTest, KnownIssueJobAboveTwiceThePeakIsASignature) {
  learn_clients();
  Flow& job = add_udp_service(kFromD, 0, 53);
  for (int run = 0; run < 3; ++run) {
    job.pps = 250;
    run_for(3s);
    job.pps = 0;
    run_for(12s);
  }
  add_flow(kFromC, 1000);
  open_vector_incident(wire::VECTOR_ANY);
  job.pps = 200;
  run_for(3s);
  ASSERT_TRUE(get_named_links().contains("c-edge"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_named_links().contains("d-edge")), "d-edge");
}

TEST_F(RiseBeforeAlertTest, FloodWithAHeaderValueIsNamedWithinTheCeilingThatItRaised) {
  learn_clients();
  add_udp_service(kFromD, 250, 53);
  run_for(30s);
  open_vector_incident(wire::VECTOR_UDP);
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"d-edge"});
}

// At the victim, this equals a crowd of under 8 times a peak that has just quadrupled.
TEST_F(RiseBeforeAlertTest, KnownIssueLateAlertHidesASecondFlood) {
  learn_clients();
  add_udp_service(kFromB, 1300, 443);
  add_flow(kFromC, 1000);
  run_for(15s);
  open_vector_incident(wire::VECTOR_ANY);
  run_for(10s);
  ASSERT_TRUE(get_named_links().contains("c-edge"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_named_links().contains("b-edge")), "b-edge");
}

TEST_F(RiseBeforeAlertTest, CrowdIsComparedWithTheRaisedPeak) {
  learn_clients();
  Flow& crowd = add_udp_service(kFromD, 250, 443);
  run_for(15s);
  crowd.pps = 1300;
  add_flow(kFromC, 1000);
  open_vector_incident(wire::VECTOR_ANY);
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

// After a flood with a header value, another one copies the clients, at 30 times its link's peak
// and 4 times the destination's.
class FloodAfterSignatureTest : public IncidentTest {
 protected:
  void start_second_flood() {
    add_flow(kFromB, 270).spec.vector = wire::VECTOR_UDP;
    Flow& second = add_flow(kFromD, 30);
    second.spec.vector = wire::VECTOR_UDP;
    start_alliance();
    run_for(5s);
    Flow& first = add_flow(kFromC, 1000);
    first.spec.vector = wire::VECTOR_ICMP;
    open_incident({.filter = {make_alert().filter.destination}});
    run_for(5s);
    first.pps = 0;
    run_for(12s);
    ASSERT_EQ(get_limited_links(), Names{"c-edge"});
    second.pps = 900;
  }
};

// Equals a crowd during a pause of the first flood.
TEST_F(FloodAfterSignatureTest, KnownIssueFloodWaitsWhileTheFirstMayHavePaused) {
  start_second_flood();
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_named_links().contains("d-edge")), "d-edge");
}

TEST_F(FloodAfterSignatureTest, FloodIsLimitedOnceTheLongestPauseHasPassed) {
  start_second_flood();
  expect_limits_throughout({"c-edge"}, 45s - 12s);
  run_for(10s);
  EXPECT_TRUE(get_limited_links().contains("d-edge"));
  run_for(20s);
  expect_limits_throughout({"d-edge"}, 60s);
}

}  // namespace
}  // namespace bifrost
