// A requester compares a link's rate with samples and with other links' rates, and needs it for
// their time. It gets the packet counts of the evidence window, in about 20 slices.
#pragma once

#include "probe/rate_table.h"
#include "proto/probe.pb.h"

namespace bifrost {

// At least the number of table slices in a series.
inline constexpr size_t kMaxSeriesSliceCount = 48;

struct ExactCount {
  TimePoint start;  // Of a table slice, when it was closed.
  uint64_t packet_count = 0;
};

// `exact_counts` are those of the newest slices, oldest first, and replace the table's estimates.
wire::RateSeries encode_rate_series(const RateTable& table, const TrafficFilter& filter,
                                    std::span<const ExactCount> exact_counts,
                                    TimePoint reference_time);

}  // namespace bifrost
