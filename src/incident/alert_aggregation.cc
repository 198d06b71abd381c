#include "incident/alert_aggregation.h"

#include <functional>
#include <map>

namespace bifrost {
namespace {

// Sums of incident weights that make a group: within one /24 or /48, and within a shorter prefix.
constexpr int kSubnetThreshold = 16;
constexpr int kPrefixThreshold = 48;
constexpr int kCapacityThresholdDivisor = 4;
// Each half of the prefix needs this part of the threshold, so one outlier cannot widen it.
constexpr int kHalfThresholdDivisor = 8;
// An aggregate grows after a few more alerts nearby, but never after a single one.
constexpr int kAggregateWeight = 12;

struct Neighbors {
  int weight = 0;
  bool has_sibling_aggregate = false;
};

int get_weight(const IncidentRecord& incident) {
  return incident.is_aggregate ? kAggregateWeight : 1;
}

// Groups the other incidents by the length of the prefix that they share with `incident`.
std::map<int, Neighbors, std::greater<>> find_neighbors(const IncidentRecord& incident,
                                                        const IncidentCatalog& catalog) {
  const TrafficFilter filter = incident.get_filter();
  const Prefix& destination = filter.destination;
  std::map<int, Neighbors, std::greater<>> neighbors;
  for (const IncidentRecord* other : catalog.get_open_primaries()) {
    const TrafficFilter other_filter = other->get_filter();
    if (other == &incident || !catalog.is_verified(*other) || &catalog.get_root(*other) != other ||
        other_filter.vector != filter.vector ||
        other->is_vector_pending() != incident.is_vector_pending() ||
        other_filter.destination.address.is_ipv6 != destination.address.is_ipv6) {
      continue;
    }
    const int length = find_common_prefix(destination, other_filter.destination).length;
    neighbors[length].weight += get_weight(*other);
    neighbors[length].has_sibling_aggregate |= incident.is_aggregate && other->is_aggregate &&
                                               destination.length == length + 1 &&
                                               other_filter.destination.length == length + 1;
  }
  return neighbors;
}

}  // namespace

std::optional<TrafficFilter> find_aggregate(const IncidentRecord& incident,
                                            const IncidentCatalog& catalog, const Member& member,
                                            bool lacks_rule_capacity) {
  // Siblings follow their parents: the aggregate of those gets siblings of its own.
  if (&catalog.get_root(incident) != &incident) return std::nullopt;
  const TrafficFilter filter = incident.get_filter();
  const int subnet_length = filter.destination.address.is_ipv6 ? 48 : 24;
  int weight = get_weight(incident);
  for (const auto& [length, neighbors] : find_neighbors(incident, catalog)) {
    const Prefix prefix = make_prefix(filter.destination.address, length);
    if (!member.may_protect(prefix)) break;
    const int smaller_half_weight = std::min(weight, neighbors.weight);
    weight += neighbors.weight;
    const int threshold = (length >= subnet_length ? kSubnetThreshold : kPrefixThreshold) /
                          (lacks_rule_capacity ? kCapacityThresholdDivisor : 1);
    if ((weight >= threshold && smaller_half_weight >= threshold / kHalfThresholdDivisor) ||
        neighbors.has_sibling_aggregate) {
      return TrafficFilter{.destination = prefix, .vector = filter.vector};
    }
  }
  return std::nullopt;
}

}  // namespace bifrost
