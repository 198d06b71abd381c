// An outbound link stands in for a member's unprobed entry, but it also carries the member's
// transit. Samples that another party chose, or that a limit further downstream filtered, may lack
// that transit. The rates on the member's links still show it.
#pragma once

#include "incident/entry.h"

namespace bifrost {

// Returns the rate that leaves `asn` on observed links, less the rate that arrives on them and
// passes the limits of `entries`, in a round that started at `time`. A peer's probe counts only for
// a link without a rate at the member's end.
double compute_unexplained_outflow_pps(const EntryMap& entries, const RoundResult& round, Asn asn,
                                       TimePoint time);

// Returns the rate that may reach `asn` over member links without a probe at either end: what the
// members behind them receive and do not visibly forward. The origin's is taken as delivered.
double compute_unobserved_inflow_pps(const EntryMap& entries, const RoundResult& round, Asn asn,
                                     TimePoint time);

}  // namespace bifrost
