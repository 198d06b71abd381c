// On a capture thread: counts and samples the packets of source-keyed filters. It exists only while
// such a filter is watched.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <memory>

#include "probe/rate_sample.h"
#include "probe/sample_history.h"

namespace bifrost {

struct SourceFilterSet {
  explicit SourceFilterSet(std::vector<TrafficFilter> source_filters);

  std::vector<TrafficFilter> filters;
  PrefixIndex sources;
};

struct SourcePacket {
  RetainedSample retained;
  uint64_t mac = 0;  // Only inbound on an IXP port.
};

struct SourceTraffic {
  static constexpr size_t kMaxSampleCount = 512;

  TrafficCount count;  // Of the open slice.
  // Oldest first. At a high rate they are spread over most of the latest slice.
  boost::circular_buffer_space_optimized<SourcePacket> samples{kMaxSampleCount};
};

class SourceRecorder {
 public:
  explicit SourceRecorder(uint64_t seed) : random_(seed) {}

  // Keeps the traffic of the filters that stay.
  void set_filters(std::shared_ptr<const SourceFilterSet> filters);
  // Requires set_filters(). The packets arrived within `max_read_delay_ms` before `now`.
  void add_packets(const PacketBatch& batch, TimePoint now, uint32_t max_read_delay_ms);
  // Returns null if `filter` is not in the set.
  SourceTraffic* find_traffic(const TrafficFilter& filter);

 private:
  SamplingRandom random_;
  std::shared_ptr<const SourceFilterSet> filters_;
  std::map<TrafficFilter, SourceTraffic> traffic_;
  std::vector<SourceTraffic*> indexed_traffic_;  // In the order of `filters_`.
};

}  // namespace bifrost
