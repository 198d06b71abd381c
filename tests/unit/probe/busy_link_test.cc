// A link whose traffic fills the probe's tables and sample budgets. Most tests leave `link_rate` at
// its minimum, so that a twentieth of 2 Mpps does what a whole link does to the default sizes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class BusyLinkTest : public ProbeTest {
 protected:
  static constexpr PacketRate kDefaultLinkRate{2e6};
  static constexpr int kQuietHostCount = 40;

  void SetUp() override {}

  static Flow make_neighbors(double pps, Vector vector = wire::VECTOR_TCP_ACK) {
    return {.spec = make_spec("198.18.1.0", vector), .pps = pps, .host_count = 60'000};
  }

  static Flow make_handshakes(Flow flow, double completed_share, Duration ack_delay = 40ms) {
    flow.answered_share = 1;
    flow.completed_share = completed_share;
    flow.ack_delay = ack_delay;
    return flow;
  }

  // Their addresses are not adjacent.
  static std::string get_quiet_host(int index) { return fmt::format("198.18.0.{}", 2 * index + 1); }

  void learn_quiet_hosts(double pps) {
    add_initial_flow(make_neighbors(100'000));
    for (int index = 0; index < kQuietHostCount; ++index)
      add_initial_flow({make_spec(get_quiet_host(index), wire::VECTOR_UDP), pps});
    start_probe();
    loop_.run_for(20s);
  }

  wire::NormalProfile request_quiet_profile(int index) {
    return call_sampler(make_sample_request(make_filter(get_quiet_host(index)), 1s)).profile();
  }

  void run_input(Duration duration) {
    for (const TimePoint end = loop_.now() + duration; loop_.now() < end; drain_flows())
      loop_.run_for(10ms);
  }

  // Sends one segment of the victim's and then, for `duration`, the neighbors' at `pps`, each on a
  // new connection. Returns what the probe then knows about the reply to the first.
  wire::FlowMatches look_up_past_reply(double pps, Duration duration) {
    start_probe();
    PacketSpec sent = make_spec("203.0.0.0", wire::VECTOR_TCP_ACK);
    sent.source = *parse_address(kVictim);
    record_samples(std::array{Sample{build_digest_input(sent)}}, kIn);
    const Sample reply{build_digest_input(make_ack(sent)), loop_.now()};
    sent.source = *parse_address("198.18.1.1");
    add_flow({.spec = sent,
              .pps = pps,
              .direction = kIn,
              .host_count = 1 << 16,
              .has_random_ports = true});
    run_input(duration);
    wire::SampleRequest request;
    request.set_before_ns(loop_.now().time_since_epoch().count());
    *request.mutable_flow_lookup()->mutable_samples() =
        encode_sample_batch(std::array{reply}, loop_.now(), 0s, 0s);
    return call_sampler(request).flow_matches().at(kIn);
  }

  std::set<std::string> list_alerts() {
    std::set<std::string> filters;
    for (const auto& message : received_[wire::Envelope::kFloodAlert])
      filters.insert(to_string(from_wire(message.flood_alert().filter()).value()));
    return filters;
  }
};

using testing::ElementsAre;

TEST_F(BusyLinkTest, EvictedHostIsNeverSilent) {
  learn_quiet_hosts(10);
  int empty_count = 0;
  for (int second = 0; second < 12; ++second) {
    for (int index = 0; index < kQuietHostCount; ++index) {
      const wire::NormalProfile profile = request_quiet_profile(index);
      if (!profile.weights_pps().empty()) continue;
      ++empty_count;
      ASSERT_EQ(profile.learned_ms(), 0);
      ASSERT_GT(profile.unseen_pps(), 10);
    }
    loop_.run_for(1s);
  }
  EXPECT_GT(empty_count, 0);
}

TEST_F(BusyLinkTest, BoundOnUnseenTrafficSurvivesARestart) {
  learn_quiet_hosts(0);
  start_probe();
  const wire::NormalProfile profile = request_quiet_profile(0);
  EXPECT_EQ(profile.learned_ms(), 0);
  EXPECT_GT(profile.unseen_pps(), 10);
}

TEST_F(BusyLinkTest, LinkRateSizesTheProfileTable) {
  store_options_.link_rate = kDefaultLinkRate;
  learn_quiet_hosts(20);
  for (int index = 0; index < kQuietHostCount; ++index)
    EXPECT_GT(request_quiet_profile(index).weights_pps_size(), 0) << index;
  const auto weights_pps =
      call_sampler(make_sample_request(make_filter("198.18.0.0/16"), 1s)).profile().weights_pps();
  EXPECT_NEAR(std::reduce(weights_pps.begin(), weights_pps.end()), 100'800, 5000);
}

TEST_F(BusyLinkTest, HostKeepsItsProfileDuringItsIncident) {
  learn_quiet_hosts(100);
  for (int count = 0; count < 8; ++count) {
    for (int index = 0; index < kQuietHostCount; ++index)
      ASSERT_GT(request_quiet_profile(index).weights_pps_size(), 0) << index;
    loop_.run_for(5s);
  }
}

TEST_F(BusyLinkTest, LinkRateSizesTheFlowTable) {
  store_options_.link_rate = kDefaultLinkRate;
  EXPECT_THAT(look_up_past_reply(kDefaultLinkRate.pps, 3s).roles(),
              ElementsAre(wire::FLOW_ROLE_CONNECTED));
}

TEST_F(BusyLinkTest, EvictedFlowIsReportedAsForgotten) {
  const FlowMatch match = decode_flow_matches(look_up_past_reply(1e6, 1s), 1).value().front();
  EXPECT_EQ(match, FlowMatch{.is_forgotten = true});
}

TEST_F(BusyLinkTest, HostWithAnIncidentKeepsItsFlowsBesideAFullTable) {
  look_up_past_reply(1e6, 1s);
  const auto look_up_reply = [&](const PacketSpec& sent) {
    run_input(1s);
    const Sample reply{build_digest_input(make_ack(sent)), loop_.now() - 1s};
    wire::SampleRequest request;
    request.set_before_ns(loop_.now().time_since_epoch().count());
    *request.mutable_flow_lookup()->mutable_samples() =
        encode_sample_batch(std::array{reply}, loop_.now(), 0s, 0s);
    return decode_flow_matches(call_sampler(request).flow_matches().at(kIn), 1).value().front();
  };
  PacketSpec sent = make_spec("203.0.0.0", wire::VECTOR_TCP_ACK);
  sent.source = *parse_address(kVictim);
  call_sampler(make_sample_request(make_filter(kVictim), 1s));
  EXPECT_EQ(look_up_reply(sent), FlowMatch{.is_forgotten = true});
  run_input(2s);
  EXPECT_EQ(look_up_reply(sent), FlowMatch{});
  record_samples(std::array{Sample{build_digest_input(sent)}}, kIn);
  EXPECT_EQ(look_up_reply(sent), FlowMatch{wire::FLOW_ROLE_CONNECTED});
  sent.source = *parse_address("198.18.0.9");
  EXPECT_EQ(look_up_reply(sent), FlowMatch{.is_forgotten = true});
}

TEST_F(BusyLinkTest, HostWithAnIncidentHasItsOwnSampleBudget) {
  add_initial_flow(make_neighbors(100'000));
  add_initial_flow({make_spec(kVictim, wire::VECTOR_UDP), 20'000});
  start_probe();
  const TrafficFilter filter = make_filter(kVictim, wire::VECTOR_UDP);
  call_sampler(make_sample_request(filter, 1s));
  run_input(2s);
  const wire::SampleResponse response = call_sampler(make_sample_request(filter, 1s));
  EXPECT_GT(response.samples().ages_ms_size(), 3000);
  EXPECT_NEAR(response.offered_count(), 19'000, 1500);
}

TEST_F(BusyLinkTest, AckTimeoutCoversTheDestinationsOwnClients) {
  add_initial_flow(make_handshakes(make_neighbors(20'000, wire::VECTOR_TCP_SYN), 1));
  add_initial_flow(make_handshakes({make_spec(kVictim), 100}, 1, 2s));
  start_probe();
  run_input(5s);
  const wire::HandshakeReport report =
      call_sampler(make_sample_request(make_filter(kVictim), 4s)).handshakes();
  const size_t count = report.samples().ages_ms_size();
  EXPECT_GT(count, 100);
  EXPECT_EQ(decode_index_set(report.completed(), count).value().size(), count);
  EXPECT_LT(call_sampler(make_sample_request(make_filter("198.18.1.9"), 4s))
                .handshakes()
                .ack_timeout_ms(),
            500);
}

TEST_F(BusyLinkTest, KnownIssueSlowMinorityOfOneHostsClientsIsIncomplete) {
  add_initial_flow(make_handshakes({make_spec(kVictim), 5000}, 1));
  add_initial_flow(make_handshakes({make_spec(kVictim), 25}, 1, 2s));
  start_probe();
  run_input(5s);
  const wire::HandshakeReport report =
      call_sampler(make_sample_request(make_filter(kVictim), 2s)).handshakes();
  const size_t count = report.samples().ages_ms_size();
  const size_t completed_count = decode_index_set(report.completed(), count).value().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(completed_count, count), "completed_count");
}

TEST_F(BusyLinkTest, AcksBeyondTheBudgetAreUnknownToOtherLinks) {
  Flow neighbors = make_neighbors(1.5 * HandshakeRecorder::kMaxAckPps);
  neighbors.has_random_ports = true;
  start_probe();
  add_flow(neighbors);
  run_input(600ms);
  const std::vector<Sample> syns =
      generate_packets({.spec = make_spec(kVictim), .has_random_ports = true}, 300);
  wire::SampleRequest request = make_sample_request(make_filter(kVictim), 0s);
  request.set_handshakes_after_ns(request.after_ns());
  wire::AwaitedAcks& awaited = *request.mutable_awaited_acks();
  *awaited.mutable_syns() = encode_sample_batch(syns, loop_.now(), 0s, 0s);
  for (const Sample& syn : syns) {
    awaited.add_ack_numbers(1001);
    record_samples(std::array{Sample{build_digest_input(make_ack(make_answer(syn.input, 1000)))}},
                   kOut);
  }
  run_input(300ms);
  const wire::SampleResponse response = call_sampler(request);
  const size_t found_count = decode_index_set(response.found_acks(), syns.size()).value().size();
  EXPECT_THAT(found_count, testing::AllOf(testing::Gt(100), testing::Lt(250)));
  EXPECT_EQ(decode_index_set(response.unknown_acks(), syns.size()).value().size(),
            syns.size() - found_count);
}

class BusyLinkCeilingTest : public BusyLinkTest {
 protected:
  void SetUp() override {
    add_initial_flow(make_neighbors(150'000, wire::VECTOR_UDP));
    add_initial_flow({make_spec(kVictim, wire::VECTOR_TCP_ACK), 1000});
    clients_ = &add_initial_flow({make_spec(kVictim, wire::VECTOR_UDP), 100});
    start_probe();
    loop_.run_for(6s);
  }

  // Starts a watch, and waits for its exact count.
  double query_ceiling(std::string_view destination = kVictim) {
    const TrafficFilter filter = make_filter(destination, wire::VECTOR_UDP);
    watch_rates(filter);
    loop_.run_for(1500ms);
    return watch_rates(filter).ceiling_pps();
  }

  void set_client_rate(double pps) {
    drain_flows();
    clients_->pps = pps;
  }

  Flow* clients_ = nullptr;
};

TEST_F(BusyLinkCeilingTest, FollowsTheHostsOwnPeakEvenAcrossARestart) {
  start_probe();
  EXPECT_NEAR(query_ceiling(), 240, 30);
  EXPECT_LT(query_ceiling("198.18.0.9"), 60);
  EXPECT_NEAR(request_quiet_profile(0).ceilings_pps().at(wire::VECTOR_UDP), 240, 30);
}

TEST_F(BusyLinkCeilingTest, CoversTheSamplingErrorWhileTheRateIsEstimated) {
  EXPECT_GT(watch_rates(make_filter(kVictim, wire::VECTOR_UDP)).ceiling_pps(), 500);
}

TEST_F(BusyLinkCeilingTest, KnownIssueQuietPrefixHasTheLinksSamplingError) {
  const double ceiling_pps = query_ceiling("198.18.0.0/24");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ceiling_pps, 300), "ceiling_pps");
}

TEST_F(BusyLinkCeilingTest, CoversARiseButNoFlood) {
  set_client_rate(400);
  loop_.run_for(10s);
  set_client_rate(10'000);
  loop_.run_for(12s);
  EXPECT_NEAR(query_ceiling(), 480, 50);
}

TEST_F(BusyLinkCeilingTest, IgnoresAnIncidentAndTheSecondsBeforeIt) {
  set_client_rate(400);
  loop_.run_for(5s);
  query_ceiling();
  loop_.run_for(15s);
  EXPECT_NEAR(query_ceiling(), 230, 20);
}

class BusyPrefixTest : public BusyLinkTest {
 protected:
  void start_detector(double scan_pps) {
    options_.detector.default_threshold = {5000};
    add_initial_flow(make_handshakes(make_neighbors(1750, wire::VECTOR_TCP_SYN), 1));
    add_initial_flow(make_neighbors(scan_pps, wire::VECTOR_TCP_SYN)).spec.destination_port = 23;
    start_probe();
    run_input(10s);
  }
};

TEST_F(BusyPrefixTest, RisingFloodOnOneHostAlertsOnlyThatHost) {
  start_detector(0);
  Flow& flood = add_flow(make_handshakes({make_spec(kVictim)}, 0));
  for (; flood.pps < 10'000; flood.pps += 500) run_input(1s);
  EXPECT_THAT(list_alerts(), ElementsAre("tcp_syn to 198.18.0.1/32"));
}

TEST_F(BusyPrefixTest, FloodedHostsHandshakesDoNotCountForItsNeighbors) {
  start_detector(4000);
  add_flow(make_handshakes({make_spec(kVictim), 10'000}, 0));
  run_input(12s);
  EXPECT_THAT(list_alerts(), ElementsAre("tcp_syn to 198.18.0.1/32"));
}

TEST_F(BusyPrefixTest, FloodOnAllHostsAlertsThePrefixAlthoughOnlyOneAnswers) {
  start_detector(0);
  add_flow(make_neighbors(20'000, wire::VECTOR_TCP_SYN));
  add_flow(make_handshakes({make_spec(kVictim), 3000}, 0));
  run_input(4s);
  EXPECT_THAT(list_alerts(), testing::Contains("tcp_syn to 198.18.0.0/16"));
}

}  // namespace
}  // namespace bifrost
