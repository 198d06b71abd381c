// A driver's requests for its own member run only at its replica. If it lacks a probe or an
// enforcer that another replica reaches, that one must take over.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "common/link.h"
#include "proto/incident.pb.h"

namespace bifrost {

// Returns one element for each link of `local_asn` that the driver of `report` could not probe or
// limit: the link's probes, or its enforcer.
std::set<std::vector<NodeId>> list_missing_nodes(const wire::DriverReport& report, Asn local_asn,
                                                 std::span<const Link> links);

// Returns the enforcers of `local_asn` at which the driver of `report` renews a lease.
std::vector<NodeId> list_used_enforcers(const wire::DriverReport& report, Asn local_asn,
                                        std::span<const Link> links);

}  // namespace bifrost
