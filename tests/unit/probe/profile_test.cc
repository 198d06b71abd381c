#include <gmock/gmock.h>

#include "tests/support/counter_watcher.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class ProfileTest : public ProbeTest {
 protected:
  static constexpr uint16_t kFloodWindow = 512;

  void SetUp() override {}

  static Flow make_clients(double pps, std::string_view source = "203.0.113.7") {
    Flow flow{.spec = make_spec(kVictim), .pps = pps, .answered_share = 1, .completed_share = 1};
    flow.spec.source = *parse_address(source);
    return flow;
  }

  static Flow make_flood(double pps, double answered_share = 0) {
    Flow flow{.spec = make_spec(kVictim), .pps = pps, .answered_share = answered_share};
    flow.spec.tcp_window = kFloodWindow;
    return flow;
  }

  wire::SampleResponse request_profile(std::string_view destination = kVictim) {
    return call_sampler(make_sample_request(make_filter(destination), 1s));
  }

  static double sum_rates(const wire::NormalProfile& profile, const TrafficFilter& filter) {
    const SampleBatchView samples = SampleBatchView::create(profile.samples()).value();
    double pps = 0;
    for (size_t index = 0; index < samples.size(); ++index) {
      if (filter.matches_with_ttl(samples.get_input(index), profile.ttls().at(index))) {
        pps += profile.weights_pps(int(index));
      }
    }
    return pps;
  }

  static double sum_flood_rates(const wire::NormalProfile& profile) {
    TrafficFilter filter = make_filter(kVictim);
    filter.pattern.tcp_window = kFloodWindow;
    return sum_rates(profile, filter);
  }
};

TEST_F(ProfileTest, IsUsableAfterFiveSecondsAndRepresentsQuietVectors) {
  add_initial_flow(make_clients(200));
  add_initial_flow({make_spec(kVictim, wire::VECTOR_UDP), 3000});
  add_initial_flow({make_spec(kVictim, wire::VECTOR_ICMP), 2});
  start_probe();
  loop_.run_for(2990ms);
  const wire::SampleResponse response = request_profile();
  const wire::NormalProfile& profile = response.profile();
  EXPECT_GE(profile.learned_ms(), 3000);
  EXPECT_LE(profile.weights_pps_size(), 512);
  EXPECT_NEAR(sum_rates(profile, make_filter(kVictim)), 200, 15);
  EXPECT_NEAR(sum_rates(profile, make_filter(kVictim, wire::VECTOR_UDP)), 3000, 200);
  EXPECT_NEAR(sum_rates(profile, make_filter(kVictim, wire::VECTOR_ICMP)), 2, 0.5);
  EXPECT_NEAR(profile.ceilings_pps().at(wire::VECTOR_TCP_SYN), 420, 5);
  EXPECT_NEAR(response.handshakes().usual_completed_pps(), 200, 15);
}

TEST_F(ProfileTest, PassiveRequestsDoNotPauseLearning) {
  add_initial_flow(make_clients(200));
  start_probe();
  wire::SampleRequest request = make_sample_request(make_filter("198.18.0.0/16"), 1s);
  request.set_is_passive(true);
  for (int second = 0; second < 4; ++second) {
    EXPECT_GT(call_sampler(request).samples().ages_ms_size(), 0);
    loop_.run_for(1s);
  }
  const wire::NormalProfile profile = request_profile().profile();
  EXPECT_NEAR(sum_rates(profile, make_filter(kVictim)), 200, 15);
  EXPECT_EQ(profile.ceilings_pps_size(), wire::Vector_ARRAYSIZE);
}

TEST_F(ProfileTest, HoldsNoHostAddressSequenceNumberOrPayload) {
  PacketSpec spec = make_spec("2001:db8::1", wire::VECTOR_UDP);
  spec.source = *parse_address("2001:db8:5:6::7");
  spec.payload_size = 100;
  spec.payload_prefix = UINT64_MAX;
  add_initial_flow({spec, 10});
  start_probe();
  loop_.run_for(4s);
  const wire::NormalProfile profile = request_profile("2001:db8::/64").profile();
  spec.source = *parse_address("2001:db8:5::");
  DigestInput expected = build_digest_input(spec);
  std::fill_n(&expected.bytes[DigestInput::kUpperLayerOffset + 4], 12, 0);
  EXPECT_EQ(SampleBatchView::create(profile.samples())->get_input(0), expected);
}

