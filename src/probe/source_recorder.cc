#include "probe/source_recorder.h"

namespace bifrost {
namespace {

// Of each slice. The n-th later packet is sampled with the probability kUnthinnedSourceCount / n.
constexpr double kUnthinnedSourceCount = SourceTraffic::kMaxSampleCount / 2.0;

std::vector<Prefix> list_filter_sources(const std::vector<TrafficFilter>& filters) {
  std::vector<Prefix> sources;
  sources.reserve(filters.size());
  for (const TrafficFilter& filter : filters) sources.push_back(get_owned_prefix(filter));
  return sources;
}

}  // namespace

SourceFilterSet::SourceFilterSet(std::vector<TrafficFilter> source_filters)
    : filters(std::move(source_filters)), sources(list_filter_sources(filters)) {}

void SourceRecorder::set_filters(std::shared_ptr<const SourceFilterSet> filters) {
  if (filters == filters_) return;
  filters_ = std::move(filters);
  std::map<TrafficFilter, SourceTraffic> previous = std::exchange(traffic_, {});
  indexed_traffic_.clear();
  for (const TrafficFilter& filter : filters_->filters) {
    traffic_.insert(previous.extract(filter));
    indexed_traffic_.push_back(&traffic_[filter]);
  }
}

void SourceRecorder::add_packets(const PacketBatch& batch, TimePoint now,
                                 uint32_t max_read_delay_ms) {
  for (size_t index = 0; index < batch.packet_count; ++index) {
    const DigestInput& input = batch.inputs[index];
    const AddressKey source = get_source_key(input);
    if (!filters_->sources.may_contain(source) || input.get_protocol() != kProtocolUdp) continue;
    const std::optional<uint16_t> port = input.get_destination_port();
    const uint8_t ttl = batch.ttls[index];
    for (const uint32_t filter_index : filters_->sources.find_prefixes(source)) {
      const TrafficFilter& filter = filters_->filters[filter_index];
      if (filter.destination_port != port || !filter.matches_with_ttl(input, ttl)) continue;
      SourceTraffic& traffic = *indexed_traffic_[filter_index];
      traffic.count += {1, 1, double(ttl), double(input.get_packet_size())};
      if (random_.generate_fraction() * traffic.count.packet_count > kUnthinnedSourceCount)
        continue;
      traffic.samples.push_back(
          {{.sample = {input, now}, .max_read_delay_ms = max_read_delay_ms, .ttl = ttl},
           batch.has_source_macs ? batch.source_macs[index] : 0});
    }
  }
}

SourceTraffic* SourceRecorder::find_traffic(const TrafficFilter& filter) {
  const auto traffic = traffic_.find(filter);
  return traffic == traffic_.end() ? nullptr : &traffic->second;
}

}  // namespace bifrost
