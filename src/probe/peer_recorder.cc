#include "probe/peer_recorder.h"

#include <utility>

namespace bifrost {

void PeerSample::reduce_packets(size_t max_count, SamplingRandom& random) {
  for (; packets.size() > max_count; weight *= 2) {
    std::erase_if(packets, [&](const PeerPacket&) { return random.generate_fraction() < 0.5; });
  }
}

void PeerRecorder::add_packets(const PacketBatch& batch) {
  if (!batch.has_source_macs) return;  // It was begun before the probe learned its link's kind.
  size_t index = skip_count_;
  for (; index < batch.packet_count; index += 1 + random_.generate_skip_count(1 / sample_.weight)) {
    sample_.packets.push_back({batch.inputs[index], batch.source_macs[index], batch.ttls[index]});
    sample_.reduce_packets(kMaxSampleCount, random_);
  }
  skip_count_ = index - batch.packet_count;
  if (filters_) count_packets(batch);
}

void PeerRecorder::count_packets(const PacketBatch& batch) {
  const PrefixIndex& destinations = filters_->destinations;
  const std::span<const DigestInput> inputs = batch.get_inputs();
  for (size_t start = 0, end = 0; start < inputs.size(); start = end) {
    end = start + 1;
    if (!destinations.may_contain(inputs[start])) continue;
    const uint64_t mac = batch.source_macs[start];
    while (end < inputs.size() && batch.source_macs[end] == mac &&
           inputs[start].has_same_destination(inputs[end])) {
      ++end;
    }
    for (const uint32_t index : destinations.find_prefixes(get_destination_key(inputs[start]))) {
      const MatchCount matches = filters_->matchers[index].count_matches(
          inputs.subspan(start, end - start), &batch.ttls[start]);
      if (matches.packet_count > 0) counts_[index].add_packets(mac, matches.packet_count);
    }
  }
}

PeerSample PeerRecorder::take_sample() {
  skip_count_ = 0;
  return std::exchange(sample_, {});
}

std::vector<PeerCounts> PeerRecorder::restart_counts(std::shared_ptr<const FilterSet> filters) {
  filters_ = std::move(filters);
  return std::exchange(counts_, std::vector<PeerCounts>(filters_ ? filters_->filters.size() : 0));
}

}  // namespace bifrost
