// Compares each link's traffic of one group with that link's earlier peak. A crowd raises all links
// alike, and a flood only its entries. See journal/verdict-gate.md.
#pragma once

#include <map>

#include "incident/sampling/link_counts.h"

namespace bifrost {

// A ceiling is twice the peak, plus a margin.
double get_earlier_peak_pps(std::optional<double> ceiling_pps);

// Before any limit.
struct LinkLoad {
  double unproven_pps = 0;
  double proven_pps = 0;
  double ceiling_pps = 0;
  bool needs_rule = false;

  // Returns the load as a multiple of the earlier peak.
  double get_growth() const;
};

using LinkLoads = std::map<DirectedLink, LinkLoad>;

// Returns the growth that the links with 95% of the earlier traffic have reached, or 1 if it is
// less.
// The part of the destination's `peak_pps` that `loads` lacks has not grown.
double find_common_growth(const LinkLoads& loads, double peak_pps);

// Returns the growth of the links that need no rule, or 1 if it is less.
double measure_client_growth(const LinkLoads& loads);

// Returns the unproven rate that would remain if no link exceeded `max_growth`.
double sum_capped_pps(const LinkLoads& loads, double max_growth);

// A rule passes at least its link's ceiling. Returns by how much that exceeds the links' parts of
// `available_pps`, if the other rules make up for it.
double sum_ceiling_excess_pps(const LinkLoads& loads, double available_pps);

}  // namespace bifrost
