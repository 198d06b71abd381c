#include "incident/sampling/host_traffic.h"

#include <algorithm>
#include <cmath>

#include "catalog/alert_aggregation.h"

namespace bifrost {

double HostTraffic::get_min_weight() const {
  return weight - weight / std::sqrt(std::max<double>(1, sample_count));
}

Prefix get_destination_prefix(const DigestInput& input) {
  return {input.get_destination(), input.get_destination().get_bit_count()};
}

const Prefix* find_host(std::span<const Prefix> hosts, const DigestInput& input) {
  const Prefix address = get_destination_prefix(input);
  const auto next = std::ranges::upper_bound(hosts, address);
  return next != hosts.begin() && next[-1].contains(address) ? &next[-1] : nullptr;
}

bool may_be_client_syn(const ObservedPacket& packet, const NormalTraffic& normal) {
  return normal.are_answers_visible && matches_vector(packet.input, wire::VECTOR_TCP_SYN) &&
         packet.handshake != Handshake::kIncomplete;
}

size_t get_max_dominant_count(size_t host_count) {
  return std::min(kMinAggregatedAlertCount - 1, host_count / 2);
}

std::optional<std::vector<Prefix>> find_dominant_hosts(const TrafficByHost& hosts,
                                                       size_t host_count, double min_weight) {
  std::vector<std::pair<Prefix, HostTraffic>> sorted(hosts.begin(), hosts.end());
  std::ranges::stable_sort(sorted, std::greater{},
                           [](const auto& element) { return element.second.weight; });
  const size_t max_count = get_max_dominant_count(host_count);
  std::vector<Prefix> dominant;
  for (const auto& [host, traffic] : sorted) {
    if (min_weight <= 0 || dominant.size() == max_count ||
        traffic.sample_count < kMinGroupSampleCount) {
      break;
    }
    dominant.push_back(host);
    min_weight -= traffic.weight;
  }
  return min_weight <= 0 ? std::optional(std::move(dominant)) : std::nullopt;
}

}  // namespace bifrost
