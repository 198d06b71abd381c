#include "flow/flow_store.h"

#include <numeric>

#include "evidence/sample_set.h"

namespace bifrost {
namespace {

// An exporter sends its expired flows in bursts.
constexpr Duration kMinFlowDuration = 2s;
constexpr double kMaxFlowSamplesPerSecond = 16;
constexpr double kMaxSamplesPerFlow = 256;

int64_t get_slice_index(TimePoint time) {
  return time.time_since_epoch() / FlowStore::kSliceDuration;
}

AddressKey get_sample_destination(const FlowSample& each) {
  return get_destination_key(each.sample.input);
}

}  // namespace

void FlowStore::add_header(const SampledHeader& header, uint32_t link_index, uint32_t sampling_rate,
                           TimePoint now) {
  FlowSample sample{.sample = {header.input, now},
                    .weight = float(sampling_rate),
                    .packet_size = float(header.input.get_packet_size()),
                    .link_index = link_index,
                    .ttl = header.ttl};
  if (Slice* slice = admit_sample(sample)) add_sample(sample, *slice);
}

void FlowStore::add_flow(const FlowSummary& flow, uint32_t link_index, uint32_t sampling_rate,
                         TimePoint now) {
  if (flow.packet_count == 0) return;
  const Duration duration =
      std::clamp(std::max(flow.duration, flow.expiry_period), kMinFlowDuration, kMaxFlowDuration);
  const double duration_s = to_seconds(duration);
  const auto packet_count = double(flow.packet_count);
  // A longer flow keeps its rate.
  const double total_weight =
      packet_count * sampling_rate * duration_s / std::max(duration_s, to_seconds(flow.duration));
  // More samples than sampled packets would hide the sampling error, and thinning would remove
  // those below its weight.
  const TimePoint middle = now + duration / 2;
  const int count =
      int(std::min({packet_count, kMaxFlowSamplesPerSecond * duration_s, kMaxSamplesPerFlow,
                    std::ceil(total_weight / std::max(1.0, get_thinned_weight(middle, middle)))}));
  synthesizer_.record_flow(flow);
  const double phase = random_.generate_fraction();
  for (int index = 0; index < count; ++index) {
    FlowSample sample{
        .sample = {.time = now + from_seconds(duration_s * (index + phase) / count)},
        .weight = float(std::max(1.0, total_weight / count)),
        .packet_size = float(std::min<double>(double(flow.byte_count) / packet_count, UINT16_MAX)),
        .link_index = link_index,
        .is_synthetic = true};
    Slice* slice = admit_sample(sample);
    if (slice == nullptr) continue;
    const FlowRecord::Content content = synthesizer_.build_header(flow, random_);
    const auto* header = std::get_if<SampledHeader>(&content);
    if (header == nullptr) return;
    sample.sample.input = header->input;
    sample.ttl = header->ttl;
    add_sample(sample, *slice);
  }
}

FlowStore::Slice* FlowStore::admit_sample(FlowSample& sample) {
  Slice& slice = slices_[get_slice_index(sample.sample.time)];
  sample.rank = float(random_.generate_fraction());
  return sample.weight / sample.rank < slice.thinned_weight ? nullptr : &slice;
}

void FlowStore::add_sample(const FlowSample& sample, Slice& slice) {
  slice.samples.push_back(sample);
  slice.is_sorted = false;
  if (slice.samples.size() == kMaxSliceSampleCount) thin_slice(slice);
}

// Priority sampling, which keeps every subset's sum of weights unbiased.
void FlowStore::thin_slice(Slice& slice) {
  const auto get_priority = [](const FlowSample& each) { return each.weight / each.rank; };
  const auto first_removed = slice.samples.begin() + kMaxSliceSampleCount * 3 / 4;
  std::ranges::nth_element(slice.samples, first_removed, std::greater(), get_priority);
  slice.thinned_weight = std::max(slice.thinned_weight, get_priority(*first_removed));
  slice.samples.erase(first_removed, slice.samples.end());
}

TimePoint FlowStore::get_end_time() const {
  return slices_.empty() ? TimePoint::min()
                         : TimePoint((slices_.rbegin()->first + 1) * kSliceDuration);
}

void FlowStore::remove_samples_before(TimePoint time) {
  slices_.erase(slices_.begin(), slices_.lower_bound(get_slice_index(time)));
}

std::vector<FlowSample> FlowStore::select_samples(const AddressRange& destinations, TimePoint start,
                                                  TimePoint end, size_t max_count_per_slice) {
  std::vector<FlowSample> selected;
  for (auto element = slices_.lower_bound(get_slice_index(start));
       element != slices_.end() && element->first <= get_slice_index(end); ++element) {
    Slice& slice = element->second;
    if (!std::exchange(slice.is_sorted, true))
      std::ranges::sort(slice.samples, {}, get_sample_destination);
    const std::span<const FlowSample> samples(
        std::ranges::lower_bound(slice.samples, destinations.first, {}, get_sample_destination),
        std::ranges::upper_bound(slice.samples, destinations.last, {}, get_sample_destination));
    std::vector<uint16_t> indexes(samples.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    indexes = select_evenly(indexes, max_count_per_slice);
    for (const uint16_t index : indexes) {
      if (samples[index].sample.time <= start || samples[index].sample.time > end) continue;
      FlowSample& copy = selected.emplace_back(samples[index]);
      if (copy.weight < slice.thinned_weight) {
        copy.rank *= slice.thinned_weight / copy.weight;
        copy.weight = slice.thinned_weight;
      }
      copy.weight *= float(samples.size()) / float(indexes.size());
    }
  }
  return selected;
}

double FlowStore::get_thinned_weight(TimePoint start, TimePoint end) const {
  float weight = 0;
  for (auto slice = slices_.lower_bound(get_slice_index(start));
       slice != slices_.end() && slice->first <= get_slice_index(end); ++slice) {
    weight = std::max(weight, slice->second.thinned_weight);
  }
  return weight;
}

}  // namespace bifrost
