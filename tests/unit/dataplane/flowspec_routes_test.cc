#include "dataplane/flowspec_routes.h"

#include <gtest/gtest.h>

#include "packet/packet_builder.h"
#include "tests/unit/dataplane/test_rules.h"

namespace bifrost {
namespace {

Prefix make_test_network(int index, int length = 24) {
  return make_prefix(*parse_address(fmt::format("10.0.{}.0", index)), length);
}

// Returns the action of the route with the longest source prefix that contains `network`.
FlowAction find_route_action(const FlowRoutes& routes, const TrafficFilter& filter,
                             const Prefix& network) {
  for (int length = network.length; length >= -1; --length) {
    const auto source =
        length < 0 ? std::nullopt : std::optional(make_prefix(network.address, length));
    const auto route = routes.find(encode_flow_nlri(filter, source));
    if (route != routes.end()) return route->second;
  }
  return std::nullopt;
}

TEST(FlowRoutesTest, PathMtuErrorsHaveARouteOfTheirOwn) {
  Rule rule = make_rule("198.18.0.1", {});
  TrafficFilter& filter = rule.match.filter;
  filter.vector = wire::VECTOR_ICMP;
  const FlowRoutes routes = build_flow_routes({{rule.match, rule}}, {});
  EXPECT_EQ(routes.size(), 2);
  EXPECT_EQ(count_required_routes(filter), 2);
  // The length, the destination, protocol 1, type 3 and code 4.
  const std::string bytes("\x0f\x01\x20\xc6\x12\x00\x01\x03\x81\x01\x07\x81\x03\x08\x81\x04", 16);
  EXPECT_EQ(routes.at({bytes, filter.destination}).value().units_per_s,
            routes.at(encode_flow_nlri(filter)).value().units_per_s);
}

TEST(FlowRoutesTest, LimitsExactlyTheSourcesOfThePattern) {
  const auto generate_prefixes = [] {
    std::vector<Prefix> prefixes(*rc::gen::inRange(0, 5));
    for (Prefix& prefix : prefixes) {
      prefix = make_test_network(*rc::gen::arbitrary<uint8_t>() % 16,
                                 21 + *rc::gen::arbitrary<uint8_t>() % 4);
    }
    return normalize_prefixes(prefixes);
  };
  EXPECT_TRUE(rc::check([&] {
    Rule rule = make_rule("198.18.0.1", {});
    TrafficFilter& filter = rule.match.filter;
    filter.pattern = {generate_prefixes(), generate_prefixes()};
    RC_ASSERT(build_flow_routes({{rule.match, rule}}, {}).size() <= count_required_routes(filter));
    rule.classes = {{}, {1000}, {make_test_network(3), make_test_network(8)}};
    const FlowRoutes routes = build_flow_routes({{rule.match, rule}}, {});
    for (int index = 0; index < 16; ++index) {
      const Prefix network = make_test_network(index);
      RC_ASSERT(find_route_action(routes, filter, network).has_value() ==
                filter.matches(build_digest_input({network.address, filter.destination.address})));
    }
  }));
}

TEST(FlowRoutesTest, VerifiedNetworksShareTheRemainingBudget) {
  std::map<RuleMatch, Rule> rules;
  for (const char* destination : {"198.18.0.1", "198.18.0.2"}) {
    Rule rule = make_rule(destination, {});
    ClientClasses& classes = rule.classes.emplace(ClientClasses{{}, {1000}});
    for (int index = 9; index > 0; --index)
      classes.verified_sources.push_back(make_test_network(index));
    rules[rule.match] = rule;
  }
  const FlowRoutes routes =
      build_flow_routes(rules, {.max_route_count = 10, .uses_packet_rate = true});
  EXPECT_EQ(routes.size(), 10);
  for (const auto& [match, rule] : rules) {
    std::vector<float> rates;
    for (int index = 9; index > 4; --index) {
      rates.push_back(
          find_route_action(routes, match.filter, make_test_network(index)).value().units_per_s);
    }
    EXPECT_EQ(rates, (std::vector<float>{1000, 500, 500, 250, 225}));
  }
}

// Routes cannot share a rate, and an even division would drop the clients of the busiest networks.
TEST(FlowRoutesTest, VerifiedRoutesDeclareTheirTotalRate) {
  Rule rule = make_rule("198.18.0.1", {});
  ClientClasses& classes = rule.classes.emplace(ClientClasses{{}, {1000}});
  for (int index = 0; index < 200; ++index)
    classes.verified_sources.push_back(make_test_network(index));
  const FlowRoutes routes =
      build_flow_routes({{rule.match, rule}}, {.max_route_count = 201, .uses_packet_rate = true});
  double total_pps = 0;
  for (const Prefix& network : classes.verified_sources) {
    total_pps += find_route_action(routes, rule.match.filter, network).value().units_per_s;
  }
  ASSERT_LT(total_pps, 7600);
  EXPECT_EQ(describe_route_excess(rule),
            fmt::format("the routes of verified sources can pass up to {:.0f} pps", total_pps));
}

TEST(FlowRoutesTest, ByteRateFollowsTheFloodsMeanLength) {
  Rule rule = make_rule("198.18.0.1", {});
  rule.match.filter.vector = wire::VECTOR_UDP;
  EXPECT_EQ(build_flow_routes({{rule.match, rule}}, {}).begin()->second, FlowRate{225 * 1500});
  rule.mean_length = 80;
  EXPECT_EQ(build_flow_routes({{rule.match, rule}}, {}).begin()->second, FlowRate{225 * 100});
}

TEST(FlowRoutesTest, ByteRateIsTheLowerOfBothLimits) {
  Rule rule = make_rule("198.18.0.1", {});
  for (const auto& [bps, bytes_per_s] : {std::pair(8000.0, 1000), {8e9, 225 * 60}}) {
    rule.bit_rate = {bps};
    EXPECT_EQ(build_flow_routes({{rule.match, rule}}, {}).begin()->second.value().units_per_s,
              bytes_per_s);
  }
  EXPECT_EQ(get_flowspec_features({.uses_packet_rate = true}) & kFeatureBitRate, 0);
}

TEST(FlowRoutesTest, LengthConditionDeclaresItsEvasion) {
  Rule rule = make_rule("198.18.0.1", {});
  EXPECT_EQ(describe_route_excess(rule), "");
  rule.match.filter.upper_layer_length = 40;
  EXPECT_EQ(describe_route_excess(rule),
            "IP options and extension headers can evade the length condition");
}

TEST(FlowRoutesTest, SharedRouteHasTheLowestRate) {
  Rule split = make_rule("198.18.0.1", {});
  Rule single = split;
  Rule exempting = split;
  split.match.filter.pattern.sources = {make_test_network(1), make_test_network(3),
                                        make_test_network(5)};
  single.match.filter.pattern.sources = {make_test_network(1)};
  exempting.match.filter.pattern.excluded_sources = {make_test_network(1)};
  const FlowRoutes routes = build_flow_routes(
      {{split.match, split}, {single.match, single}, {exempting.match, exempting}}, {});
  EXPECT_EQ(routes.size(), 4);
  EXPECT_EQ(find_route_action(routes, split.match.filter, make_test_network(1)), FlowRate{75 * 60});
}

// One numeric component of a route (RFC 8955, 4.2.1.1).
struct NumericComponent {
  std::vector<std::pair<uint8_t, int>> terms;  // The operator and the value.

