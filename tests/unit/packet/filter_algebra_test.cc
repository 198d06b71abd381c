#include "packet/filter_algebra.h"

#include <gtest/gtest.h>

#include <boost/dynamic_bitset.hpp>
#include <random>

#include "packet/packet_builder.h"
#include "packet/traffic_matcher.h"
#include "tests/support/random_filters.h"

namespace bifrost {
namespace {

using MatchSet = boost::dynamic_bitset<>;

// A set operation is right exactly if it is right on these packets, because there is one for each
// combination of the intervals that the generator's values divide the fields into.
class FilterAlgebraTest : public testing::TestWithParam<bool> {
 protected:
  FilterAlgebraTest() {
    for (const GeneratedPacket& packet : generator_.list_packets()) {
      inputs_.push_back(packet.input);
      ttls_.push_back(packet.ttl);
    }
  }

  MatchSet find_matches(const TrafficFilter& filter) const {
    MatchSet matches(inputs_.size());
    for (size_t index = 0; index < inputs_.size(); ++index) {
      matches[index] = filter.matches_with_ttl(inputs_[index], ttls_[index]);
    }
    return matches;
  }

  FilterGenerator generator_{GetParam()};
  std::vector<DigestInput> inputs_;
  std::vector<uint8_t> ttls_;
};

TEST_P(FilterAlgebraTest, EqualsTheSetOperationsOnPackets) {
  std::vector<std::pair<TrafficFilter, MatchSet>> filters;
  while (filters.size() < 500) {
    const TrafficFilter filter = generator_.generate_filter();
    filters.emplace_back(filter, find_matches(filter));
  }
  int containment_count = 0;
  int intersection_count = 0;
  for (const auto& [first, first_matches] : filters) {
    for (const auto& [second, second_matches] : filters) {
      const bool is_subset = first.destination.contains(second.destination) &&
                             second_matches.is_subset_of(first_matches);
      ASSERT_EQ(contains(first, second), is_subset)
          << to_string(first) << "; " << to_string(second);
      containment_count += is_subset && second_matches.any() && first != second ? 1 : 0;
      const bool has_common_packet = first_matches.intersects(second_matches);
      ASSERT_EQ(intersects(first, second), has_common_packet)
          << to_string(first) << "; " << to_string(second);
      const std::optional<TrafficFilter> common = intersect(first, second);
      ASSERT_EQ(common.has_value(), has_common_packet);
      if (!common) continue;
      ASSERT_TRUE(validate_filter(*common)) << to_string(*common);
      if (++intersection_count % 100 != 0) continue;
      ASSERT_TRUE(find_matches(*common) == (first_matches & second_matches))
          << to_string(first) << "; " << to_string(second);
    }
  }
  EXPECT_GT(containment_count, 2000);
  EXPECT_GT(intersection_count, 20'000);
}

TEST_P(FilterAlgebraTest, MatcherAndWireFormatKeepEveryCondition) {
  for (int index = 0; index < 200; ++index) {
    const TrafficFilter filter = generator_.generate_filter();
    ASSERT_EQ(from_wire(to_wire(filter)).value(), filter);
    ASSERT_EQ(from_wire(encode_watched_filter(filter)).value(), filter);
    ASSERT_EQ(TrafficMatcher(filter).count_matches(inputs_, ttls_.data()).packet_count,
              find_matches(filter).count())
        << to_string(filter);
  }
}

INSTANTIATE_TEST_SUITE_P(Families, FilterAlgebraTest, testing::Bool());

TEST(VectorTreeTest, RelatesOnlyIntersectingFiltersOfOneBranch) {
  const TrafficFilter udp{.vector = wire::VECTOR_UDP};
  const TrafficFilter fragment{.vector = wire::VECTOR_FRAGMENT};
  EXPECT_TRUE(intersects_as_wider(udp, fragment));
  EXPECT_FALSE(intersects_as_wider(fragment, udp));
  EXPECT_TRUE(intersects_by_vector(fragment, udp));
  EXPECT_TRUE(intersects_by_vector(fragment, {}));
  EXPECT_FALSE(intersects_by_vector(fragment, {.vector = wire::VECTOR_TCP_SYN}));
  EXPECT_FALSE(intersects_by_vector(
      fragment, {.vector = wire::VECTOR_UDP, .pattern = {.is_fragment = false}}));
}

TEST(ExtendedPatternTest, OlderNodeRejectsTheRuleButAcceptsTheWatch) {
  const TrafficFilter plain{*parse_prefix("198.18.0.1"), wire::VECTOR_UDP};
  TrafficFilter filter = plain;
  filter.pattern.destination_ports = complement_ranges(FieldSet{{51820, 51820}});
  filter.pattern.is_fragment = false;
  EXPECT_EQ(to_string(filter), "udp to 198.18.0.1/32, destination port not 51820, no fragments");
  const auto decode_without_extension = [](wire::TrafficFilter message) {
    message.mutable_pattern()->clear_extension();
    return from_wire(message);
  };
  EXPECT_FALSE(decode_without_extension(to_wire(filter)));
  EXPECT_EQ(decode_without_extension(encode_watched_filter(filter)).value(), plain);
}

TEST(ExtendedPatternTest, RejectsInvalidConditions) {
  const auto is_valid = [](Vector vector, HeaderPattern pattern) {
    return from_wire(to_wire(TrafficFilter{.vector = vector, .pattern = std::move(pattern)}))
        .has_value();
  };
  EXPECT_TRUE(is_valid(wire::VECTOR_ANY, {.protocol = kProtocolUdp, .source_ports = {{1, 2}}}));
  EXPECT_FALSE(is_valid(wire::VECTOR_ANY, {.source_ports = {{1, 2}}}));
  EXPECT_FALSE(is_valid(wire::VECTOR_UDP, {.source_ports = {{2, 1}}}));
  EXPECT_FALSE(is_valid(wire::VECTOR_UDP, {.destination_ports = {{1, 2}, {3, 4}}}));
  EXPECT_FALSE(is_valid(wire::VECTOR_UDP, {.excluded_protocols = {6}}));
  EXPECT_FALSE(is_valid(wire::VECTOR_ANY, {.excluded_protocols = {17, 6}}));
  EXPECT_FALSE(is_valid(wire::VECTOR_FRAGMENT, {.is_fragment = false}));
}

}  // namespace
}  // namespace bifrost
