// A requester orders a limit for a whole IXP port. The hosting member applies it only to the peers
// that flood, by its own probe's counts, and tells the requester their names.
#pragma once

#include <vector>

#include "common/link.h"
#include "lease/lease.h"
#include "proto/probe.pb.h"

namespace bifrost {

wire::PeerScope to_wire(const PeerScope& scope);
// An invalid message gives the whole port.
PeerScope from_wire(const wire::PeerScope& message);

// True if the peers of `link` share the rule of a lease in `direction`.
inline bool has_several_peers(const Link& link, Direction direction) {
  return link.kind == wire::LINK_KIND_IXP && direction == wire::DIRECTION_IN;
}

// What a lease's rule limits so far.
struct CurrentPeerScope {
  PeerScope scope;
  // Present if the rule may drop packets before the probe counts them. It has no rate at first.
  std::optional<wire::HiddenDrops> hidden_drops;
};

// `peers` are the probe's rates of the lease's filter, in which an address may repeat. The current
// peers stay while none floods. The result is the whole port if a rule cannot list those that do.
PeerScope choose_peer_scope(const Lease& lease, std::span<const wire::PeerRate> peers,
                            const CurrentPeerScope& current = {});

// Adds the names of a live lease's `peer_scope`, which must then be cleared.
void name_limited_peers(const Link& link, wire::LeaseStatus& status);

// True if the lease of a named status spares the other peers of its link.
inline bool spares_other_peers(const wire::LeaseStatus& status) {
  return !status.peers().empty() && status.peers(0).share() == 0;
}

}  // namespace bifrost
