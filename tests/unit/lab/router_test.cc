#include <gmock/gmock.h>

#include "example_scenario.h"
#include "lab/router/rule_table.h"
#include "lab/router/traffic_sources.h"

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

}  // namespace
}  // namespace bifrost::lab
