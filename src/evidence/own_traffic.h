// A link can be the first entry of one flood and the reentry of another. This separates the two in
// the link's samples. A sample that may have crossed a first entry unobserved counts for neither.
#pragma once

#include "evidence/tally.h"
#include "packet/traffic_filter.h"

namespace bifrost {

// The links that packets cross before they reenter on a link.
struct Detour {
  std::set<DirectedLink> first_entries;
  std::set<DirectedLink> exits;
};

// Estimates of the traffic that first entered on a link.
struct OwnTraffic {
  // The part that reached the victim. Zero for samples with relative weights.
  RateEstimate delivered_rate;
  // The own samples' part of the link's rate. Too high if the link's rate lags behind a change.
  RateEstimate offered_rate;
};

// Each estimate comes from as many of the newest rounds as give the highest lower bound. For
// samples from behind a limit with `rule`, the offered rate omits those that the limit did not
// apply to.
// Rates decide whether repeated packets reentered, so omit those while the rates are changing.
OwnTraffic measure_own_traffic(const Tally& tally, const DirectedLink& link,
                               const std::optional<TrafficFilter>& rule, const Detour& detour,
                               bool includes_copies = true);

// True if the traffic that first entered on `link` significantly exceeds `threshold_pps`, by an
// estimate that holds while the link's rate changes.
bool has_own_excess(const Tally& tally, const DirectedLink& link, double threshold_pps);

// Returns the edge links on which repeated packets left the alliance before they reentered on
// `link`.
std::set<DirectedLink> find_exits_of_copies(const Tally& tally, const DirectedLink& link);

}  // namespace bifrost