TEST_F(ProfileTest, LearnsNothingAboveTheCeilingOrFromAnIncident) {
  add_initial_flow({make_spec(kVictim), 100});
  start_probe();
  loop_.run_for(20s);
  Flow& flood = add_flow(make_flood(1000));
  loop_.run_for(20s);
  drain_flows();
  flood.pps = 0;
  loop_.run_for(20s);
  flood.pps = 50;
  loop_.run_for(4s);
  request_profile();
  loop_.run_for(60s);
  const wire::NormalProfile profile = request_profile().profile();
  EXPECT_EQ(sum_flood_rates(profile), 0);
  EXPECT_NEAR(sum_rates(profile, make_filter(kVictim)), 100, 3);
  EXPECT_NEAR(profile.learned_ms(), 36'000, 3000);
}

TEST_F(ProfileTest, LearnsNothingFromTheLastEightSecondsBeforeAnIncident) {
  add_initial_flow({make_spec(kVictim), 100});
  start_probe();
  loop_.run_for(20s);
  add_flow(make_flood(50));
  loop_.run_for(7900ms);
  EXPECT_EQ(sum_flood_rates(request_profile().profile()), 0);
}

TEST_F(ProfileTest, LearnsNothingFromAFloodThatOutlastsItsWatch) {
  add_initial_flow({make_spec(kVictim), 100});
  start_probe();
  loop_.run_for(20s);
  add_flow(make_flood(1000));
  request_profile();
  loop_.run_for(150s);
  EXPECT_EQ(sum_flood_rates(request_profile().profile()), 0);
}

TEST_F(ProfileTest, LearnsOnlyCompletedSynsOfAFloodThatPredatesTheProbe) {
  add_initial_flow(make_clients(100));
  add_initial_flow(make_flood(3000, 0.5));
  start_probe();
  loop_.run_for(20s);
  const wire::NormalProfile profile = request_profile().profile();
  EXPECT_EQ(sum_flood_rates(profile), 0);
  EXPECT_NEAR(sum_rates(profile, make_filter(kVictim)), 100, 5);
}

TEST_F(ProfileTest, NewTrafficIsProvisionalForTenMinutesEvenAcrossARestart) {
  start_probe();
  loop_.run_for(20s);
  add_flow({make_spec(kVictim), 1});
  add_flow({make_spec("198.18.0.2"), 1});
  const auto count_established_samples = [&](std::string_view destination) {
    const wire::NormalProfile profile = request_profile(destination).profile();
    const size_t count = profile.weights_pps_size();
    EXPECT_GT(count, 50);
    return count - decode_index_set(profile.provisional(), count).value().size();
  };
  loop_.run_for(590s);
  start_probe();
  EXPECT_EQ(count_established_samples(kVictim), 0);
  loop_.run_for(8min);
  EXPECT_GT(count_established_samples("198.18.0.2"), 0);
}

TEST_F(ProfileTest, LearnsConstantAttemptsToReachAClosedPort) {
  add_initial_flow(make_clients(50));
  Flow attempts{make_spec(kVictim), 10};
  attempts.spec.destination_port = 8080;
  add_initial_flow(attempts);
  start_probe();
  loop_.run_for(20s);
  TrafficFilter filter = make_filter(kVictim);
  const wire::NormalProfile profile = request_profile().profile();
  EXPECT_NEAR(sum_rates(profile, filter), 60, 5);
  filter.destination_port = 8080;
  EXPECT_NEAR(sum_rates(profile, filter), 10, 2);
}

TEST_F(ProfileTest, SurvivesARestartAndVerifiesSourcesDuringAnIncident) {
  Flow& clients = add_initial_flow(make_clients(100));
  start_probe();
  loop_.run_for(20s);
  clients.answered_share = 0;
  add_flow(make_flood(3000));
  rate_disk_->lose_power();
  start_probe();
  wire::SampleResponse response = request_profile();
  EXPECT_NEAR(sum_rates(response.profile(), make_filter(kVictim)), 100, 5);
  EXPECT_TRUE(response.handshakes().are_answers_visible());

  add_flow(make_clients(5, "192.0.2.200"));
  add_flow(make_flood(100, 1));
  loop_.run_for(2s);
  EXPECT_THAT(decode_source_networks(request_profile().verified_sources()).value(),
              testing::ElementsAre(*parse_prefix("203.0.113.0/24"), *parse_prefix("192.0.2.0/24")));
}

TEST_F(ProfileTest, ForgetsAnswersThatMovedToAnotherLink) {
  Flow& clients = add_initial_flow(make_clients(5));
  start_probe();
  loop_.run_for(20s);
  clients.answered_share = 0;
  loop_.run_for(11min);
  EXPECT_FALSE(request_profile().handshakes().are_answers_visible());
}

TEST_F(ProfileTest, KeepsARareServiceBesideALargeStream) {
  ProfileTable table(1);
  PacketSpec spec = make_spec(kVictim, wire::VECTOR_UDP);
  spec.destination_port = 53;
  table.add_second({1s, std::vector<RetainedSample>(40, {{build_digest_input(spec)}})});
  spec.destination_port = 51820;
  const ProfileSecond stream{1s, std::vector<RetainedSample>(1000, {{build_digest_input(spec)}})};
  for (int second = 1; second < 400; ++second) table.add_second(stream);
  std::map<uint16_t, double> rates_pps;
  for (const ObservedPacket& packet : table.draw_packets(*parse_prefix(kVictim), 512))
    rates_pps[*packet.input.get_destination_port()] += packet.weight_pps;
  EXPECT_NEAR(rates_pps[53], 0.1, 0.05);
  EXPECT_NEAR(rates_pps[51820], 997.5, 10);
}

class CrowdedProfileTest : public ProfileTest {
 protected:
  // 2,000 other hosts each get `neighbor_pps`. Returns the rate of the victim's profile samples
  // that have the TTL and destination port of `service`, which has 20 of its 300 pps.
  static double learn_service_pps(const PacketSpec& service, uint8_t ttl, float neighbor_pps) {
    ProfileTable table(1);
    DigestInput input = build_digest_input(make_spec(kVictim, wire::VECTOR_UDP));
    ProfileSecond second{1s, std::vector<RetainedSample>(280, {{input}})};
    RetainedSample service_sample{{build_digest_input(service)}};
    service_sample.ttl = ttl;
    second.packets.insert(second.packets.end(), 20, service_sample);
    for (uint32_t index = 0; index < 4000; ++index) {
      store_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset], 0x0a000000 + index / 2);
      second.packets.push_back({{input}});
      second.packets.back().probability = 2 / neighbor_pps;
    }
    for (int index = 0; index < 40; ++index) table.add_second(second);
    EXPECT_LE(table.draw_packets(*parse_prefix("0.0.0.0/0"), 1'000'000).size(),
              ProfileTable::kMaxSampleCount);
    double pps = 0;
    for (const ObservedPacket& packet : table.draw_packets(*parse_prefix(kVictim), 512)) {
      if (packet.ttl == ttl && packet.input.get_destination_port() == service.destination_port)
        pps += packet.weight_pps;
    }
    return pps;
  }
};

