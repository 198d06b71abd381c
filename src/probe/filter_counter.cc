#include "probe/filter_counter.h"

#include <utility>

namespace bifrost {
namespace {

// Up to this many filters, testing every packet against each is faster than the prefix search.
constexpr size_t kMaxScannedFilterCount = 4;

std::vector<Prefix> list_destinations(const std::vector<TrafficFilter>& filters) {
  std::vector<Prefix> destinations;
  destinations.reserve(filters.size());
  for (const TrafficFilter& filter : filters) destinations.push_back(filter.destination);
  return destinations;
}

TrafficCount count_matches(const TrafficMatcher& matcher, const PacketBatch& batch, size_t start,
                           size_t end) {
  const auto [packet_count, ttl_sum, byte_count] =
      matcher.count_matches(batch.get_inputs().subspan(start, end - start), &batch.ttls[start]);
  return {double(packet_count), packet_count, double(ttl_sum), double(byte_count)};
}

}  // namespace

FilterSet::FilterSet(std::vector<TrafficFilter> watched_filters)
    : filters(std::move(watched_filters)),
      matchers(filters.begin(), filters.end()),
      destinations(list_destinations(filters)) {}

void FilterCounter::add_packets(const PacketBatch& batch) {
  if (!filters_) return;
  counts_.resize(filters_->filters.size());
  if (counts_.size() <= kMaxScannedFilterCount) {
    for (size_t index = 0; index < counts_.size(); ++index) {
      counts_[index] += count_matches(filters_->matchers[index], batch, 0, batch.packet_count);
    }
    return;
  }
  const PrefixIndex& destinations = filters_->destinations;
  const std::span<const DigestInput> inputs = batch.get_inputs();
  // A flood arrives as runs of packets with one destination, which share one prefix search.
  for (size_t start = 0, end = 0; start < inputs.size(); start = end) {
    end = start + 1;
    if (!destinations.may_contain(inputs[start])) continue;
    while (end < inputs.size() && inputs[start].has_same_destination(inputs[end])) ++end;
    for (const uint32_t filter_index :
         destinations.find_prefixes(get_destination_key(inputs[start]))) {
      counts_[filter_index] += count_matches(filters_->matchers[filter_index], batch, start, end);
    }
  }
}

std::vector<TrafficCount> FilterCounter::restart_counts(std::shared_ptr<const FilterSet> filters) {
  for (size_t index = 0; index < scaled_counts_.size(); ++index)
    counts_[index] += scaled_counts_[index];
  scaled_counts_.clear();
  filters_ = std::move(filters);
  return std::exchange(counts_, {});
}

void FilterCounter::scale_counts(double factor) {
  scaled_counts_.resize(counts_.size());
  for (size_t index = 0; index < counts_.size(); ++index) {
    TrafficCount count = std::exchange(counts_[index], {});
    count.packet_count *= factor;
    count.ttl_sum *= factor;
    count.byte_count *= factor;
    scaled_counts_[index] += count;
  }
}

}  // namespace bifrost
