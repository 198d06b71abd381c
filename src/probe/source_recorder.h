// On a capture thread: counts and samples the packets of source-keyed filters. It exists only while
// such a filter is watched.
#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>
#include <boost/container/flat_map.hpp>
#include <memory>

#include "probe/rate_sample.h"
#include "probe/sample_history.h"

namespace bifrost {

// A watched filter, which is identified by its address.
using SourceFilter = std::shared_ptr<const TrafficFilter>;

struct SourcePacket {
  RetainedSample retained;
  uint64_t mac = 0;  // Only inbound on an IXP port.
};

struct SourceTraffic {
  static constexpr size_t kMaxSampleCount = 512;

  SourceFilter filter;
  TrafficCount count;  // Of the open slice.
  // Oldest first. At a high rate they are spread over most of the latest slice.
  boost::circular_buffer_space_optimized<SourcePacket> samples{kMaxSampleCount};
};

class SourceRecorder {
 public:
  explicit SourceRecorder(uint64_t seed) : random_(seed) {}

  // Every link of a probe gets every filter, so this rebuilds nothing.
  void add_filter(const SourceFilter& filter);
  // Requires sorted `filters`.
  void remove_filters(std::span<const SourceFilter> filters);
  // The packets arrived within `max_read_delay_ms` before `now`.
  void add_packets(const PacketBatch& batch, TimePoint now, uint32_t max_read_delay_ms);
  // Ends the slice. Omits the filters without a packet.
  std::vector<std::pair<SourceFilter, TrafficCount>> take_counts();
  // Returns null if `filter` has not been added.
  const SourceTraffic* find_traffic(const SourceFilter& filter) const;

 private:
  static constexpr size_t kHashBitCount = 14;

  static size_t hash_source(AddressKey first_address);
  void index_source(const AddressRange& source);
  void add_packet(const PacketBatch& batch, size_t index, const RetainedSample& retained,
                  SourceTraffic& traffic);

  SamplingRandom random_;
  boost::container::flat_multimap<AddressRange, std::unique_ptr<SourceTraffic>> traffic_;
  // Of the keys of `traffic_`: their distinct host masks, and the hashes of their first addresses.
  std::vector<AddressKey> host_masks_;
  std::bitset<1 << kHashBitCount> source_hashes_;
  std::vector<SourceTraffic*> counted_traffic_;  // Those with a packet in the open slice.
};

}  // namespace bifrost
