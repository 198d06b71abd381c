#include "probe/peer_recorder.h"

#include <utility>

namespace bifrost {
namespace {

// In a flood, a run of packets with one destination usually matches as a whole or not at all.
void count_peer_matches(const TrafficMatcher& matcher, const PacketBatch& batch, size_t start,
                        size_t end, PeerCounts& peers) {
  const auto count_range = [&](size_t first, size_t count) {
    return matcher.count_matches(batch.get_inputs().subspan(first, count), &batch.ttls[first])
        .packet_count;
  };
  const size_t match_count = count_range(start, end - start);
  if (match_count == 0) return;
  for (size_t index = start; index < end; ++index) {
    if (match_count == end - start || count_range(index, 1) > 0)
      peers.add_packets(batch.source_macs[index], 1);
  }
}

}  // namespace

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
    while (end < inputs.size() && inputs[start].has_same_destination(inputs[end])) ++end;
    for (const uint32_t index : destinations.find_prefixes(get_destination_key(inputs[start]))) {
      count_peer_matches(filters_->matchers[index], batch, start, end, counts_[index]);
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
