// A member link is observed if the probe at either end observes it. Two members may share several
// links, and each names them as it likes, so their ends can be paired only by circuit identifiers.
#pragma once

#include <functional>

#include "evidence/round_result.h"

namespace bifrost {

using LinkEnds = std::vector<const LinkObservation*>;
using ObservationPredicate = std::function<bool(const LinkObservation&)>;

// Returns one observation for each link between `asn` and `peer` that has anything to report in
// `direction`, as seen from `asn`, whose end is preferred. Returns nullopt if some link may have no
// end that is probed, has answered and satisfies `is_usable`.
std::optional<LinkEnds> select_link_ends(const RoundResult& round, Asn asn, Direction direction,
                                         Asn peer, const ObservationPredicate& is_usable);

}  // namespace bifrost
