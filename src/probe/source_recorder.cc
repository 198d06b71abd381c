#include "probe/source_recorder.h"

namespace bifrost {
namespace {

// Of each slice. The n-th later packet is sampled with the probability kUnthinnedSourceCount / n.
constexpr double kUnthinnedSourceCount = SourceTraffic::kMaxSampleCount / 2.0;

}  // namespace

size_t SourceRecorder::hash_source(AddressKey first_address) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return (uint64_t(first_address >> 64) ^ uint64_t(first_address)) * kMultiplier >>
         (64 - kHashBitCount);
}

void SourceRecorder::index_source(const AddressRange& source) {
  const AddressKey host_mask = source.last - source.first;
  if (std::ranges::count(host_masks_, host_mask) == 0) host_masks_.push_back(host_mask);
  source_hashes_.set(hash_source(source.first));
}

void SourceRecorder::add_filter(const SourceFilter& filter) {
  const AddressRange source = to_address_range(get_owned_prefix(*filter));
  traffic_.emplace(source, std::make_unique<SourceTraffic>(filter));
  index_source(source);
}

void SourceRecorder::remove_filters(std::span<const SourceFilter> filters) {
  const auto is_removed = [&](const SourceTraffic* traffic) {
    return std::ranges::binary_search(filters, traffic->filter);
  };
  std::erase_if(counted_traffic_, is_removed);
  traffic_.erase(std::remove_if(traffic_.begin(), traffic_.end(),
                                [&](const auto& entry) { return is_removed(entry.second.get()); }),
                 traffic_.end());
  host_masks_.clear();
  source_hashes_.reset();
  for (const auto& entry : traffic_) index_source(entry.first);
}

void SourceRecorder::add_packets(const PacketBatch& batch, TimePoint now,
                                 uint32_t max_read_delay_ms) {
  for (size_t index = 0; index < batch.packet_count; ++index) {
    const DigestInput& input = batch.inputs[index];
    if (input.get_protocol() != kProtocolUdp) continue;
    const AddressKey source = get_source_key(input);
    for (const AddressKey host_mask : host_masks_) {
      if (!source_hashes_[hash_source(source & ~host_mask)]) continue;
      const AddressRange range{source & ~host_mask, source | host_mask};
      for (auto entry = traffic_.lower_bound(range);
           entry != traffic_.end() && entry->first == range; ++entry) {
        add_packet(batch, index,
                   {.sample = {input, now},
                    .max_read_delay_ms = max_read_delay_ms,
                    .ttl = batch.ttls[index]},
                   *entry->second);
      }
    }
  }
}

void SourceRecorder::add_packet(const PacketBatch& batch, size_t index,
                                const RetainedSample& retained, SourceTraffic& traffic) {
  const DigestInput& input = retained.sample.input;
  if (traffic.filter->destination_port != input.get_destination_port() ||
      !traffic.filter->matches_with_ttl(input, retained.ttl)) {
    return;
  }
  if (traffic.count.observed_count == 0) counted_traffic_.push_back(&traffic);
  traffic.count += {1, 1, double(retained.ttl), double(input.get_packet_size())};
  if (random_.generate_fraction() * traffic.count.packet_count > kUnthinnedSourceCount) return;
  traffic.samples.push_back({retained, batch.has_source_macs ? batch.source_macs[index] : 0});
}

std::vector<std::pair<SourceFilter, TrafficCount>> SourceRecorder::take_counts() {
  std::vector<std::pair<SourceFilter, TrafficCount>> counts;
  for (SourceTraffic* traffic : std::exchange(counted_traffic_, {}))
    counts.emplace_back(traffic->filter, std::exchange(traffic->count, {}));
  return counts;
}

const SourceTraffic* SourceRecorder::find_traffic(const SourceFilter& filter) const {
  const auto [first, last] = traffic_.equal_range(to_address_range(get_owned_prefix(*filter)));
  const auto entry =
      std::find_if(first, last, [&](const auto& each) { return each.second->filter == filter; });
  return entry == last ? nullptr : entry->second.get();
}

}  // namespace bifrost
