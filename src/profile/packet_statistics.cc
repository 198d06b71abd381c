#include "profile/packet_statistics.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <functional>

#include "profile/flow_label.h"
#include "profile/labels.h"

namespace bifrost {
namespace {

constexpr size_t kMaxSearchedSampleCount = 1024;
// A packet with this many samples is one that a flood repeats.
constexpr size_t kMinRepeatCount = 4;
// Duplicate ACKs are a smaller part of a transfer.
constexpr double kMinCopiedFraction = 0.75;
constexpr size_t kMaxTransferSourceCount = 7;
constexpr size_t kMaxFlowSampleCount = 4;

// The packets that share a key.
struct PacketClass {
  const ObservedPacket* first_packet = nullptr;
  size_t count = 0;
  double weight = 0;
};

// The classes are in the order of their first packets, so no sum depends on the hash's random key.
std::vector<PacketClass> classify_packets(const PacketPointers& packets, const auto& get_key) {
  boost::unordered_flat_map<uint64_t, size_t> indexes;  // By the keyed hash.
  indexes.reserve(packets.size());
  std::vector<PacketClass> classes;
  classes.reserve(packets.size());
  for (const ObservedPacket* packet : packets) {
    const auto [index, is_new] =
        indexes.try_emplace(std::hash<DigestInput>{}(get_key(*packet)), classes.size());
    PacketClass& each = is_new ? classes.emplace_back(packet) : classes[index->second];
    ++each.count;
    each.weight += packet->weight_pps;
  }
  return classes;
}

std::vector<PacketClass> group_copies(const PacketPointers& packets) {
  return classify_packets(packets, std::mem_fn(&ObservedPacket::input));
}

// Stray packets that share a transfer's header values do not make it a spoofed flood. The result
// holds for 8 sources of equal rates.
bool has_many_sources(const PacketPointers& packets) {
  const auto sources = classify_packets(packets, [](const ObservedPacket& packet) {
    const IpAddress source = packet.input.get_source();
    DigestInput key;  // For its keyed hash.
    std::ranges::copy(source.bytes, &key.bytes[DigestInput::kUpperLayerOffset]);
    key.bytes[DigestInput::kProtocolOffset] = source.is_ipv6 ? 1 : 0;
    return key;
  });
  if (sources.size() <= kMaxTransferSourceCount) return false;
  double square_sum = 0;
  for (const PacketClass& source : sources) square_sum += source.weight * source.weight;
  const double effective_count = std::pow(sum_weights(packets), 2) / square_sum;
  return 2 * effective_count > kMaxTransferSourceCount + 1;
}

}  // namespace

double sum_weights(const PacketPointers& packets) {
  double sum = 0;
  for (const ObservedPacket* packet : packets) sum += packet->weight_pps;
  return sum;
}

PacketPointers select_packets(const PacketPointers& packets, const TrafficFilter& filter) {
  PacketPointers selected;
  selected.reserve(packets.size());
  std::ranges::copy_if(packets, std::back_inserter(selected),
                       [&](const ObservedPacket* packet) { return packet->fits(filter); });
  return selected;
}

PacketPointers select_established_packets(PacketPointers packets) {
  std::erase_if(packets, [](const ObservedPacket* packet) { return packet->is_provisional; });
  return packets;
}

PacketPointers thin_packets(const PacketPointers& packets) {
  PacketPointers thinned;
  const size_t count = std::min(packets.size(), kMaxSearchedSampleCount);
  thinned.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    thinned.push_back(packets[index * packets.size() / count]);
  }
  return thinned;
}

size_t count_handshakes(const PacketPointers& packets, Handshake handshake) {
  return std::ranges::count(packets, handshake, &ObservedPacket::handshake);
}

double estimate_failed_fraction(const PacketPointers& packets) {
  const auto failed_count = static_cast<double>(count_handshakes(packets, Handshake::kIncomplete));
  const auto complete_count = static_cast<double>(count_handshakes(packets, Handshake::kComplete));
  return failed_count / (complete_count + failed_count + 1);
}

size_t count_independent_samples(const PacketPointers& packets) {
  boost::unordered_flat_map<FlowKey, size_t> sample_counts;
  return std::ranges::count_if(packets, [&](const ObservedPacket* packet) {
    return ++sample_counts[get_flow_key(packet->input, FlowDirection::kReceived)] <=
           kMaxFlowSampleCount;
  });
}

bool consists_of_copies(const PacketPointers& packets) {
  double repeat_weight = 0;
  for (const PacketClass& copies : group_copies(packets)) {
    if (copies.count >= kMinGroupSampleCount) repeat_weight += copies.weight;
  }
  return repeat_weight > kMinCopiedFraction * sum_weights(packets);
}

bool may_be_polls(const PacketPointers& packets) {
  return std::ranges::all_of(packets, [](const ObservedPacket* packet) {
    return packet->input.get_protocol() == kProtocolUdp &&
           packet->input.get_ipv4_identification() == 0 &&
           packet->input.get_source_port() >= kMinEphemeralPort;
  });
}

bool resembles_transfer(const PacketPointers& packets) {
  return !has_many_sources(packets) && (may_be_polls(packets) || !consists_of_copies(packets));
}

bool splits_repeated_packets(const TrafficFilter& signature, const PacketPointers& packets) {
  const std::vector<PacketClass> classes = group_copies(packets);
  if (classes.size() == packets.size()) return false;
  double matched_weight = 0;
  double matched_repeat_weight = 0;
  double repeat_weight = 0;
  for (const PacketClass& copies : classes) {
    const double repeated = copies.count >= kMinRepeatCount ? copies.weight : 0;
    repeat_weight += repeated;
    if (!copies.first_packet->fits(signature)) continue;
    matched_weight += copies.weight;
    matched_repeat_weight += repeated;
  }
  return matched_repeat_weight > matched_weight / 2 && matched_repeat_weight < 0.4 * repeat_weight;
}

double bound_peak_count(std::vector<std::pair<TimePoint, double>> counts) {
  constexpr double kDeviations = 3;
  std::ranges::sort(counts);
  double peak_count = 0;
  double count = 0;
  double variance = 0;
  auto oldest = counts.begin();
  for (const auto& [time, weight] : counts) {
    count += weight;
    variance += weight * weight;
    for (; oldest->first <= time - 1s; ++oldest) {
      count -= oldest->second;
      variance -= oldest->second * oldest->second;
    }
    peak_count = std::max(peak_count, count - kDeviations * std::sqrt(std::max(0.0, variance)));
  }
  return peak_count;
}

}  // namespace bifrost