  bool matches(int value) const {
    bool is_matched = terms.empty();
    bool is_alternative_matched = false;
    for (const auto& [operation, operand] : terms) {
      const bool result = (operation & (value < operand ? 4 : value > operand ? 2 : 1)) != 0;
      const bool is_conjunction = (operation & 0x40) != 0;
      is_matched |= !is_conjunction && is_alternative_matched;
      is_alternative_matched = result && (!is_conjunction || is_alternative_matched);
    }
    return is_matched || is_alternative_matched;
  }
};

// Returns the components of an IPv4 route by type, without its prefixes.
std::map<int, NumericComponent> decode_components(const FlowNlri& nlri) {
  const ByteSpan bytes = to_byte_span(nlri.bytes);
  std::map<int, NumericComponent> components;
  for (size_t offset = bytes[0] < 0xf0 ? 1 : 2; offset < bytes.size();) {
    const int type = bytes[offset++];
    if (type <= 2) offset += 1 + (bytes[offset] + 7) / 8;
    for (uint8_t operation = 0; type > 2 && (operation & 0x80) == 0;) {
      operation = bytes[offset++];
      int value = bytes[offset++];
      if ((operation & 0x10) != 0) value = value << 8 | bytes[offset++];
      components[type].terms.emplace_back(operation, value);
    }
  }
  return components;
}

// Checks that the routes have at most 5 terms per component and the rule's rate in total, and that
// one limit, with its exemption, matches each value of `expected` in the component `type`.
void check_partition(Rule rule, int type, const FieldSet& expected, int max_value) {
  rule.match.filter.pattern.excluded_sources = {make_test_network(1)};
  const FlowRoutes routes = build_flow_routes({{rule.match, rule}}, {.uses_packet_rate = true});
  RC_ASSERT(routes.size() == count_required_routes(rule.match.filter));
  std::vector<int> limit_counts(max_value + 1);
  std::vector<int> exemption_counts(max_value + 1);
  double total_pps = 0;
  for (const auto& [nlri, action] : routes) {
    std::map<int, NumericComponent> components = decode_components(nlri);
    for (const auto& [each, component] : components) RC_ASSERT(component.terms.size() <= 5U);
    if (action) total_pps += action->units_per_s;
    for (int value = 0; value <= max_value; ++value)
      (action ? limit_counts : exemption_counts)[value] += components[type].matches(value) ? 1 : 0;
  }
  RC_ASSERT(std::abs(total_pps - rule.rate.pps) < 0.01);
  for (int value = 0; value <= max_value; ++value)
    RC_ASSERT(limit_counts[value] == (contains_value<uint16_t>(expected, value) ? 1 : 0));
  RC_ASSERT(exemption_counts == limit_counts);
}

TEST(FlowRoutesTest, LongValueListsArePartitionedIntoShortRoutes) {
  EXPECT_TRUE(rc::check([] {
    FieldSet excluded(*rc::gen::inRange(1, 9));
    for (FieldRange& range : excluded) range.min = range.max = *rc::gen::arbitrary<uint8_t>();
    excluded = normalize_ranges(excluded);
    const FieldSet values = complement_ranges(excluded);
    Rule rule = make_rule("198.18.0.1", {});
    HeaderPattern& pattern = rule.match.filter.pattern;
    pattern = {.source_ports = values};
    check_partition(rule, 6, values, 300);
    pattern = {.destination_ports = values};
    check_partition(rule, 5, values, 300);
    rule.match.filter.vector = wire::VECTOR_ANY;
    pattern = {};
    for (int protocol = 0; protocol <= UINT8_MAX; ++protocol) {
      if (contains_value<uint16_t>(excluded, protocol))
        pattern.excluded_protocols.push_back(protocol);
    }
    check_partition(rule, 3, values, UINT8_MAX);
  }));
}

}  // namespace
}  // namespace bifrost
