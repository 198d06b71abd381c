// The settings of the FlowSpec back end, and the time for which its routes can outlast it.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "dataplane/bgp_communities.h"
#include "dataplane/bgp_session.h"
#include "dataplane/flowspec_routes.h"

namespace bifrost {

// The routers or interfaces at which the rules of some links apply.
struct FlowSpecScope {
  std::set<LinkId> links;
  BgpCommunities communities;
  std::optional<InterfaceSet> interface_set;
};

// The action that sends packets to one scrubber. Absent for a family that it cannot receive.
struct FlowSpecRedirect {
  std::optional<BgpCommunities> ipv4_action;
  std::optional<BgpCommunities> ipv6_action;

  const std::optional<BgpCommunities>& get_action(bool is_ipv6) const {
    return is_ipv6 ? ipv6_action : ipv4_action;
  }
};

struct FlowSpecRouter {
  BgpRouter peer;
  // Present for a route reflector: how long its clients keep its routes if it freezes or dies.
  std::optional<std::chrono::seconds> client_retention;
  std::set<LinkId> scope_names;  // Empty: the router gets the routes of all scopes.

  bool has_scope(const LinkId& name) const {
    return scope_names.empty() || scope_names.contains(name);
  }
};

struct FlowSpecConfig {
  Asn local_asn;
  uint32_t router_id = 0;
  BgpTimers timers;
  FlowRouteOptions routes;
  std::vector<FlowSpecRouter> routers;
  BgpCommunities communities;  // Of every route.
  // By name. The only scope has an empty name and no links if every rule applies everywhere.
  std::map<LinkId, FlowSpecScope> scopes = {{}};
  std::map<LinkId, FlowSpecRedirect> redirects;  // By scrubber link, which is no scope's name.

  // The longest time from a rule's expiry until no router applies it, if the enforcer and then
  // every route reflector freeze or die.
  Duration get_removal_delay() const;
};

}  // namespace bifrost
