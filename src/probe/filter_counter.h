// Counts, on a capture thread, the packets that match each watched filter.
#pragma once

#include <memory>
#include <vector>

#include "packet/traffic_matcher.h"
#include "probe/rate_sample.h"

namespace bifrost {

struct FilterSet {
  explicit FilterSet(std::vector<TrafficFilter> watched_filters);

  std::vector<TrafficFilter> filters;
  std::vector<TrafficMatcher> matchers;
  PrefixIndex destinations;
};

class FilterCounter {
 public:
  void add_packets(const PacketBatch& batch);
  // Lets each packet since the last call stand for `factor` packets.
  void scale_counts(double factor);

  // Returns the counts of the previous filters, in their order, and starts to count `filters`,
  // which may be null. Without a packet since the last call, the result is empty.
  std::vector<TrafficCount> restart_counts(std::shared_ptr<const FilterSet> filters);

 private:
  std::shared_ptr<const FilterSet> filters_;
  std::vector<TrafficCount> counts_;         // Since the last call of scale_counts().
  std::vector<TrafficCount> scaled_counts_;  // Before it. Empty without a call.
};

}  // namespace bifrost
