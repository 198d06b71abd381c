// The routes for published prefixes and for the members' versions.
#pragma once

#include "api/route.h"
#include "common/identifiers.h"

namespace bifrost {

void add_prefix_routes(std::vector<Route>& routes);
void add_roster_routes(std::vector<Route>& routes);

// Adds the roster version and the release of `peer`, a manager, if it has announced them.
void add_peer_versions(Manager& manager, const NodeId& peer, Json& json);

}  // namespace bifrost
