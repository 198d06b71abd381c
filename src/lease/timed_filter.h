// A close names only the duplicates that its replica knows. To recognize the others, an enforcer
// compares the filters and times of closes and alerts. Each hop translates a time to its own
// monotonic clock and applies the error, so that an alert after a close never appears to precede
// it.
#pragma once

#include <optional>

#include "common/transport.h"
#include "packet/traffic_filter.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

struct TimedFilter {
  TrafficFilter filter;
  TimePoint time;
};

// The time of a close is a lower bound, and that of an alert an upper bound.
enum class TimeBound { kLower, kUpper };

wire::TimedFilter to_wire(const TimedFilter& timed_filter);
// Returns nullopt if the filter of `message` is absent or invalid.
std::optional<TimedFilter> from_wire(const wire::TimedFilter& message);

wire::TimedFilter translate_time(const wire::AgedFilter& message, TimeEstimate reference,
                                 TimeBound bound);
wire::TimedFilter translate_time(const wire::TimedFilter& message, const PeerStatus& sender,
                                 TimeBound bound);

}  // namespace bifrost
