// Several limits count the same packets if those cross both of their links, or match both of their
// vectors. The samples show to which extent, so that rates and shares count each packet once.
#pragma once

#include "incident/planning/lease_set.h"
#include "incident/sampling/sample_stream.h"

namespace bifrost {

// Such a link also carries packets that entered the alliance elsewhere.
bool has_transit(const DirectedLink& link, wire::Placement placement);
// Also true for an IXP port or a member link that the rounds of `streams` show.
bool has_transit(std::span<SampleStream* const> streams, const DirectedLink& link,
                 wire::Placement placement);

// The packets of one rule that enter the alliance at its link, and not before.
struct OwnTraffic {
  double delivered_pps = 0;
  double fraction = 0;  // Of the rule's packets on that link.
};

// Uses only the latest rounds that have enough samples, and so follows a change within a round.
// Absent if `window` has too few.
std::optional<OwnTraffic> measure_own_traffic(const EvidenceWindow& window, const LimitKey& key);

// Sets the `overlaps` of each of `limits`. The victim's own stream is the first of `streams`.
void measure_overlaps(std::span<SampleStream* const> streams, const LeaseSet& leases,
                      const LinkCounts& counts, TimePoint now, DesiredLimits& limits);

// Returns the peak rate of the flood, before any limit, whose share the rule of `key` must pass.
// That is `judged_pps`, plus the floods of the other limits whose packets also have to pass it.
double sum_traversing_pps(const LeaseSet& leases, const LimitKey& key, double judged_pps,
                          bool includes_other_vectors);

}  // namespace bifrost
