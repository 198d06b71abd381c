// Known issues in which other traffic to the victim changes a link's verdict.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class ConcurrentTrafficTest : public IncidentTest {
 protected:
  ConcurrentTrafficTest() { traffic_.are_answers_visible = true; }

  Flow& add_vector_flow(const Path& path, double pps, Vector vector) {
    Flow& flow = add_flow(path, pps);
    flow.spec.vector = vector;
    return flow;
  }

  void open_incident_without_vector() {
    open_incident({.filter = {make_alert().filter.destination}});
  }
};

// A SYN flood enters on the unprobed b-edge2. The probed b-edge carries only a periodic UDP job.
class PeriodicBurstTest : public ConcurrentTrafficTest {
 protected:
  // Every 6 s, `job` sends at `burst_pps` for 20 ms, and then at 80 pps for 1.8 s.
  void schedule_job(Flow& job, double burst_pps) {
    job.pps = burst_pps;
    loop_.post_after(20ms, [&job] { job.pps = 80; });
    loop_.post_after(1820ms, [&job] { job.pps = 0; });
    loop_.post_after(6s, [this, &job, burst_pps] { schedule_job(job, burst_pps); });
  }

  void run_flood_between_jobs(double burst_pps) {
    unprobed_ends_ = {"b-edge2@b"};
    add_clients(kFromD, 6);
    Flow& job = add_vector_flow(kFromB, 0, wire::VECTOR_UDP);
    job.spec.source_prefixes = {*parse_prefix("100.64.0.7")};
    schedule_job(job, burst_pps);
    start_alliance();
    run_for(19s);
    Flow& flood = add_flow({"b-edge2", "a-b", "a-victim"}, 1000);
    run_for(1s);
    flood.pps = 0;
    open_incident_without_vector();
    run_for(20s);
  }
};

TEST_F(PeriodicBurstTest, PeriodicBurstsHideNoUnprobedEntry) {
  run_flood_between_jobs(25'000);
  EXPECT_EQ(get_named_links(), Names{"a-b"});
}

TEST_F(PeriodicBurstTest, JobWithoutBurstsHidesNoUnprobedEntry) {
  run_flood_between_jobs(80);
  EXPECT_EQ(get_named_links(), Names{"a-b"});
}

// During a SYN flood on c-edge, clients on d-edge triple the victim's UDP rate.
class UdpCrowdTest : public ConcurrentTrafficTest {
 protected:
  // With a `tcp_mss` of 0, the flood's SYNs have no options.
  void run_crowd_beside_flood(uint16_t tcp_mss) {
    add_vector_flow(kFromB, 100, wire::VECTOR_UDP);
    Flow& crowd = add_vector_flow(kFromD, 10, wire::VECTOR_UDP);
    start_alliance();
    run_for(12s);
    add_flow(kFromC, 1500).spec.headers = {.tcp_window = 512, .tcp_mss = tcp_mss};
    open_incident_without_vector();
    run_for(8s);
    ASSERT_EQ(get_limited_links(), Names{"c-edge"});
    crowd.pps = 230;
    run_for(15s);
  }
};

TEST_F(UdpCrowdTest, CrowdBesideSynsWithOptionsIsNotLimited) {
  run_crowd_beside_flood(1460);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(UdpCrowdTest, CrowdBesideSynsWithoutOptionsIsNotLimited) {
  run_crowd_beside_flood(0);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

// ACKs with the clients' headers enter on c-edge.
class AckFloodTest : public ConcurrentTrafficTest {
 protected:
  // One host's TCP upload, which the victim acknowledges.
  void add_transfer(const Path& path, double pps) {
    constexpr std::string_view kHost = "203.0.113.7";
    Flow& transfer = add_vector_flow(path, pps, wire::VECTOR_TCP_ACK);
    transfer.tcp_sequence = 1;
    transfer.spec.headers.payload_size = 1400;
    transfer.spec.source_prefixes = {*parse_prefix(kHost)};
    Flow& acknowledgments = add_flow({path.rbegin(), path.rend()}, pps / 2, kHost);
    acknowledgments.spec.vector = wire::VECTOR_TCP_ACK;
    acknowledgments.tcp_sequence = 1;
    acknowledgments.spec.source_prefixes = {make_alert().filter.destination};
    acknowledgments.spec.source_port = transfer.spec.destination_port = 9000;
    acknowledgments.spec.destination_port = transfer.spec.source_port = 50000;
  }

  // `normal_ack_pps` is the rate of the clients' data on c-edge.
  Flow& start_flood(double pps, double normal_ack_pps) {
    add_clients(kFromB, 50);
    add_vector_flow(kFromB, 330, wire::VECTOR_TCP_ACK);
    add_clients(kFromC, 2);
    add_vector_flow(kFromC, normal_ack_pps, wire::VECTOR_TCP_ACK);
    start_alliance();
    run_for(12s);
    Flow& flood = add_vector_flow(kFromC, pps, wire::VECTOR_TCP_ACK);
    open_incident_without_vector();
    return flood;
  }

  void run_steady_flood() {
    start_flood(500, 8);
    run_for(15s);
  }

  void run_pulse() {
    Flow& flood = start_flood(0, 60);
    run_for(5s);
    flood.pps = 6000;
    run_for(500ms);
    flood.pps = 0;
    run_for(25s);
  }
};

TEST_F(AckFloodTest, SteadyTransferHidesNoAckFlood) {
  add_transfer(kFromD, 1500);
  run_steady_flood();
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(AckFloodTest, FloodWithoutATransferIsNamed) {
  run_steady_flood();
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(AckFloodTest, KnownIssueAckPulseBesideAConnectedHostIsMissed) {
  add_transfer(kFromC, 50);
  run_pulse();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), Names{"c-edge"}), "Which is: {}");
}

TEST_F(AckFloodTest, KnownIssueAckPulseBesideSynsIsMissed) {
  add_vector_flow(kFromC, 50, wire::VECTOR_TCP_ACK);
  run_pulse();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_named_links(), Names{"c-edge"}), "Which is: {}");
}

}  // namespace
}  // namespace bifrost
