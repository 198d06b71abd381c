#include "catalog/alert_aggregation.h"

#include <gmock/gmock.h>

namespace bifrost {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

TrafficFilter make_filter(const std::string& destination, Vector vector = wire::VECTOR_UDP) {
  return {parse_prefix(destination).value(), vector};
}

bool is_within_subnet(const Prefix& prefix) {
  return prefix.length >= 24;
}

std::optional<TrafficFilter> aggregate_hosts(int count, int stride) {
  std::vector<FloodedTarget> targets;
  targets.reserve(count);
  for (int host = 0; host < count * stride; host += stride) {
    targets.push_back({make_filter(fmt::format("10.0.{}.{}", host / 256, host % 256))});
  }
  return find_dense_aggregate(targets[0].filter, targets, is_within_subnet);
}

TEST(AggregationTest, AggregatesAllowedPrefixWithMajorityOfFloodedHosts) {
  EXPECT_EQ(aggregate_hosts(15, 1), std::nullopt);
  EXPECT_EQ(aggregate_hosts(16, 1), make_filter("10.0.0.0/28"));
  EXPECT_EQ(aggregate_hosts(128, 2), std::nullopt);
  EXPECT_EQ(aggregate_hosts(1000, 1), make_filter("10.0.0.0/24"));
}

TEST(AggregationTest, AggregateGrowsOnlyIfMostAddedAddressesAreFlooded) {
  std::vector<FloodedTarget> targets = {{make_filter("10.0.0.0/28"), true}};
  for (int host = 16; host < 25; ++host) {
    EXPECT_EQ(find_dense_aggregate(targets.back().filter, targets, is_within_subnet), std::nullopt);
    targets.push_back({make_filter(fmt::format("10.0.0.{}", host))});
  }
  EXPECT_EQ(find_dense_aggregate(targets.back().filter, targets, is_within_subnet),
            make_filter("10.0.0.0/27"));
}

TEST(AggregationTest, AggregatesThatCoverSevenEighthsOfPrefixAreJoined) {
  std::vector<FloodedTarget> targets = {{make_filter("10.0.0.0/25"), true},
                                        {make_filter("10.0.0.128/26"), true}};
  EXPECT_EQ(find_dense_aggregate(targets.back().filter, targets, is_within_subnet), std::nullopt);
  targets.push_back({make_filter("10.0.0.192/27"), true});
  EXPECT_EQ(find_dense_aggregate(targets.back().filter, targets, is_within_subnet),
            make_filter("10.0.0.0/24"));
}

TEST(AggregationTest, JoinsClosestFiltersUntilTheyFitCapacity) {
  const std::vector<TrafficFilter> filters = {
      make_filter("10.0.0.200"), make_filter("10.0.0.1"),
      make_filter("10.0.0.2"),   make_filter("10.0.0.207"),
      make_filter("10.0.1.1"),   make_filter("10.0.0.3", wire::VECTOR_ICMP)};
  const auto aggregate = [&](size_t max_count) {
    return find_capacity_aggregates(filters, max_count, is_within_subnet);
  };
  EXPECT_THAT(aggregate(6), IsEmpty());
  EXPECT_THAT(aggregate(5), UnorderedElementsAre(make_filter("10.0.0.0/30")));
  EXPECT_THAT(aggregate(4),
              UnorderedElementsAre(make_filter("10.0.0.0/30"), make_filter("10.0.0.200/29")));
  EXPECT_THAT(aggregate(1), UnorderedElementsAre(make_filter("10.0.0.0/24")));
}

}  // namespace
}  // namespace bifrost
