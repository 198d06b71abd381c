// An outbound link stands in for a member's unprobed entry, but it also carries the member's
// transit. Samples that another party chose, or that a limit further downstream filtered, may lack
// that transit. The packet counts on the member's links still show it.
#pragma once

#include "incident/entry.h"

namespace bifrost {

// The rate that leaves a member, less the rate that arrives on observed links and passes their
// limits. The bounds differ by what may have been dropped or forwarded without a record.
struct RateBalance {
  double min_pps = 0;
  double max_pps = 0;
  // The balance may include traffic that did not enter on the member's unprobed edge links.
  bool has_unknown_arrivals = false;
};

// All rates are those of `interval`. Members that share an unobserved link are balanced together.
RateBalance measure_rate_balance(const EntryMap& entries, const RoundResult& round, Asn asn,
                                 const TimeInterval& interval);

// Returns the newest interval that working probes cover in a round that started at `round_time`.
inline TimeInterval get_recent_interval(TimePoint round_time) {
  return {round_time - 1500ms, round_time - 500ms};
}

}  // namespace bifrost
