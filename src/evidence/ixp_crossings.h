// Members and non-members share an IXP port, so its far end is not known from the configuration.
// A sample that one member sent to an IXP and another received from one crossed between these two.
// Any other match on such a port is an entry or an exit.
#pragma once

#include "evidence/link_match.h"

namespace bifrost {

// Sets `peer_asn` of each of `matches` that is one end of such a crossing by `sample`. The other
// end is a match too, or the unobserved port of a member whose other matches require it.
void resolve_ixp_crossings(const RoundResult& round, uint32_t sample, LinkMatches& matches);

}  // namespace bifrost
