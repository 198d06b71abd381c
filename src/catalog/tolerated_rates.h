// The tolerated rate of one target, as a pure function of the rates that are set around it:
//
//  1. the newest of its destination's rate, an update that covers it, and a rate that an alert for
//     a part of it has set since it was opened. A webhook's rate counts only without another one;
//  2. else the newest rate of an enclosing target;
//  3. else the sum of the rates inside it. An aggregate tries 3 before 2.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "catalog/target_table.h"
#include "common/packet_rate.h"

namespace bifrost {

struct RateTarget {
  TrafficFilter filter;
  uint64_t opening_time_us = 0;
  bool is_aggregate = false;
  std::vector<Prefix> hosts;  // Of an aggregate: its distinct alerted destinations.
};

struct ToleratedRates {
  std::optional<PacketRate> rate;  // Absent: the driver computes it.
  // Without `rate`: a lower bound, because the rules also match hosts of another incident.
  std::optional<PacketRate> min_automatic_rate;
  std::map<Vector, PacketRate> vector_rates;  // The parts of `rate`, if it sums several vectors.
};

// `settings` are the rate registers in effect whose traffic overlaps that of `target`.
ToleratedRates resolve_tolerated_rates(const RateTarget& target,
                                       const TargetTable::Entries& settings);

}  // namespace bifrost
