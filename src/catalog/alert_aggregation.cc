#include "catalog/alert_aggregation.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

namespace bifrost {
namespace {

bool can_aggregate(const TrafficFilter& left, const TrafficFilter& right) {
  return left.vector == right.vector &&
         left.destination.address.is_ipv6 == right.destination.address.is_ipv6;
}

double count_addresses(const Prefix& prefix) {
  return std::ldexp(1, (prefix.address.is_ipv6 ? 128 : 32) - prefix.length);
}

}  // namespace

std::optional<TrafficFilter> find_dense_aggregate(const TrafficFilter& filter,
                                                  std::span<const FloodedTarget> targets,
                                                  const PrefixPredicate& is_allowed) {
  // By the length of the prefix that they share with `filter`. Filters that differ only in their
  // ports count once.
  std::map<int, std::vector<const FloodedTarget*>, std::greater<>> groups;
  std::set<Prefix> destinations;
  for (const FloodedTarget& target : targets) {
    const Prefix& destination = target.filter.destination;
    if (!can_aggregate(filter, target.filter) || !destinations.insert(destination).second) continue;
    groups[find_common_prefix(filter.destination, destination).length].push_back(&target);
  }
  std::optional<TrafficFilter> aggregate;
  size_t alert_count = 0;
  double alerted_addresses = 0;
  double aggregated_addresses = 0;
  for (const auto& [length, group] : groups) {
    for (const FloodedTarget* target : group) {
      alert_count += target->is_aggregate ? kMinAggregatedAlertCount : 1;
      (target->is_aggregate ? aggregated_addresses : alerted_addresses) +=
          count_addresses(target->filter.destination);
    }
    const Prefix prefix = make_prefix(filter.destination.address, length);
    const double added_addresses = count_addresses(prefix) - aggregated_addresses;
    if (length < filter.destination.length && alert_count >= kMinAggregatedAlertCount &&
        (2 * alerted_addresses > added_addresses ||
         added_addresses <= count_addresses(prefix) / 8) &&
        is_allowed(prefix)) {
      aggregate = {.destination = prefix, .vector = filter.vector};
    }
  }
  return aggregate;
}

std::vector<TrafficFilter> find_capacity_aggregates(std::vector<TrafficFilter> filters,
                                                    size_t max_count,
                                                    const PrefixPredicate& is_allowed) {
  std::ranges::sort(filters, {}, [](const TrafficFilter& filter) {
    return std::tie(filter.vector, filter.destination);
  });
  // In this order, the closest pair is always adjacent.
  std::vector<TrafficFilter> joins;
  for (size_t index = 1; index < filters.size(); ++index) {
    if (!can_aggregate(filters[index - 1], filters[index])) continue;
    const Prefix prefix =
        find_common_prefix(filters[index - 1].destination, filters[index].destination);
    if (is_allowed(prefix)) joins.push_back({prefix, filters[index].vector});
  }
  std::ranges::stable_sort(
      joins, {}, [](const TrafficFilter& join) { return count_addresses(join.destination); });
  // Each join saves one rule.
  joins.resize(std::min(joins.size(), filters.size() - std::min(filters.size(), max_count)));

  std::vector<TrafficFilter> aggregates;
  for (const TrafficFilter& join : joins) {
    std::erase_if(aggregates, [&](const TrafficFilter& smaller) {
      return smaller.vector == join.vector && join.destination.contains(smaller.destination);
    });
    aggregates.push_back(join);
  }
  return aggregates;
}

}  // namespace bifrost
