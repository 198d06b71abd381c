// The first stage of planning: what the samples and counts show about one group on one link.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

wire::Placement get_placement(EntryKind kind);

bool is_catch_all_rule(const TrafficFilter& rule);

// A SYN that an outbound rule drops behind the victim's probe gets no answer, like one to a closed
// port.
bool has_outbound_syn_rule(const PlanInput& input);

// Returns `rule` with the current exempt sources.
TrafficFilter update_exemptions(TrafficFilter rule, const IncidentSettings& settings);

// Returns the count of the filter of `group` on `link`, with the packets of the earlier groups.
std::optional<LinkCount> count_filter(const LinkCounts& counts, const DirectedLink& link,
                                      std::span<const TrafficGroup> groups,
                                      const TrafficGroup& group, TimePoint now);

// Returns count_filter() without the packets of the earlier groups.
std::optional<LinkCount> count_group(const LinkCounts& counts, const DirectedLink& link,
                                     std::span<const TrafficGroup> groups,
                                     const TrafficGroup& group, TimePoint now);

// The sources' samples are taken at different points of the path, and each may miss some. A
// source whose samples are older than an earlier one's does not describe the current count.
double get_own_fraction(const PlanInput& input, const DirectedLink& link,
                        const TrafficFilter& filter);

// The counts of a link with transit change with that transit before its samples do. They keep a
// limit, but a new one rests on the entry's own samples.
double get_count_fraction(const PlanInput& input, const SampleStream& stream,
                          const ConfirmedEntry& entry, size_t group_index);

// Returns the sampled traffic of one group of `entry`, without the probe's counts.
LinkTraffic build_traffic(const PlanInput& input, const LeaseIndex& lease_index,
                          const SampleStream& stream, const ConfirmedEntry& entry,
                          size_t group_index);

// Returns each filter that has a lease, with what its rules drop and the current exempt sources.
std::vector<LimitedTraffic> list_limited_traffic(const IncidentSettings& settings,
                                                 const LeaseSet& leases, const LinkCounts& counts,
                                                 std::span<const TrafficGroup> groups,
                                                 TimePoint now);

LeaseIndex build_lease_index(const PlanInput& input);

}  // namespace bifrost
