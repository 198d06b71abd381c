#include <gmock/gmock.h>

#include "tests/support/counter_watcher.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FloodDetectorTest : public ProbeTest {
 protected:
  FloodDetectorTest() { options_.detector.default_threshold = {1000}; }

  void SetUp() override { restart_and_learn(); }

  void restart_and_learn() {
    rate_disk_->files.clear();
    start_probe();
    loop_.run_for(4s);
  }

  // Returns the time to the first alert, or `timeout`. Drains every 10 ms, as an input does.
  Duration wait_for_alert(Duration timeout = 10s) {
    const TimePoint start = loop_.now();
    while (received_[wire::Envelope::kFloodAlert].empty() && loop_.now() < start + timeout) {
      loop_.run_for(10ms);
      drain_flows();
    }
    return loop_.now() - start;
  }

  static Flow make_clients(double pps, Duration ack_delay = 40ms) {
    return {.spec = make_spec(kVictim),
            .pps = pps,
            .answered_share = 1,
            .completed_share = 1,
            .ack_delay = ack_delay};
  }

  static Flow make_udp_flow(double pps, uint16_t source_port, uint32_t source_count) {
    Flow flow{
        .spec = make_spec(kVictim, wire::VECTOR_UDP), .pps = pps, .source_count = source_count};
    flow.spec.source_port = source_port;
    return flow;
  }

  // Runs for `duration` and returns the filters of the alerts sent meanwhile.
  std::vector<std::string> collect_alerts(Duration duration = 4s) {
    loop_.run_for(duration);
    std::vector<std::string> filters;
    for (const auto& message : std::exchange(received_[wire::Envelope::kFloodAlert], {})) {
      filters.push_back(to_string(from_wire(message.flood_alert().filter()).value()));
    }
    return filters;
  }
};

TEST_F(FloodDetectorTest, NamesTheHostAndRepeatsUntilTheFloodEnds) {
  add_flow({make_spec("198.18.0.0"), 500, kOut, 256});
  Flow& flood = add_flow({make_spec(kVictim), 3000});
  EXPECT_THAT(collect_alerts(), ElementsAre("tcp_syn to 198.18.0.1/32"));
  EXPECT_EQ(collect_alerts(20 * FloodDetector::kRepeatInterval).size(), 20);
  flood.pps = 0;
  collect_alerts(1s);
  EXPECT_THAT(collect_alerts(20s), IsEmpty());
}

TEST_F(FloodDetectorTest, UdpAlertNamesItsDominantVectors) {
  options_.detector.vectors = {wire::VECTOR_UDP};
  restart_and_learn();
  add_flow(make_udp_flow(3000, 53, 1000));
  add_flow({make_spec(kVictim, wire::VECTOR_FRAGMENT), 2000});
  add_flow(make_udp_flow(300, 123, 1000));
  ASSERT_LT(wait_for_alert(), 10s);
  EXPECT_THAT(received_[wire::Envelope::kFloodAlert].back().flood_alert().dominant_vectors(),
              ElementsAre(wire::VECTOR_DNS_RESPONSE, wire::VECTOR_FRAGMENT));
}

TEST_F(FloodDetectorTest, FindsFloodsSpreadOverASubnetOrAPrefix) {
  add_flow({make_spec("198.18.0.0"), 3000, kOut, 1 << 16});
  for (int network = 0; network < 50; ++network) {
    add_flow({make_spec(fmt::format("2001:db8:7:{}::", network), wire::VECTOR_ICMP), 60, kOut, 20});
  }
  EXPECT_THAT(collect_alerts(), ElementsAre("tcp_syn to 198.18.0.0/16", "icmp to 2001:db8:7::/48"));
}

TEST_F(FloodDetectorTest, NamesAFloodedIpv6NetworkAndNotItsSite) {
  add_flow({make_spec("2001:db8:7::", wire::VECTOR_ICMP), 3000, kOut, 1000});
  EXPECT_THAT(collect_alerts(), ElementsAre("icmp to 2001:db8:7::/64"));
}

