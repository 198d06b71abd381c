// A link's match of one sample, with the member that sent or received that sample.
#pragma once

#include <vector>

#include "evidence/round_result.h"

namespace bifrost {

struct LinkMatch {
  const LinkObservation* observation = nullptr;
  // Unset if the sample entered or left the alliance here. At an IXP, it differs between samples.
  Asn peer_asn = observation->peer_asn;

  const DirectedLink& get_link() const { return observation->link; }
  Asn get_asn() const { return observation->link.asn; }
  bool is_inbound() const { return observation->is_inbound(); }
  bool is_edge() const { return peer_asn == Asn{} && observation->is_edge(); }
  bool is_peer_link(Direction direction, Asn peer) const {
    return !is_edge() && get_link().direction == direction && peer_asn == peer;
  }
};

using LinkMatches = std::vector<LinkMatch>;

}  // namespace bifrost
