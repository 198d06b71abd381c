// Combines the routes of several scopes into what one BGP session announces.
//
// BGP selects one path per filter. Unless the session has path identifiers (RFC 7911), the scopes
// that need the same filter therefore share a route, which has all their communities and the
// highest of their rates. Each router of those scopes applies that rate by itself.
//
// A router applies only the first matching route, and a redirect's route is the last for its
// destination. So every inbound route within that destination carries the redirect too. It also
// precedes the limits of wider destinations, so each of those gets a copy for the redirected one.
#pragma once

#include "dataplane/flowspec_config.h"

namespace bifrost {

struct ScopeRoute {
  FlowAction rate;
  BgpCommunities redirect;  // Empty for none.
};

struct ScopeKey {
  Direction direction = wire::DIRECTION_IN;
  LinkId name;
  auto operator<=>(const ScopeKey&) const = default;
};

using ScopeRoutes = std::map<ScopeKey, std::map<FlowNlri, ScopeRoute>>;

// Returns the redirected destinations within that of the inbound limit `match`, which need a copy
// of it. A rule in between that has all of its packets makes a copy unnecessary.
std::vector<Prefix> list_shadowing_redirects(const RuleMatch& match,
                                             const std::map<RuleMatch, Rule>& rules,
                                             const FlowSpecConfig& config);

// The link of each match is a scope's name or a key of `config.redirects`, which then has an action
// for the rule's address family.
ScopeRoutes build_scope_routes(const std::map<RuleMatch, Rule>& rules,
                               const FlowSpecConfig& config);

// Omits the address families that `families` lacks.
FlowSpecTable build_session_table(const ScopeRoutes& routes, const FlowSpecConfig& config,
                                  const FlowSpecRouter& router, const FlowSpecFamilies& families);

}  // namespace bifrost
