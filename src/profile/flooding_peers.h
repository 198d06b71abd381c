// Decides which peers of an IXP port send a flood. A flood can copy every header of a peer's
// clients, so only the rates tell the peers apart.
#pragma once

#include <span>
#include <vector>

#include "proto/probe.pb.h"

namespace bifrost {

// The rate above the peer's own ceiling, or 0.
double get_surplus_pps(const wire::PeerRate& peer);

// Returns the peers that have risen the most, until the others fit `allowance_pps`. Beside a flood
// that has most of the surplus, a rise that a crowd explains is left out even if it does not fit.
// A peer within its own ceiling is never selected.
std::vector<wire::PeerRate> select_flooding_peers(std::span<const wire::PeerRate> peers,
                                                  double allowance_pps);

}  // namespace bifrost
