#include <gmock/gmock.h>

#include <ranges>

#include "example_scenario.h"
#include "lab/router/background.h"
#include "lab/router/flow_source.h"
#include "lab/router/rule_table.h"
#include "packet/network_slot.h"

namespace bifrost::lab {
namespace {

std::vector<DigestInput> generate_inputs(const Scenario& scenario) {
  FlowSource source(scenario, 0, 0);
  std::vector<Packet> packets;
  for (int tick = 0; tick < 255; ++tick)
    source.generate_packets(tick / 50.0, (tick + 1) / 50.0, {}, packets);
  std::vector<DigestInput> inputs;
  std::ranges::transform(packets, std::back_inserter(inputs), build_digest_input, &Packet::spec);
  return inputs;
}

TEST(FlowSourceTest, GeneratesDistinctPacketsOfEachVectorAndFamily) {
  Scenario scenario = parse_changed_example("/flows/0/source_prefixes", nullptr).value();
  FlowSpec& flow = scenario.flows[0];
  for (const char* destination : {"198.18.0.0/23", "2001:db8::/61"}) {
    for (int vector = wire::Vector_MIN; vector <= wire::Vector_MAX; ++vector) {
      flow.destination = parse_prefix(destination).value();
      flow.vector = static_cast<Vector>(vector);
      const TrafficFilter filter{flow.destination, flow.vector};
      const std::vector<DigestInput> inputs = generate_inputs(scenario);
      EXPECT_NEAR(inputs.size(), 4500, 1);
      EXPECT_EQ(std::set(inputs.begin(), inputs.end()).size(), inputs.size());
      EXPECT_TRUE(std::ranges::all_of(inputs, std::bind_front(&TrafficFilter::matches, filter)));
    }
  }
}

TEST(FlowSourceTest, HonorsDistinctPacketCount) {
  const auto inputs =
      generate_inputs(parse_changed_example("/flows/0/distinct_packet_count", 3).value());
  EXPECT_EQ(std::set(inputs.begin(), inputs.end()).size(), 3U);
}

std::vector<PacketSpec> draw_packets(const FlowSpec& flow, uint64_t seed) {
  Random random(seed);
  std::vector<PacketSpec> packets(10000);
  std::ranges::generate(packets, [&] { return draw_flow_packet(flow, random); });
  return packets;
}

TEST(FlowPacketTest, HalfOfAPoolsPacketsComeFromNewNetworks) {
  const FlowSpec flow{.source_pool = SourcePool{}};
  std::map<Prefix, int> packet_counts;
  for (const PacketSpec& spec : draw_packets(flow, 1))
    ++packet_counts[get_source_network(spec.source)];
  const auto is_known = [&](const PacketSpec& spec) {
    return packet_counts.contains(get_source_network(spec.source));
  };
  EXPECT_NEAR(std::ranges::count_if(draw_packets(flow, 2), is_known), 5000, 200);
  // The most popular of 200 prefixes has ln(2) / ln(201) of the pool's packets.
  EXPECT_NEAR(std::ranges::max(packet_counts | std::views::values), 653, 100);
}

TEST(FlowPacketTest, FloodsCopyTheClientsHeadersUnlessTheyAreFixed) {
  const auto list_headers = [](const FlowSpec& flow, uint64_t seed) {
    std::set<std::tuple<int, int, int>> headers;
    for (const PacketSpec& spec : draw_packets(flow, seed))
      headers.emplace(spec.ttl, spec.tcp_window, spec.tcp_mss);
    return headers;
  };
  EXPECT_EQ(list_headers({}, 1).size(), kClientFingerprints.size() * kMaxClientHopCount);
  EXPECT_EQ(list_headers({.is_attack = true}, 2), list_headers({}, 1));
  EXPECT_THAT(list_headers({.headers = {244, 512, 0}}, 3),
              testing::ElementsAre(std::tuple(244, 512, 0)));
}

TEST(FlowRateTest, IntegratesRampsPulsesAndBacklogs) {
  FlowSpec flow{.pps = 100, .start_s = 10, .stop_s = 50, .ramp_s = 4};
  EXPECT_DOUBLE_EQ(flow.count_packets(0, 12), 50);
  EXPECT_DOUBLE_EQ(flow.count_packets(0, 100), 3800);
  flow = {.pps = 100, .stop_s = 50, .pulse = PulseSpec{2, 8}};
  EXPECT_DOUBLE_EQ(flow.count_packets(1, 21), 400);
  EXPECT_DOUBLE_EQ(flow.count_packets(2, 10), 0);
  flow = {.pps = 100, .stop_s = 50, .predates_probes = true, .backlog = BacklogSpec{5, 8}};
  EXPECT_DOUBLE_EQ(flow.count_packets(-10, 7.9), 1500);
  EXPECT_DOUBLE_EQ(flow.count_packets(7.9, 8), 300);
}

TEST(BackgroundTest, OccupiesTheVictimsSlotsOnlyWithAFullTable) {
  Scenario scenario = load_scenario(kExampleScenarioFile).value();
  const Prefix victim = scenario.flows[0].destination;
  for (const uint32_t destination_count : {16, 1'000'000}) {
    scenario.background_destination_count = destination_count;
    BackgroundSource source(scenario, scenario.links[0], true, 5000,
                            list_slot_collisions(scenario));
    std::string records;
    source.append_frames(1, {}, records);
    std::set<IpAddress> destinations;
    constexpr size_t kRecordHeaderSize = 16;
    for (ByteSpan bytes = to_byte_span(records); !bytes.empty();) {
      const ByteSpan frame =
          bytes.subspan(kRecordHeaderSize, boost::endian::load_little_u32(&bytes[8]));
      destinations.insert(parse_packet(frame, LinkType::kEthernet)->input.get_destination());
      bytes = bytes.subspan(kRecordHeaderSize + frame.size());
    }
    const bool is_full = destination_count > 16;
    EXPECT_EQ(destinations.size() > 3000, is_full);
    EXPECT_EQ(std::ranges::any_of(destinations,
                                  [&](const IpAddress& address) {
                                    return get_destination_slot(address) ==
                                           get_destination_slot(victim.address);
                                  }),
              is_full);
    EXPECT_TRUE(std::ranges::none_of(
        destinations, [&](const IpAddress& address) { return victim.contains(address); }));
  }
}

class RuleTableTest : public testing::Test {
 protected:
  std::string set_rule(const char* link, Duration now, Duration expiry) {
    const Rule rule{
        {{link}, wire::DIRECTION_IN, {{}, wire::VECTOR_TCP_SYN}}, {100}, TimePoint(expiry)};
    return table_.execute_command({1, SocketOperation::kSet, rule}, TimePoint(now)).error;
  }