TEST_F(CrowdedProfileTest, BusyHostKeepsAMinorHeaderValueBesideQuietHosts) {
  EXPECT_NEAR(learn_service_pps(make_spec(kVictim, wire::VECTOR_UDP), 120, 2), 20, 8);
}

TEST_F(CrowdedProfileTest, HostKeepsAMinorServiceBesideEquallyBusyHosts) {
  PacketSpec service = make_spec(kVictim, wire::VECTOR_UDP);
  service.destination_port = 53;
  EXPECT_NEAR(learn_service_pps(service, 0, 300), 20, 8);
}

TEST_F(ProfileTest, StaysBoundedAndUnbiasedAtAMillionDestinations) {
  const CounterWatcher evictions("probe_evicted_profiles_total");
  ProfileTable table(1);
  DigestInput input = build_digest_input(make_spec("10.0.0.0"));
  for (uint32_t host = 0; host < 1'000'000;) {
    ProfileSecond second{1s};
    std::vector<VerifiedClient> clients;
    for (const uint32_t end = host + 20'000; host < end; ++host) {
      store_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset], 0x0a000000 + host);
      second.packets.push_back({{input}});
      if (host % 10 == 0) clients.push_back({kIpv4KeyBase | 0x0a000001, host});
    }
    table.add_second(second);
    table.add_verified_clients(clients);
  }
  const wire::StoredProfiles::Table stored = table.encode();
  EXPECT_LE(stored.hosts_size(), ProfileTable::kMaxHostCount);
  EXPECT_LT(stored.ByteSizeLong(), 2'500'000);
  EXPECT_GT(evictions.get_increase(), 0);
  double pps = 0;
  for (const auto& packet : table.draw_packets(*parse_prefix("10.0.0.0/8"), 512))
    pps += packet.weight_pps;
  EXPECT_NEAR(pps, 20'000, 2000);
}

}  // namespace
}  // namespace bifrost