TEST_F(FloodDetectorTest, NamesTheDominantHostOfASubnet) {
  const CounterWatcher alert_counter("probe_flood_alerts_total", {{"reason", "rate"}});
  add_flow({make_spec("198.18.0.0"), 150, kOut, 256});
  add_flow({make_spec(kVictim), 950});
  EXPECT_THAT(collect_alerts(), ElementsAre("tcp_syn to 198.18.0.1/32"));
  EXPECT_EQ(alert_counter.get_increase(), 1);
}

TEST_F(FloodDetectorTest, NamesEachOfSeveralHostsWhoseFloodsStartTogether) {
  add_flow(make_clients(200)).host_count = 1024;
  restart_and_learn();
  for (const auto* host : {"198.18.0.1", "198.18.0.9", "198.18.2.1"}) {
    add_flow({.spec = make_spec(host, wire::VECTOR_DNS_RESPONSE), .pps = 1500, .source_count = 99});
  }
  add_flow({make_spec("198.18.3.1", wire::VECTOR_DNS_RESPONSE), 150});
  EXPECT_THAT(collect_alerts(), testing::UnorderedElementsAre("dns_response to 198.18.0.1/32",
                                                              "dns_response to 198.18.0.9/32",
                                                              "dns_response to 198.18.2.1/32"));
}

TEST_F(FloodDetectorTest, NamesTheHostsOrSubnetsWhoseSumExceedsTheThreshold) {
  add_flow({make_spec("198.18.0.1"), 700});
  add_flow({make_spec("198.18.2.1"), 700});
  add_flow({make_spec("198.18.4.0", wire::VECTOR_ICMP), 700, kOut, 256});
  add_flow({make_spec("198.18.9.0", wire::VECTOR_ICMP), 700, kOut, 256});
  EXPECT_THAT(collect_alerts(),
              testing::UnorderedElementsAre("tcp_syn to 198.18.0.1/32", "tcp_syn to 198.18.2.1/32",
                                            "icmp to 198.18.4.0/24", "icmp to 198.18.9.0/24"));
}

TEST_F(FloodDetectorTest, IgnoresFragmentsFromFewSourcesUnlessAThresholdNamesThem) {
  Flow& transfer = add_flow({make_spec(kVictim, wire::VECTOR_FRAGMENT), 5000});
  EXPECT_THAT(collect_alerts(10s), IsEmpty());
  transfer.source_count = 1000;
  EXPECT_THAT(collect_alerts(), testing::Contains("fragment to 198.18.0.1/32"));

  transfer.pps = 0;
  options_.detector.thresholds = {{std::nullopt, wire::VECTOR_FRAGMENT, {1000}}};
  restart_and_learn();
  add_flow({make_spec("198.18.0.2", wire::VECTOR_FRAGMENT), 5000});
  EXPECT_THAT(collect_alerts(), testing::Contains("fragment to 198.18.0.2/32"));
}

TEST_F(FloodDetectorTest, IgnoresBulkVectorsInboundTrafficAndForeignPrefixes) {
  add_flow({make_spec(kVictim, wire::VECTOR_TCP_ACK), 5000});
  add_flow({make_spec(kVictim, wire::VECTOR_UDP), 5000});
  add_flow({make_spec(kVictim), 5000, kIn});
  add_flow({make_spec("198.19.0.1"), 5000});
  EXPECT_THAT(collect_alerts(10s), IsEmpty());
}

