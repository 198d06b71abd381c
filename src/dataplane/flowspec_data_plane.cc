#include "dataplane/flowspec_data_plane.h"

#include <algorithm>
#include <ranges>

namespace bifrost {

DataPlaneTraits FlowSpecDataPlane::get_traits() const {
  DataPlaneTraits traits{.is_router_wide = true,
                         .confirms_rules = false,
                         .removal_delay = config_.get_removal_delay(),
                         .features = get_flowspec_features(config_.routes),
                         .get_rule_cost = count_required_routes};
  for (const auto& [name, scope] : config_.scopes) {
    for (const LinkId& link : scope.links)
      traits.scopes[link] = {.name = name, .has_directions = scope.interface_set.has_value()};
  }
  for (const LinkId& link : list_link_ids(config_.redirects))
    traits.scopes[link] = {.name = link, .is_redirect = true};
  return traits;
}

std::optional<std::vector<LinkId>> FlowSpecDataPlane::list_links() const {
  if (config_.scopes.contains({})) return std::nullopt;
  return list_link_ids(get_traits().scopes);
}

void FlowSpecDataPlane::start(AvailabilityHandler on_change) {
  on_change_ = std::move(on_change);
  for (const FlowSpecRouter& router : config_.routers) {
    sessions_.push_back(
        {router,
         std::make_unique<BgpSession>(
             loop_, config_.local_asn, config_.router_id, config_.timers, router.peer,
             create_stream_, std::bind_front(&FlowSpecDataPlane::handle_session_change, this))});
  }
}

void FlowSpecDataPlane::handle_session_change(const Result<>& state) {
  if (std::ranges::none_of(sessions_, &BgpSession::is_established, &Session::bgp)) {
    rules_.clear();
    routes_.clear();
    callbacks_.clear();
    end_of_rib_timer_.cancel();
    return on_change_(state);
  }
  if (state) {
    // After a freeze, this can run before the enforcer has removed the expired rules.
    std::erase_if(rules_, [this](const auto& entry) { return entry.second.expiry <= loop_.now(); });
    are_routes_stale_ = true;
    update_routes();
  }
  report_availability(state.has_value());
}

void FlowSpecDataPlane::report_availability(bool has_new_session) {
  if (std::vector warnings = list_warnings(); has_new_session || warnings != reported_warnings_) {
    reported_warnings_ = std::move(warnings);
    on_change_({});
  }
}

std::vector<std::string> FlowSpecDataPlane::list_warnings() const {
  std::vector<std::string> warnings;
  for (const Session& session : sessions_) {
    const FlowSpecFamilies families = session.bgp->get_families();
    const auto is_unannounced = [&](const RuleMatch& match) {
      return is_addressed(session, match) &&
             !families[match.filter.destination.address.is_ipv6].is_enabled;
    };
    const auto lacks_path_ids = [&](const FlowSpecFamily& family) {
      return session.router.peer.offers_add_path && family.is_enabled && !family.has_path_ids;
    };
    if (!session.bgp->is_established()) {
      warnings.push_back(session.bgp->describe_failure());
    } else if (const std::set rejected = session.bgp->list_rejected_destinations();
               !rejected.empty()) {
      warnings.push_back(fmt::format(
          "router {} lacks limits for {} destinations, such as {}, whose routes reset its session",
          session.router.peer.address, rejected.size(), *rejected.begin()));
    } else if (std::ranges::any_of(rules_ | std::views::keys, is_unannounced)) {
      warnings.push_back(
          fmt::format("router {} lacks limits, because its session has no {} FlowSpec",
                      session.router.peer.address, families[0].is_enabled ? "IPv6" : "IPv4"));
    } else if (std::ranges::any_of(families, lacks_path_ids)) {
      warnings.push_back(
          fmt::format("router {} has add_path = true, but does not receive several FlowSpec paths",
                      session.router.peer.address));
    }
  }
  return warnings;
}

std::string FlowSpecDataPlane::describe_bypass(const RuleMatch& match) const {
  const auto rule = rules_.find(match);
  if (rule == rules_.end()) return "";
  std::vector<std::string> parts{describe_route_excess(rule->second)};
  if (has_raised_route(match)) {
    parts.emplace_back(
        "another scope needs the same route with a higher rate, which applies without add_path");
  }
  if (!list_shadowing_redirects(match, rules_, config_).empty()) {
    parts.emplace_back(
        "each redirected destination within it has the rate again, or no limit beyond max_rules");
  }
  if (std::ranges::any_of(sessions_, [&](const Session& session) {
        return session.bgp->list_rejected_destinations().contains(match.filter.destination);
      })) {
    parts.emplace_back("a router has rejected a route for its destination");
  }
  std::erase(parts, "");
  return fmt::to_string(fmt::join(parts, "; "));
}

bool FlowSpecDataPlane::has_raised_route(const RuleMatch& match) const {
  const auto scope = routes_.find({match.direction, match.link});
  if (scope == routes_.end()) return false;
  const std::vector<Prefix>& sources = match.filter.pattern.sources;
  const auto route = scope->second.find(
      encode_flow_nlri(partition_flow_filter(match.filter).front(),
                       sources.empty() ? std::nullopt : std::optional(sources.front())));
  if (route == scope->second.end()) return false;
  return std::ranges::any_of(sessions_, [&](const Session& session) {
    const auto shared = session.bgp->get_table().find({route->first});
    return is_addressed(session, match) && shared != session.bgp->get_table().end() &&
           shared->second.rate != route->second.rate;
  });
}

void FlowSpecDataPlane::set_rule(const Rule& rule, Callback on_done) {
  const Result<> result = check_match(rule.match);
  if (result) {
    const auto previous = rules_.find(rule.match);
    are_routes_stale_ |= previous == rules_.end() || previous->second.rate != rule.rate ||
                         previous->second.classes != rule.classes ||
                         previous->second.bit_rate != rule.bit_rate ||
                         previous->second.mean_length != rule.mean_length;
    rules_[rule.match] = rule;
  }
  post_callback([result, on_done = std::move(on_done)] { on_done(result); });
}

void FlowSpecDataPlane::remove_rule(const RuleMatch& match, Callback on_done) {
  are_routes_stale_ |= rules_.erase(match) > 0;
  post_callback([on_done = std::move(on_done)] { on_done({}); });
}

void FlowSpecDataPlane::list_rules(ListCallback on_done) {
  are_routes_stale_ |=
      std::erase_if(rules_, [this](const auto& entry) { return !check_match(entry.first); }) > 0;
  std::vector<Rule> rules;
  rules.reserve(rules_.size());
  for (const auto& [match, rule] : rules_) rules.push_back(rule);
  post_callback([this, rules = std::move(rules), on_done = std::move(on_done)] {
    on_done(rules);
    // The enforcer sets the missing rules in its next step. End-of-RIB follows at once, so that
    // even a process that is about to crash removes the stale routes.
    end_of_rib_timer_ = loop_.schedule(1ms, [this] {
      update_routes();
      for (const Session& session : sessions_) session.bgp->send_end_of_rib();
    });
  });
}

bool FlowSpecDataPlane::is_addressed(const Session& session, const RuleMatch& match) const {
  return config_.redirects.contains(match.link) || session.router.has_scope(match.link);
}

Result<> FlowSpecDataPlane::check_match(const RuleMatch& match) const {
  const bool is_ipv6 = match.filter.destination.address.is_ipv6;
  const char* family = is_ipv6 ? "IPv6" : "IPv4";
  const auto redirect = config_.redirects.find(match.link);
  if (redirect == config_.redirects.end() && !config_.scopes.contains(match.link))
    return make_input_error("the link is in none of dataplane.scopes");
  if (redirect != config_.redirects.end() && !redirect->second.get_action(is_ipv6))
    return make_input_error("the redirect to link {} has no {} next hop", match.link, family);
  if (std::ranges::any_of(sessions_, [&](const Session& session) {
        return is_addressed(session, match) && session.bgp->get_families()[is_ipv6].is_enabled;
      })) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "no router{} accepts {} FlowSpec",
                    match.link.value.empty() ? "" : " for " + match.link.value, family);
}

void FlowSpecDataPlane::update_routes() {
  if (!std::exchange(are_routes_stale_, false)) return;
  routes_ = build_scope_routes(rules_, config_);
  for (const Session& session : sessions_) {
    session.bgp->set_table(
        build_session_table(routes_, config_, session.router, session.bgp->get_families()),
        config_.routes.max_route_count);
  }
}

void FlowSpecDataPlane::post_callback(std::function<void()> callback) {
  if (callbacks_.empty()) {
    callback_timer_ = loop_.schedule(0s, [this] {
      update_routes();
      for (const auto& queued_callback : std::exchange(callbacks_, {})) queued_callback();
      if (std::ranges::any_of(sessions_, &BgpSession::is_established, &Session::bgp))
        report_availability(false);
    });
  }
  callbacks_.push_back(std::move(callback));
}

}  // namespace bifrost
