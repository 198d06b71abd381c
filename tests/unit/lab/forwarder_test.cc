#include "lab/router/forwarder.h"

#include <gmock/gmock.h>

namespace bifrost::lab {
namespace {

// One network. 200 clients per second share the link "edge" with a flood of 4,000 pps.
class ForwarderTest : public testing::Test {
 protected:
  static constexpr Duration kTick = 20ms;

  struct MirroredPacket {
    PacketSpec spec;
    double time_s = 0;
  };

  void add_rule(PacketRate rate, const HeaderPattern& pattern = {},
                std::optional<ClientClasses> classes = {}) {
    const TrafficFilter filter{.destination = parse_prefix("198.18.0.1").value(),
                               .vector = wire::VECTOR_TCP_SYN,
                               .pattern = pattern};
    const Rule rule{.match = {{"edge"}, wire::DIRECTION_IN, filter},
                    .rate = rate,
                    .expiry = TimePoint(1h),
                    .classes = std::move(classes)};
    ASSERT_EQ(rules_.execute_command({1, SocketOperation::kSet, rule}, {}).error, "");
  }

  // Plays 14 s, and keeps the counts of the last 10.
  void play() {
    const Scenario scenario = parse_scenario(document_).value();
    double now_s = 0;
    const auto get_mirror = [&](const std::string& link, Direction direction) {
      return [&, &mirror = mirrors_[{link, direction}]](const Packet& packet) {
        mirror.push_back({packet.spec, now_s});
      };
    };
    Forwarder forwarder(scenario, Asn{1}, rules_, kTick,
                        {get_mirror, nullptr, [](const Packet&) {}});
    Random random(1);
    for (Duration time = kTick; time <= 14s; time += kTick) {
      std::vector<Packet> packets;
      const double previous_s = std::exchange(now_s, to_seconds(time));
      rules_.advance_time(TimePoint(time));
      forwarder.generate_packets(previous_s, now_s, TimePoint(time), packets);
      std::ranges::shuffle(packets, random);
      for (const Packet& packet : packets) forwarder.forward_packet(packet, now_s, TimePoint(time));
      if (time == 4s) forwarder.take_counts();
    }
    for (const Json& counts : forwarder.take_counts()) counts_[counts["flow"]] = counts;
  }

  Json& get_clients() { return document_["flows"][0]; }
  Json& get_flood() { return document_["flows"][1]; }

  double get_rate(const char* flow, const char* key) {
    return counts_.at(flow).value(key, 0) / 10.0;
  }
  double get_success_fraction() {
    return get_rate("clients", "completed_count") / get_rate("clients", "connection_count");
  }

  std::vector<MirroredPacket> list_packets(const char* link, Direction direction,
                                           uint8_t tcp_flags) {
    std::vector<MirroredPacket> packets = mirrors_.at({link, direction});
    std::erase_if(packets,
                  [&](const MirroredPacket& packet) { return packet.spec.tcp_flags != tcp_flags; });
    return packets;
  }

