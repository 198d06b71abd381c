// The operator's choices for the links of one target, as a pure function of the override registers
// around it. A choice replaces the earlier ones for its link and its traffic.
#pragma once

#include <vector>

#include "catalog/target_table.h"

namespace bifrost {

using LinkOverride = wire::IncidentEvent::LinkOverride;

// In each function, `settings` are the override registers in effect that overlap `filter`.

// Returns the settings that no later one replaces for the traffic of `filter`, by link and then
// oldest first.
TargetTable::Entries list_effective_overrides(const TrafficFilter& filter,
                                              TargetTable::Entries settings);

// For display: the choices with their vectors, without those whose mode is automatic.
std::vector<LinkOverride> list_displayed_overrides(const TrafficFilter& filter,
                                                   const TargetTable::Entries& settings);

// For a driver: one per link and vector. The rules for `filter` also match the destinations inside
// it, so it gets their lifts, and their rates as MODE_AUTOMATIC with a lower bound in `rate_pps`.
std::vector<LinkOverride> resolve_link_overrides(const TrafficFilter& filter,
                                                 const TargetTable::Entries& settings);

// True if `later` lifts both legs of a link, and `earlier` orders or pins its requests.
bool lifts_request_order(const LinkOverride& later, const LinkOverride& earlier);

}  // namespace bifrost
