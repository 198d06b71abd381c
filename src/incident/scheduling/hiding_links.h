// A limit that is not on a first entry drops the packets of the entries behind it. Any entry may be
// a reentry from a member that has just recovered. The victim's samples may also lack the packets
// that cross a limited link of its own member and leave on an unprobed one.
#pragma once

#include "common/link.h"
#include "incident/scheduling/observation_set.h"

namespace bifrost {

// Returns the limited links whose probes must be asked for samples. `own_links` are those of
// `local_asn`, the victim's member.
std::vector<DirectedLink> list_hiding_links(const ObservationSet& observations, Asn local_asn,
                                            std::span<const Link> own_links,
                                            bool has_recent_recovery);

}  // namespace bifrost