  // Offers 1,000 packets during the second that follows `start`.
  int count_admitted(Duration start, const char* link, const PacketSpec& spec = {}) {
    int count = 0;
    for (int index = 1; index <= 1000; ++index) {
      table_.advance_time(TimePoint(start + index * 1ms));
      count += table_.admit_packet(link, wire::DIRECTION_IN, spec);
    }
    return count;
  }

  std::vector<std::string> actions_;
  RuleTable table_{{.asn = Asn{1}, .max_rules = 1},
                   [this](const Json& event) { actions_.push_back(event.at("action")); }};
};

TEST_F(RuleTableTest, LimitsOnlyMatchingPacketsUntilExpiry) {
  EXPECT_EQ(set_rule("edge", 0s, 2s), "");
  EXPECT_NEAR(count_admitted(0s, "edge"), 100, 1);
  EXPECT_EQ(set_rule("edge", 1s, 4s), "");
  EXPECT_EQ(count_admitted(1s, "other"), 1000);
  EXPECT_EQ(count_admitted(2s, "edge", {.protocol = kProtocolUdp}), 1000);
  EXPECT_EQ(count_admitted(4s, "edge"), 1000);
  EXPECT_THAT(actions_, testing::ElementsAre("install", "renew", "expire"));
}

TEST_F(RuleTableTest, RefusesLateCommandsAndRulesBeyondCapacity) {
  EXPECT_EQ(set_rule("edge", 2s, 2s), "the deadline has passed");
  EXPECT_EQ(set_rule("edge", 2s, 3s), "");
  EXPECT_EQ(set_rule("other", 2s, 3s), "rule table is full");
}

TEST_F(RuleTableTest, EnforcesABitRateAndOnlyCountsADryRun) {
  Rule rule{
      .match = {{"edge"}}, .rate = {500}, .expiry = TimePoint(9s), .bit_rate = BitRate{80'000}};
  table_.execute_command({1, SocketOperation::kSet, rule}, {});
  EXPECT_NEAR(count_admitted(0s, "edge", {.payload_size = 60}), 100, 2);
  table_.execute_command({2, SocketOperation::kRemove, rule}, TimePoint(1s));
  rule.match.is_count_only = true;
  table_.execute_command({3, SocketOperation::kSet, rule}, TimePoint(1s));
  EXPECT_EQ(count_admitted(1s, "edge", {.payload_size = 60}), 1000);
  EXPECT_NEAR(table_.execute_command({}, TimePoint(2s)).rules.at(0).dropped_packet_count.value(),
              900, 2);
}

TEST_F(RuleTableTest, FirstRetransmissionPassesBothRulesOfALink) {
  RuleTable table({}, [](const Json&) {});
  for (const int length : {8, 32}) {
    const Rule rule{.match = {{"edge"}, wire::DIRECTION_IN, {{{}, length}, wire::VECTOR_TCP_SYN}},
                    .rate = kMinRuleRate,
                    .expiry = TimePoint(9s),
                    .classes = ClientClasses{{100}}};
    table.execute_command({1, SocketOperation::kSet, rule}, {});
  }
  EXPECT_FALSE(table.admit_packet("edge", wire::DIRECTION_IN, {}));
  table.advance_time(TimePoint(1s));
  EXPECT_TRUE(table.admit_packet("edge", wire::DIRECTION_IN, {}));
}

TEST_F(RuleTableTest, ReportsAndEnforcesItsFeatures) {
  RuleTable table({.rule_features = parse_rule_features("FlowSpec").value()}, [](const Json&) {});
  EXPECT_EQ(table.execute_command({}, {}).features & (kFeatureSources | kFeatureTtlRange),
            kFeatureSources);
  Rule rule{.expiry = TimePoint(1s)};
  rule.match.filter.pattern.ttls = {200, 255};
  EXPECT_THAT(table.execute_command({1, SocketOperation::kSet, rule}, {}).error,
              testing::HasSubstr("feature"));
}

TEST_F(RuleTableTest, EventsIdentifyTheFilter) {
  Rule rule{.expiry = TimePoint(1s)};
  rule.match.filter = {parse_prefix("198.18.0.1").value(),
                       wire::VECTOR_ANY,
                       1,
                       2,
                       3,
                       {{parse_prefix("10.0.0.0/8").value()},
                        {parse_prefix("10.1.0.0/16").value()},
                        6,
                        FieldRange{20, 24},
                        2,
                        512,
                        FieldRange{200, 255}}};
  Json event;
  RuleTable({}, [&](const Json& fields) {
    event = fields;
  }).execute_command({1, SocketOperation::kSet, rule}, {});
  EXPECT_TRUE(parse_rule_filter(event) == rule.match.filter) << event;
}

}  // namespace
}  // namespace bifrost::lab