  Json document_ = Json::parse(R"({
    "duration_s": 14, "networks": [{"asn": 1}],
    "links": [{"id": "edge", "ends": [{"asn": 1}]}, {"id": "victim", "ends": [{"asn": 1}]}],
    "flows": [{"id": "clients", "destination": "198.18.0.1", "pps": 200,
               "source_prefixes": ["45.0.0.0/24"], "paths": [{"links": ["edge", "victim"]}]},
              {"id": "flood", "attack": true, "destination": "198.18.0.1", "pps": 4000,
               "paths": [{"links": ["edge", "victim"]}]}]})");
  RuleTable rules_{{}, [](const Json&) {}};
  std::map<std::pair<std::string, Direction>, std::vector<MirroredPacket>> mirrors_;
  std::map<std::string, Json> counts_;
};

TEST_F(ForwarderTest, QueueDelaysPacketsBetweenTheMirrorsAndLosesNone) {
  document_["links"][1]["ends"][0]["queue"] = {{"delay_s", 3}, {"drain_s", 8}, {"drain_factor", 2}};
  play();
  const auto arrivals = list_packets("edge", wire::DIRECTION_IN, kTcpFlagSyn);
  const auto departures = list_packets("victim", wire::DIRECTION_OUT, kTcpFlagSyn);
  ASSERT_EQ(departures.size(), arrivals.size());
  EXPECT_NEAR(departures.front().time_s - arrivals.front().time_s, 3, 0.05);
  // The packets of one tick are shuffled.
  const auto arrival = std::ranges::find_if(arrivals, [&](const MirroredPacket& packet) {
    return packet.spec.tcp_sequence == departures.front().spec.tcp_sequence;
  });
  ASSERT_NE(arrival, arrivals.end());
  EXPECT_EQ(departures.front().spec.ttl, arrival->spec.ttl - 1);
  EXPECT_EQ(departures.back().time_s, arrivals.back().time_s);
}

TEST_F(ForwarderTest, BurstyQueueReleasesPacketsOnlyAtItsInterval) {
  document_["links"][1]["ends"][0]["queue"] = {{"release_interval_s", 4}};
  play();
  std::set<double> times_s;
  for (const MirroredPacket& packet : list_packets("victim", wire::DIRECTION_OUT, kTcpFlagSyn))
    times_s.insert(std::round(packet.time_s * 10) / 10);
  EXPECT_THAT(times_s, testing::ElementsAre(4, 8, 12));
}

TEST_F(ForwarderTest, OnlyClientsCompleteTheirHandshakes) {
  play();
  std::set<std::tuple<IpAddress, uint16_t, uint32_t>> syns;
  for (const auto& [spec, time_s] : list_packets("edge", wire::DIRECTION_IN, kTcpFlagSyn)) {
    syns.emplace(spec.source, spec.source_port, spec.tcp_sequence + 1);
  }
  std::map<std::tuple<IpAddress, uint32_t, uint32_t>, double> answer_times_s;
  for (const auto& [spec, time_s] :
       list_packets("edge", wire::DIRECTION_OUT, kTcpFlagSyn | kTcpFlagAck)) {
    ASSERT_TRUE(syns.contains({spec.destination, spec.destination_port, spec.tcp_acknowledgment}));
    answer_times_s[{spec.destination, spec.tcp_acknowledgment, spec.tcp_sequence + 1}] = time_s;
  }
  EXPECT_EQ(answer_times_s.size(), syns.size());
  const std::vector<MirroredPacket> acks = list_packets("victim", wire::DIRECTION_OUT, kTcpFlagAck);
  EXPECT_NEAR(acks.size(), 14 * 200, 10);
  for (const auto& [spec, time_s] : acks) {
    ASSERT_NEAR(
        time_s - answer_times_s.at({spec.source, spec.tcp_sequence, spec.tcp_acknowledgment}), 0.04,
        1e-6);
  }
  EXPECT_EQ(get_success_fraction(), 1);
  EXPECT_NEAR(get_rate("clients", "offered_count"), 200, 1);
}

TEST_F(ForwarderTest, OverloadedVictimAnswersAUniformSample) {
  document_["victim_answer_pps"] = 1000;
  play();
  EXPECT_NEAR(get_rate("clients", "answered_count") + get_rate("flood", "answered_count"), 1000,
              20);
  const double probability = get_rate("flood", "answered_count") / 4000;
  EXPECT_NEAR(get_rate("clients", "answered_count") / get_rate("clients", "delivered_count"),
              probability, 0.02);
  // The second retransmission comes too late.
  EXPECT_NEAR(get_success_fraction(), 1 - std::pow(1 - probability, 2), 0.04);
}

TEST_F(ForwarderTest, UnansweredSynIsRetransmittedAfterOneAndThreeSeconds) {
  document_["victim_answer_pps"] = 0;
  get_flood()["pps"] = 0;
  play();
  const std::vector<MirroredPacket> syns = list_packets("edge", wire::DIRECTION_IN, kTcpFlagSyn);
  std::vector<double> delays_s;
  for (const auto& [spec, time_s] : syns) {
    if (hash_connection(spec) == hash_connection(syns[0].spec))
      delays_s.push_back(time_s - syns[0].time_s);
  }
  EXPECT_THAT(delays_s, testing::Pointwise(testing::DoubleNear(1e-6), {0.0, 1.0, 3.0}));
  EXPECT_EQ(get_success_fraction(), 0);
}

TEST_F(ForwarderTest, HiddenAnswersAndLostAcksDoNotFailConnections) {
  document_["handshakes"] = false;
  get_clients()["ack_loss_fraction"] = 0.25;
  play();
  EXPECT_TRUE(mirrors_.at({"victim", wire::DIRECTION_IN}).empty());
  EXPECT_NEAR(list_packets("edge", wire::DIRECTION_IN, kTcpFlagAck).size(), 0.75 * 14 * 200, 100);
  EXPECT_EQ(get_success_fraction(), 1);
}

TEST_F(ForwarderTest, PlainRuleDropsClientsAndFloodAlike) {
  add_rule({100});
  play();
  EXPECT_LT(get_success_fraction(), 0.07);
  const Json& counts = counts_["flood"];
  EXPECT_EQ(
      counts["drops"],
      Json::array({{{"link", "edge"}, {"direction", "in"}, {"count", counts["dropped_count"]}}}));
  EXPECT_EQ(get_rate("flood", "dropped_count") + get_rate("flood", "delivered_count"),
            get_rate("flood", "offered_count"));
}

TEST_F(ForwarderTest, SignatureRuleLeavesThePlainRulesTokensToClients) {
  get_flood()["headers"]["ttl"] = 250;
  add_rule({250});
  add_rule({10}, {.ttls = FieldRange{129, 255}});
  play();
  EXPECT_EQ(get_success_fraction(), 1);
  EXPECT_NEAR(get_rate("flood", "delivered_count"), 10, 1);
}

TEST_F(ForwarderTest, VerifiedClassPassesKnownSources) {
  add_rule({10}, {},
           ClientClasses{.verified_rate = {400},
                         .verified_sources = {parse_prefix("45.0.0.0/24").value()}});
  play();
  EXPECT_EQ(get_rate("clients", "dropped_count"), 0);
  EXPECT_NEAR(get_rate("flood", "delivered_count"), 10, 1);
}

TEST_F(ForwarderTest, RetransmittedClassPassesEachClientsSecondSyn) {
  add_rule({10}, {}, ClientClasses{.retransmitted_rate = {400}});
  play();
  EXPECT_EQ(get_success_fraction(), 1);
  EXPECT_NEAR(get_rate("clients", "offered_count"), 400, 5);
  EXPECT_NEAR(get_rate("flood", "delivered_count"), 10, 2);
}

TEST_F(ForwarderTest, ReplayAfterTheWindowIsNoRetransmission) {
  add_rule(kMinRuleRate, {}, ClientClasses{.retransmitted_rate = kMaxRuleRate});
  PacketSpec syn{parse_address("192.0.2.1").value(), parse_address("198.18.0.1").value()};
  const auto count_passed_syns = [&](TimePoint now) {
    rules_.advance_time(now);
    int passed_count = 0;
    for (syn.tcp_sequence = 0; syn.tcp_sequence < 100; ++syn.tcp_sequence)
      passed_count += rules_.admit_packet("edge", wire::DIRECTION_IN, syn) ? 1 : 0;
    return passed_count;
  };
  TimePoint now(1s);
  count_passed_syns(now);
  EXPECT_EQ(count_passed_syns(now += 1s), 100);
  for (Duration delay = 5s; delay <= 40s; delay += 1s)
    EXPECT_EQ(count_passed_syns(now += delay), 0);
}

TEST_F(ForwarderTest, FloodThatRepeatsItsSynsFillsTheRetransmittedClass) {
  get_flood()["retransmits"] = true;
  add_rule({10}, {}, ClientClasses{.retransmitted_rate = {400}});
  play();
  EXPECT_NEAR(get_rate("flood", "offered_count"), 8000, 1);
  EXPECT_NEAR(get_rate("flood", "delivered_count") + get_rate("clients", "delivered_count"), 410,
              2);
  EXPECT_LT(get_success_fraction(), 0.15);
}

TEST_F(ForwarderTest, FullLinkDropsBitsBeforeOrAfterItsProbe) {
  get_clients().update({{"vector", "udp"}, {"headers", {{"payload_size", 34}}}});
  get_flood().update({{"vector", "udp"}, {"headers", {{"payload_size", 934}}}});
  // A quarter of the frames of 100 and 1,000 bytes.
  document_["links"][1]["capacity_bps"] = 8 * (200 * 100 + 4000 * 1000) / 4;
  for (const bool is_tapped : {false, true}) {
    document_["links"][1]["tap"] = is_tapped;
    mirrors_.clear();
    play();
    EXPECT_NEAR(get_rate("flood", "delivered_count"), 1000, 10);
    EXPECT_NEAR(get_rate("clients", "congested_count"), 150, 10);
    EXPECT_NEAR(double(mirrors_.at({"victim", wire::DIRECTION_OUT}).size()) / 14,
                is_tapped ? 1050 : 4200, 15);
  }
}

TEST_F(ForwarderTest, ServiceRepliesOnlyToWhatItServes) {
  get_clients().update(Json::parse(R"({"vector": "udp", "destination_port": 53, "replies": {}})"));
  get_flood().update({{"vector", "udp"}, {"destination_port", 53}});
  document_["services"] = Json::parse(
      R"([{"destination": "198.18.0.1", "destination_port": 53, "capacity_pps": 2100}])");
  play();
  EXPECT_NEAR(get_rate("clients", "unserved_count"), 100, 10);
  EXPECT_NEAR(double(mirrors_.at({"edge", wire::DIRECTION_OUT}).size()) / 14, 100, 10);

  get_flood()["destination_port"] = 54;
  play();
  EXPECT_EQ(get_rate("clients", "unserved_count"), 0);
}

TEST_F(ForwarderTest, SolicitedResponseRepeatsTheIdOfItsQuery) {
  get_clients().update({{"vector", "dns_response"}, {"application", "dns"}, {"solicited", true}});
  get_flood()["pps"] = 0;
  play();
  std::map<std::pair<IpAddress, uint64_t>, double> query_times_s;
  for (const auto& [spec, time_s] : mirrors_.at({"victim", wire::DIRECTION_IN})) {
    EXPECT_EQ(spec.destination_port, 53);
    query_times_s.try_emplace({spec.destination, spec.payload_prefix >> 48}, time_s);
  }
  for (const auto& [spec, time_s] : mirrors_.at({"victim", wire::DIRECTION_OUT})) {
    ASSERT_GT(time_s, query_times_s.at({spec.source, spec.payload_prefix >> 48}));
  }
  EXPECT_NEAR(get_rate("clients", "delivered_count"), 200, 1);
}

TEST_F(ForwarderTest, TcpSessionsAreHeavyTailedAndAcknowledgeWhatTheVictimSent) {
  get_flood()["pps"] = 0;
  get_clients().update(Json::parse(R"({"vector": "tcp_ack", "pps": 5000, "start_s": 0.5,
    "source_prefixes": ["45.0.0.0/8"], "sessions": {"count": 200, "mean_duration_s": 5},
    "replies": {"fraction": 0.5, "payload_size": 1000}})"));
  for (const bool is_solicited : {false, true}) {
    get_clients()["solicited"] = is_solicited;
    mirrors_.clear();
    play();
    std::set<std::pair<IpAddress, uint32_t>> sent_ends;
    for (const auto& [spec, time_s] : mirrors_.at({"victim", wire::DIRECTION_IN})) {
      const bool is_syn = (spec.tcp_flags & kTcpFlagSyn) != 0;
      sent_ends.emplace(spec.destination, spec.tcp_sequence + spec.payload_size + is_syn);
    }
    std::map<IpAddress, size_t> packet_counts;
    for (const auto& [spec, time_s] : list_packets("victim", wire::DIRECTION_OUT, kTcpFlagAck)) {
      ASSERT_TRUE(sent_ends.contains({spec.source, spec.tcp_acknowledgment}));
      ++packet_counts[spec.source];
    }
    EXPECT_EQ(list_packets("victim", wire::DIRECTION_IN, kTcpFlagSyn).empty(), !is_solicited);
    EXPECT_GT(packet_counts.size(), 400);
    EXPECT_TRUE(std::ranges::any_of(packet_counts, [](auto entry) { return entry.second > 1000; }));
    EXPECT_NEAR(get_rate("clients", "delivered_count"), 5000, 100);
  }
}

}  // namespace
}  // namespace bifrost::lab