TEST_F(FloodDetectorTest, IgnoresAShortBurst) {
  record_packets(syn_flow_, 20'000);
  EXPECT_THAT(collect_alerts(10s), IsEmpty());
}

TEST_F(FloodDetectorTest, IgnoresARateThatWasAlwaysHighUnlessThresholdsAreAbsolute) {
  add_flow({make_spec(kVictim), 3000});
  restart_and_learn();
  EXPECT_THAT(collect_alerts(90s), IsEmpty());
  options_.detector.min_increase_factor = 0;
  start_probe();
  EXPECT_THAT(collect_alerts(), ElementsAre("tcp_syn to 198.18.0.1/32"));
}

TEST_F(FloodDetectorTest, AlertsWithin300MsIfHandshakesAreIncomplete) {
  for (const double client_pps : {0, 200}) {
    for (Duration phase = 0ms; phase < 1s; phase += 170ms) {
      Flow& clients = add_flow(make_clients(client_pps));
      restart_and_learn();
      loop_.run_for(phase);
      Flow& flood = add_flow({.spec = make_spec(kVictim), .pps = 45'000, .answered_share = 0.11});
      EXPECT_LE(wait_for_alert(), 300ms);
      flood.pps = clients.pps = 0;
      EXPECT_THAT(collect_alerts(1s), ElementsAre("tcp_syn to 198.18.0.1/32"));
    }
  }
}

TEST_F(FloodDetectorTest, AlertsWithin700MsAtTwiceTheThresholdInEveryTickPhase) {
  add_flow(make_clients(20));
  for (Duration phase = 0ms; phase < 250ms; phase += 30ms) {
    restart_and_learn();
    loop_.run_for(phase);
    Flow& flood = add_flow({.spec = make_spec(kVictim), .pps = 2000, .answered_share = 1});
    EXPECT_LE(wait_for_alert(), 700ms);
    flood.pps = 0;
    collect_alerts(1s);
  }
}

TEST_F(FloodDetectorTest, AlertsWithin200MsForASignature) {
  add_flow(
      {.spec = make_spec(kVictim), .pps = 200, .has_random_ports = true, .source_count = 1 << 20});
  restart_and_learn();
  Flow flood{
      .spec = make_spec(kVictim), .pps = 45'000, .has_random_ports = true, .source_count = 1 << 20};
  flood.spec.tcp_window = 512;
  add_flow(flood);
  EXPECT_LE(wait_for_alert(), 200ms);
}

TEST_F(FloodDetectorTest, AlertsWithin200MsForAVectorThatTheProfileLacks) {
  add_flow(make_clients(200));
  restart_and_learn();
  add_flow(
      {.spec = make_spec(kVictim, wire::VECTOR_TCP_SYN_ACK), .pps = 45'000, .source_count = 1000});
  EXPECT_LE(wait_for_alert(), 200ms);
  EXPECT_NEAR(received_[wire::Envelope::kFloodAlert].at(0).flood_alert().observed_pps(), 45'000,
              2000);
}

TEST_F(FloodDetectorTest, IgnoresACrowdWithoutVisibleAnswersForTwoSeconds) {
  Flow& clients = add_flow(
      {.spec = make_spec(kVictim), .pps = 200, .has_random_ports = true, .source_count = 1 << 20});
  restart_and_learn();
  drain_flows();
  clients.pps = 45'000;
  EXPECT_GE(wait_for_alert(), 2s);
}

TEST_F(FloodDetectorTest, SignatureDecidesOnceTheVictimHasNotAnswered) {
  Flow clients = make_clients(10);
  clients.source_count = 1 << 20;
  add_flow(clients);
  restart_and_learn();
  Flow flood{.spec = make_spec(kVictim), .pps = 45'000, .source_count = 1 << 20};
  flood.spec.tcp_window = 512;
  add_flow(flood);
  const Duration delay = wait_for_alert();
  EXPECT_GE(delay, 250ms);
  EXPECT_LE(delay, 350ms);
}

TEST_F(FloodDetectorTest, CompletedHandshakesOfClientsDoNotHideAnUnansweredFlood) {
  add_flow(make_clients(200));
  restart_and_learn();
  Flow flood{.spec = make_spec(kVictim), .pps = 45'000, .source_count = 1 << 20};
  flood.spec.destination_port = 81;
  add_flow(flood);
  EXPECT_LE(wait_for_alert(), 350ms);
}

TEST_F(FloodDetectorTest, CompletedHandshakesVouchOnlyForTheirPort) {
  add_flow(make_clients(200));
  restart_and_learn();
  Flow flood{.spec = make_spec(kVictim), .pps = 45'000};
  flood.spec.destination_port = 81;
  add_flow(flood);
  EXPECT_LE(wait_for_alert(), 2600ms);
}

TEST_F(FloodDetectorTest, IgnoresACrowdWithANewHeaderValue) {
  add_flow(make_clients(200));
  restart_and_learn();
  Flow crowd = make_clients(45'000);
  crowd.source_count = 1 << 20;
  crowd.answered_share = 0.1;
  crowd.spec.tcp_window = 512;
  add_flow(crowd);
  EXPECT_EQ(wait_for_alert(), 10s);
}

TEST_F(FloodDetectorTest, ExplicitMinDurationAlsoDelaysALabelledFlood) {
  options_.detector.min_duration = 5s;
  restart_and_learn();
  add_flow({.spec = make_spec(kVictim), .pps = 45'000, .answered_share = 0.11});
  EXPECT_NEAR(to_seconds(wait_for_alert()), 5.25, 0.3);
}

TEST_F(FloodDetectorTest, IgnoresACrowdWhoseHandshakesComplete) {
  for (const Duration ack_delay : {20ms, 150ms, 600ms}) {
    add_flow(make_clients(2000, ack_delay)).answered_share = 0.5;
  }
  EXPECT_EQ(wait_for_alert(), 10s);
}

TEST_F(FloodDetectorTest, FindsAFloodThatPredatesTheProbeByItsHandshakes) {
  add_flow({.spec = make_spec(kVictim), .pps = 5000, .answered_share = 0.5});
  add_flow(make_clients(1000));
  rate_disk_->files.clear();
  start_probe();
  EXPECT_THAT(collect_alerts(2s), ElementsAre("tcp_syn to 198.18.0.1/32"));
}

TEST_F(FloodDetectorTest, FindsReflectionFromAnyPort) {
  add_flow(make_udp_flow(200, 443, 1000));
  restart_and_learn();
  add_flow(make_udp_flow(45'000, 37810, 1000));
  EXPECT_LE(wait_for_alert(), 200ms);
  EXPECT_THAT(collect_alerts(1s), ElementsAre("udp to 198.18.0.1/32"));
}

TEST_F(FloodDetectorTest, FindsReflectionFromAPortThatTheHostRarelyUses) {
  add_flow(make_udp_flow(1, 123, 1));
  restart_and_learn();
  add_flow(make_udp_flow(45'000, 123, 1000));
  EXPECT_LE(wait_for_alert(), 200ms);
}

class ReplyFloodTest : public FloodDetectorTest, public testing::WithParamInterface<Vector> {
 protected:
  void learn_clients() {
    add_flow(make_clients(200));
    restart_and_learn();
  }

  Duration time_alert_for_replies() {
    add_flow({.spec = make_spec(kVictim, GetParam()), .pps = 20'000, .source_count = 3});
    return wait_for_alert();
  }
};

TEST_P(ReplyFloodTest, AlertsWithin200MsWithoutRequests) {
  learn_clients();
  EXPECT_LE(time_alert_for_replies(), 200ms);
}

TEST_P(ReplyFloodTest, WaitsIfRepliesWereRequested) {
  learn_clients();
  const bool is_dns = GetParam() == wire::VECTOR_DNS_RESPONSE;
  Flow requests{make_spec("203.0.113.1", is_dns ? wire::VECTOR_UDP : wire::VECTOR_TCP_SYN), 20'000,
                kIn};
  if (is_dns) requests.spec.destination_port = 53;
  add_flow(requests);
  EXPECT_GE(time_alert_for_replies(), 2s);
}

TEST_P(ReplyFloodTest, WaitsIfRequestsMayTakeAnotherLink) {
  EXPECT_GE(time_alert_for_replies(), 2s);
}

TEST_P(ReplyFloodTest, WaitsIfRequestsMayHaveBeenDropped) {
  learn_clients();
  sink_->report_gap(kIn, {wire::GAP_REASON_CAPTURE_DROPS, loop_.now(), loop_.now() + 3s});
  EXPECT_GE(time_alert_for_replies(), 2s);
}

INSTANTIATE_TEST_SUITE_P(Vectors, ReplyFloodTest,
                         testing::Values(wire::VECTOR_DNS_RESPONSE, wire::VECTOR_TCP_SYN_ACK));

TEST_F(FloodDetectorTest, IgnoresUdpTransfersAndCrowds) {
  Flow& downloads = add_flow(make_udp_flow(200, 443, 1000));
  restart_and_learn();
  downloads.pps = 5000;
  add_flow(make_udp_flow(5000, 5201, 8));
  add_flow(make_udp_flow(5000, 0, 1000)).has_random_ports = true;
  EXPECT_EQ(wait_for_alert(), 10s);
}

class VolumeTest : public FloodDetectorTest {
 protected:
  static Flow make_datagrams(double pps, uint16_t payload_size, uint32_t source_count) {
    Flow flow = make_udp_flow(pps, 0, source_count);
    flow.has_random_ports = true;
    flow.spec.payload_size = payload_size;
    return flow;
  }
};

TEST_F(VolumeTest, FindsRandomUdpFromManySources) {
  const CounterWatcher alert_counter("probe_flood_alerts_total", {{"reason", "volume"}});
  add_flow(make_datagrams(1000, 1000, 1000));
  restart_and_learn();
  add_flow(make_datagrams(9000, 1000, 1 << 20));
  EXPECT_THAT(collect_alerts(), ElementsAre("udp to 198.18.0.1/32"));
  EXPECT_EQ(alert_counter.get_increase(), 1);
}

TEST_F(VolumeTest, FindsLargePacketsThatOnlyDoubleThePacketRate) {
  add_flow(make_datagrams(1000, 60, 1000));
  restart_and_learn();
  add_flow(make_datagrams(1000, 1400, 1 << 20));
  EXPECT_THAT(collect_alerts(), ElementsAre("udp to 198.18.0.1/32"));
}

TEST_F(VolumeTest, IgnoresATransferBesideManySmallSourcesAndAFourfoldCrowd) {
  Flow& clients = add_flow(make_datagrams(1000, 1400, 1000));
  restart_and_learn();
  clients.pps = 4000;
  add_flow(make_datagrams(20'000, 1400, 8));
  EXPECT_EQ(wait_for_alert(), 10s);
}

TEST_F(VolumeTest, IgnoresDownloadsThatTheVictimBegan) {
  add_flow(make_udp_flow(200, 443, 1000));
  restart_and_learn();
  for (uint8_t index = 0; index < 100; ++index) {
    Flow download = make_udp_flow(100, 443, 1);
    download.spec.source.bytes[3] = index;
    download.spec.destination_port = 40'000 + index;
    Flow& request = add_flow({download.spec, 40, kIn});
    std::swap(request.spec.source, request.spec.destination);
    std::swap(request.spec.source_port, request.spec.destination_port);
    download.spec.payload_size = 1400;
    add_flow(download);
  }
  EXPECT_EQ(wait_for_alert(5s), 5s);
}

TEST_F(VolumeTest, AppliesAThresholdInBitsBelowThePacketThreshold) {
  options_.detector.thresholds = {{*parse_prefix(kVictim), std::nullopt, {1000}, BitRate{1e6}}};
  restart_and_learn();
  for (const auto* host : {"198.18.0.1", "198.18.0.2"}) {
    add_flow({make_spec(host, wire::VECTOR_ICMP), 150}).spec.payload_size = 1000;
  }
  EXPECT_THAT(collect_alerts(), ElementsAre("icmp to 198.18.0.1/32"));
}

TEST_F(FloodDetectorTest, IgnoresAShortBurstWithASignature) {
  record_packets(make_udp_flow(0, 123, 1000), 20'000);
  EXPECT_EQ(wait_for_alert(), 10s);
}

TEST_F(FloodDetectorTest, AppliesTheMostSpecificThreshold) {
  options_.detector.thresholds = {{*parse_prefix(kVictim), std::nullopt, {10'000}},
                                  {*parse_prefix("198.18.8.0/21"), wire::VECTOR_UDP, {200}}};
  restart_and_learn();
  add_flow({make_spec(kVictim), 5000});
  add_flow({make_spec("198.18.8.0", wire::VECTOR_UDP), 400, kOut, 2048});
  add_flow({make_spec("198.18.16.1", wire::VECTOR_UDP), 400});
  EXPECT_THAT(collect_alerts(), ElementsAre("udp to 198.18.8.0/21"));
}

}  // namespace
}  // namespace bifrost
