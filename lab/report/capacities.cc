#include "lab/report/capacities.h"

#include <algorithm>
#include <ranges>

namespace bifrost::lab {
namespace {

// Ethernet's header, padding, checksum, preamble and gap.
constexpr double kMaxFramingBytes = 44;

// Returns the smallest and the largest IP size of the packets of `part`.
std::pair<double, double> find_size_range(const StreamPart& part) {
  const auto [min_size, max_size] =
      std::ranges::minmax(std::views::transform(part.stream->sample->packets, get_packet_size));
  return {min_size, max_size};
}

}  // namespace

DeclaredCapacities::DeclaredCapacities(const GroundTruth& truth, Asn victim,
                                       const Prefix& destination)
    : traffic_(truth.get_traffic()) {
  for (const Json& entry : truth.get_scenario().get_network(victim).prefix_settings) {
    const Prefix prefix = parse_prefix(entry.at("prefix").get<std::string>()).value();
    if (!prefix.contains(destination)) continue;
    for (const auto& [key, capacity] :
         {std::pair{"capacity_pps", &packets_}, {"capacity_bps", &bits_}}) {
      if (entry.contains(key) && (!*capacity || (*capacity)->prefix.length < prefix.length)) {
        *capacity = Capacity{prefix, entry.at(key)};
      }
    }
  }
}

double DeclaredCapacities::find_max_utilization(double from_s, double to_s,
                                                bool includes_floods) const {
  const auto find_utilization = [&](const std::optional<Capacity>& capacity, bool counts_bits) {
    if (!capacity) return 0.0;
    CountSeries load;
    for (const StreamPart& part : traffic_.select_packets({capacity->prefix})) {
      if (!includes_floods && part.get_flow().is_attack) continue;
      const double cost = counts_bits ? 8 * (find_size_range(part).second + kMaxFramingBytes) : 1;
      load.add_series(part.stream->offered, part.fraction * cost);
    }
    return load.find_peak(from_s, to_s) / capacity->rate;
  };
  return std::max(find_utilization(packets_, /*counts_bits=*/false),
                  find_utilization(bits_, /*counts_bits=*/true));
}

double DeclaredCapacities::find_min_utilization(const Selection& parts, double peak_pps,
                                                int second) const {
  double packet_count = 0;
  double bit_count = 0;
  for (const StreamPart& part : parts) {
    const double count = part.fraction * part.stream->scheduled.get_count(second);
    packet_count += count;
    if (bits_) bit_count += count * 8 * find_size_range(part).first;
  }
  // capacity_pps does not describe a vector whose normal traffic exceeds it.
  const bool has_packet_capacity = packets_ && peak_pps < kWithinCapacityFactor * packets_->rate;
  return std::max(has_packet_capacity ? packet_count / packets_->rate : 0,
                  bits_ ? bit_count / bits_->rate : 0);
}

double DeclaredCapacities::compute_max_pps(const Selection& parts) const {
  if (packets_) return packets_->rate;
  double max_pps = 0;
  for (const StreamPart& part : parts) {
    if (bits_) max_pps = std::max(max_pps, bits_->rate / (8 * find_size_range(part).first));
  }
  return max_pps;
}

}  // namespace bifrost::lab
