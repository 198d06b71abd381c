#include "profile/unused_values.h"

#include <ranges>
#include <set>

#include "profile/flow_label.h"
#include "profile/labels.h"

namespace bifrost {
namespace {

// System ports, registered ports, and the ephemeral ports of Linux and of RFC 6335.
constexpr std::array<FieldRange, 4> kPortRanges = {{{0, kMinClientPort - 1},
                                                    {kMinClientPort, kMinEphemeralPort - 1},
                                                    {kMinEphemeralPort, 49151},
                                                    {49152, UINT16_MAX}}};
constexpr double kMinFrequentValueFraction = 0.05;
constexpr size_t kMinFrequentValueCount = 4;
// A range stays if the traffic's part in it is at least this multiple of the normal packets' part.
constexpr double kMinRangeRatio = 4;

double sum_traffic_weights(const ValueUses& uses) {
  double weight = 0;
  for (const ValueUse& use : uses | std::views::values) weight += use.traffic_weight;
  return weight;
}

// Returns the values for which `is_used` holds or that are frequent, the largest first.
std::vector<uint16_t> list_used_values(const ValueUses& uses, const auto& is_used) {
  const double total_weight = sum_traffic_weights(uses);
  std::vector<uint16_t> values;
  for (const auto& [value, use] : uses) {
    if (is_used(value, use) || (use.traffic_count >= kMinFrequentValueCount &&
                                use.traffic_weight >= kMinFrequentValueFraction * total_weight)) {
      values.push_back(value);
    }
  }
  std::ranges::stable_sort(values, std::greater{}, [&](uint16_t value) {
    return std::max(uses.at(value).normal_fraction, uses.at(value).traffic_weight / total_weight);
  });
  return values;
}

void add_other_values(const ValueUses& uses, const FieldSet& used, std::vector<FieldSet>& sets) {
  const FieldSet values = complement_ranges(normalize_ranges(used));
  const size_t value_count = std::ranges::count_if(uses, [&](const auto& element) {
    return element.second.traffic_count > 0 && contains_value(values, element.first);
  });
  if (!used.empty() && value_count >= kMinGroupSampleCount) sets.push_back(values);
}

struct RangeUse {
  size_t port_count = 0;
  std::set<Prefix> networks;
};

RangeUse measure_normal_use(const ValueUses& uses, const FieldRange& range) {
  RangeUse range_use;
  for (const auto& [port, use] :
       std::ranges::subrange(uses.lower_bound(range.min), uses.upper_bound(range.max))) {
    if (!use.normal_networks.empty()) ++range_use.port_count;
    range_use.networks.insert(use.normal_networks.begin(), use.normal_networks.end());
  }
  return range_use;
}

// Linux assigns ascending ports from both ephemeral ranges to a host's connections to one service.
// The ports of a few hosts are therefore no independent samples, and will reach the other range.
void add_adjacent_ephemeral_range(const ValueUses& uses, FieldSet& used) {
  for (const auto& [range, adjacent] :
       {std::pair(kPortRanges[2], kPortRanges[3]), std::pair(kPortRanges[3], kPortRanges[2])}) {
    if (std::ranges::count(used, range) == 0 || std::ranges::count(used, adjacent) > 0) continue;
    const RangeUse use = measure_normal_use(uses, range);
    if (use.port_count >= kMinGroupSampleCount && use.networks.size() < kMinGroupSampleCount &&
        measure_normal_use(uses, adjacent).port_count == 0) {
      used.push_back(adjacent);
    }
  }
}

}  // namespace

void ValueUse::add_traffic(const ObservedPacket& packet) {
  traffic_weight += packet.weight_pps;
  ++traffic_count;
}

void ValueUse::add_normal(const ObservedPacket& packet, double fraction) {
  normal_fraction += fraction;
  if (normal_networks.size() == kMinServiceNetworkCount) return;
  const Prefix network = get_source_network(packet.input.get_source());
  if (std::ranges::count(normal_networks, network) == 0) normal_networks.push_back(network);
}

std::vector<FieldSet> find_unused_ports(const ValueUses& uses) {
  const double total_weight = sum_traffic_weights(uses);
  if (total_weight == 0) return {};
  std::vector<uint16_t> services = list_used_values(uses, [](uint16_t port, const ValueUse& use) {
    return use.normal_networks.size() >= (port < kMinClientPort ? 1 : kMinServiceNetworkCount);
  });
  services.resize(
      std::min(services.size(), HeaderPattern::kMaxPortRangeCount - kPortRanges.size()));
  double total_fraction = 0;
  for (const ValueUse& use : uses | std::views::values) total_fraction += use.normal_fraction;
  FieldSet used;
  for (const uint16_t port : services) used.push_back({port, port});
  std::vector<FieldSet> sets;
  add_other_values(uses, used, sets);
  for (const FieldRange& range : kPortRanges) {
    double traffic_weight = 0;
    double normal_fraction = 0;
    for (const auto& [port, use] :
         std::ranges::subrange(uses.lower_bound(range.min), uses.upper_bound(range.max))) {
      if (std::ranges::count(services, port) > 0) continue;
      traffic_weight += use.traffic_weight;
      normal_fraction += use.normal_fraction;
    }
    if (traffic_weight * total_fraction < kMinRangeRatio * normal_fraction * total_weight)
      used.push_back(range);
  }
  add_adjacent_ephemeral_range(uses, used);
  if (used.size() > services.size()) add_other_values(uses, used, sets);
  return sets;
}

std::vector<FieldSet> find_unused_protocols(const ValueUses& uses, bool is_ipv6) {
  // Any host may need these, whether or not its profile has them.
  std::vector<uint16_t> protocols = {is_ipv6 ? kProtocolIcmpv6 : kProtocolIcmp, kProtocolTcp,
                                     kProtocolUdp};
  if (sum_traffic_weights(uses) == 0) return {};
  for (const uint16_t protocol : list_used_values(
           uses,
           [](uint16_t /*protocol*/, const ValueUse& use) { return use.normal_fraction > 0; })) {
    if (protocols.size() < HeaderPattern::kMaxExcludedProtocolCount &&
        std::ranges::count(protocols, protocol) == 0) {
      protocols.push_back(protocol);
    }
  }
  FieldSet used;
  for (const uint16_t protocol : protocols) used.push_back({protocol, protocol});
  std::vector<FieldSet> sets;
  add_other_values(uses, used, sets);
  return sets;
}

}  // namespace bifrost
