// The links that a flood crosses between its entries and the victim.
#pragma once

#include "evidence/link_confirmer.h"

namespace bifrost {

struct ConfirmedLink {
  // From the latest round with a match, without its samples. A member link on which the samples
  // entered is external. An IXP port has the peer with the most samples, unless they entered there.
  std::unique_ptr<LinkObservation> observation;
  Confirmation confirmation;
};

// Returns the links that are confirmed by the samples of `entries`.
std::vector<ConfirmedLink> find_path(const EvidenceWindow& window,
                                     const std::set<DirectedLink>& entries);

}  // namespace bifrost
