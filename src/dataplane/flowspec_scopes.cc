#include "dataplane/flowspec_scopes.h"

#include <ranges>

#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

using RedirectActions = std::map<Prefix, BgpCommunities>;  // By destination.

// Returns the action of the longest destination that contains `destination`.
BgpCommunities find_redirect(const RedirectActions& redirects, const Prefix& destination) {
  const RedirectActions::value_type* longest = nullptr;
  for (const auto& redirect : redirects) {
    if (redirect.first.contains(destination) &&
        (longest == nullptr || redirect.first.length > longest->first.length)) {
      longest = &redirect;
    }
  }
  return longest == nullptr ? BgpCommunities{} : longest->second;
}

// A router that receives a route directly passes it to nobody. A reflector's clients keep it within
// their AS, because the time for which another AS would keep it is unknown.
BgpCommunities get_session_communities(const FlowSpecConfig& config, const FlowSpecRouter& router) {
  BgpCommunities communities = config.communities;
  communities.standard.emplace(router.client_retention ? kNoExportCommunity
                                                       : kNoAdvertiseCommunity);
  communities.standard.emplace(kNoLlgrCommunity);
  return communities;
}

FlowAction get_higher_rate(const FlowAction& left, const FlowAction& right) {
  if (!left || !right) return std::nullopt;
  return left->units_per_s > right->units_per_s ? left : right;
}

// One path identifier serves the redirects of all scopes, so that each is one route.
constexpr uint32_t kRedirectPathId = UINT32_MAX;

}  // namespace

std::vector<Prefix> list_shadowing_redirects(const RuleMatch& match,
                                             const std::map<RuleMatch, Rule>& rules,
                                             const FlowSpecConfig& config) {
  std::vector<Prefix> destinations;
  if (match.direction != wire::DIRECTION_IN || config.redirects.contains(match.link)) return {};
  const Prefix& limited = match.filter.destination;
  for (const LinkId& link : config.redirects | std::views::keys) {
    for (auto redirect = rules.lower_bound({.link = link});
         redirect != rules.end() && redirect->first.link == link; ++redirect) {
      const Prefix& destination = redirect->first.filter.destination;
      if (destination == limited || !limited.contains(destination)) continue;
      const TrafficFilter copy = replace_destination(match.filter, destination);
      const auto precedes_copy = [&](const RuleMatch& other) {
        return other.link == match.link && other.direction == match.direction &&
               other.filter.destination.length > limited.length && contains(other.filter, copy);
      };
      if (std::ranges::none_of(rules | std::views::keys, precedes_copy))
        destinations.push_back(destination);
    }
  }
  return destinations;
}

ScopeRoutes build_scope_routes(const std::map<RuleMatch, Rule>& rules,
                               const FlowSpecConfig& config) {
  std::map<ScopeKey, std::map<RuleMatch, Rule>> limits;
  RedirectActions redirects;
  size_t required_count = 0;
  for (const auto& [match, rule] : rules) {
    required_count += count_required_routes(match.filter);
    const Prefix& destination = match.filter.destination;
    if (const auto redirect = config.redirects.find(match.link);
        redirect != config.redirects.end()) {
      redirects.emplace(destination,
                        redirect->second.get_action(destination.address.is_ipv6).value());
    } else {
      limits[{match.direction, match.link}].emplace(match, rule);
    }
  }
  // A copy has the whole rate, because the flood may go to either destination.
  for (const auto& [match, rule] : rules) {
    for (const Prefix& destination : list_shadowing_redirects(match, rules, config)) {
      const size_t count = count_required_routes(match.filter);
      if (required_count + count > config.routes.max_route_count) break;
      Rule copy = rule;
      copy.match.filter.destination = destination;
      if (limits[{match.direction, match.link}].emplace(copy.match, copy).second)
        required_count += count;
    }
  }
  // Each scope gets an equal part of the routes that remain for verified sources.
  const size_t spare_count =
      config.routes.max_route_count - std::min(config.routes.max_route_count, required_count);
  ScopeRoutes routes;
  for (const auto& [key, scope_rules] : limits) {
    FlowRouteOptions options = config.routes;
    options.max_route_count = spare_count / limits.size();
    for (const RuleMatch& match : scope_rules | std::views::keys) {
      options.max_route_count += count_required_routes(match.filter);
    }
    for (const auto& [nlri, rate] : build_flow_routes(scope_rules, options)) {
      routes[key][nlri] = {rate, key.direction == wire::DIRECTION_IN
                                     ? find_redirect(redirects, nlri.destination)
                                     : BgpCommunities{}};
    }
  }
  for (const LinkId& name : config.scopes | std::views::keys) {
    for (const auto& [destination, action] : redirects) {
      routes[{wire::DIRECTION_IN, name}][encode_flow_nlri({destination})].redirect = action;
    }
  }
  return routes;
}

FlowSpecTable build_session_table(const ScopeRoutes& routes, const FlowSpecConfig& config,
                                  const FlowSpecRouter& router, const FlowSpecFamilies& families) {
  const BgpCommunities session_communities = get_session_communities(config, router);
  FlowSpecTable table;
  std::set<FlowNlri> redirected_nlris;
  for (const auto& [key, scope_routes] : routes) {
    if (!router.has_scope(key.name)) continue;
    const auto scope = config.scopes.find(key.name);
    BgpCommunities communities = session_communities;
    communities += scope->second.communities;
    if (const auto& set = scope->second.interface_set) {
      communities.extended.insert(encode_interface_set(*set, key.direction));
    }
    const uint32_t path_id = 1 + 2 * std::distance(config.scopes.begin(), scope) + key.direction;
    for (const auto& [nlri, route] : scope_routes) {
      const FlowSpecFamily& family = families[nlri.is_ipv6()];
      if (!family.is_enabled) continue;
      // The scrubber's own output would be redirected if an outbound rule joined such a route.
      if (route.redirect != BgpCommunities{}) {
        redirected_nlris.insert(nlri);
      } else if (!family.has_path_ids && redirected_nlris.contains(nlri)) {
        continue;
      }
      FlowSpecPath path{nlri};
      if (family.has_path_ids)
        path.id = !route.rate && route.redirect != BgpCommunities{} ? kRedirectPathId : path_id;
      FlowSpecAttributes& attributes = table.try_emplace(path, route.rate).first->second;
      attributes.rate = get_higher_rate(attributes.rate, route.rate);
      (attributes.communities += communities) += route.redirect;
    }
  }
  return table;
}

}  // namespace bifrost
