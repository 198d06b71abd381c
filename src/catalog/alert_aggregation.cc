#include "catalog/alert_aggregation.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Equal for the filters that one rule can replace without matching another service.
auto get_conditions(const TrafficFilter& filter) {
  return std::tuple(filter.vector, filter.destination.address.is_ipv6, filter.source_port,
                    filter.destination_port, filter.upper_layer_length);
}

auto get_vector_and_family(const TrafficFilter& filter) {
  return std::tuple(filter.vector, filter.destination.address.is_ipv6);
}

// Joins the closest filters with equal `get_key`, until at most `max_count` remain. Replaces the
// joined ones in `filters`.
void join_closest_filters(std::vector<TrafficFilter>& filters, size_t max_count, auto get_key,
                          const PrefixPredicate& is_allowed) {
  std::ranges::sort(filters, {}, [&](const TrafficFilter& filter) {
    return std::pair(get_key(filter), filter.destination);
  });
  // In this order, the closest pair is always adjacent.
  std::vector<TrafficFilter> joins;
  for (size_t index = 1; index < filters.size(); ++index) {
    if (get_key(filters[index - 1]) != get_key(filters[index])) continue;
    const Prefix prefix =
        find_common_prefix(filters[index - 1].destination, filters[index].destination);
    if (is_allowed(prefix)) joins.push_back(replace_destination(filters[index], prefix));
  }
  std::ranges::stable_sort(
      joins, {}, [](const TrafficFilter& join) { return count_addresses(join.destination); });
  // Each join saves one rule.
  joins.resize(std::min(joins.size(), filters.size() - std::min(filters.size(), max_count)));

  for (TrafficFilter& join : joins) {
    std::erase_if(filters, [&](const TrafficFilter& part) {
      if (get_key(part) != get_key(join) || !join.destination.contains(part.destination)) {
        return false;
      }
      for (const auto field : {&TrafficFilter::source_port, &TrafficFilter::destination_port,
                               &TrafficFilter::upper_layer_length}) {
        if (part.*field != join.*field) (join.*field).reset();
      }
      return true;
    });
    filters.push_back(join);
  }
}

}  // namespace

double count_addresses(const Prefix& prefix) {
  return std::ldexp(1, (prefix.address.is_ipv6 ? 128 : 32) - prefix.length);
}

std::optional<TrafficFilter> find_dense_aggregate(const TrafficFilter& filter,
                                                  std::span<const FloodedTarget> targets,
                                                  const PrefixPredicate& is_allowed) {
  // By the length of the prefix that they share with `filter`.
  std::map<int, std::vector<const FloodedTarget*>, std::greater<>> groups;
  const Prefix* counted = nullptr;
  for (const FloodedTarget& target : targets) {
    const Prefix& destination = target.filter.destination;
    // Each address counts once, and a prefix around `filter` says nothing about its other hosts.
    if (get_conditions(filter) != get_conditions(target.filter) ||
        (counted != nullptr && counted->contains(destination)) ||
        (destination != filter.destination && destination.contains(filter.destination))) {
      continue;
    }
    counted = &destination;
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
      aggregate = replace_destination(filter, prefix);
    }
  }
  return aggregate;
}

std::vector<TrafficFilter> find_capacity_aggregates(std::vector<TrafficFilter> filters,
                                                    size_t max_count,
                                                    const PrefixPredicate& is_allowed) {
  // A result that equals one of the original filters is new if it has replaced others.
  const std::vector<TrafficFilter> originals = filters;
  join_closest_filters(filters, max_count, get_conditions, is_allowed);
  join_closest_filters(filters, max_count, get_vector_and_family, is_allowed);
  std::vector<TrafficFilter> replaced = originals;
  for (const TrafficFilter& filter : filters) std::erase(replaced, filter);
  std::erase_if(filters, [&](const TrafficFilter& filter) {
    return std::ranges::none_of(replaced,
                                [&](const TrafficFilter& part) { return contains(filter, part); });
  });
  return filters;
}

}  // namespace bifrost
