#include "dataplane/flowspec_data_plane.h"

#include <algorithm>

namespace bifrost {
namespace {

// Allowance for a router to act on an expired hold timer and to update its hardware.
constexpr Duration kRouterRemovalDelay = 20s;

void announce_changes(BgpSession& session, const FlowRoutes& previous, const FlowRoutes& routes) {
  for (const bool is_limit : {false, true}) {
    for (const auto& [nlri, action] : routes) {
      const auto entry = previous.find(nlri);
      if (action.has_value() == is_limit && (entry == previous.end() || entry->second != action)) {
        session.announce_flow(nlri, action);
      }
    }
  }
}

}  // namespace

DataPlaneTraits FlowSpecDataPlane::get_traits() const {
  return {.is_router_wide = true,
          .confirms_rules = false,
          .removal_delay = config_.max_hold_time + kRouterRemovalDelay,
          .features = get_flowspec_features(config_.routes),
          .get_rule_cost = count_required_routes};
}

void FlowSpecDataPlane::start(AvailabilityHandler on_change) {
  on_change_ = std::move(on_change);
  const BgpOpen open{.asn = config_.local_asn,
                     .hold_time = config_.hold_time,
                     .router_id = config_.router_id,
                     .has_four_octet_asn = true,
                     .has_ipv4_flowspec = true,
                     .has_ipv6_flowspec = true};
  for (const BgpRouter& router : config_.routers) {
    sessions_.emplace_back(loop_, open, config_.max_hold_time, router, create_stream_,
                           std::bind_front(&FlowSpecDataPlane::handle_session_change, this));
  }
}

void FlowSpecDataPlane::handle_session_change(BgpSession& session, const Result<>& state) {
  if (std::ranges::none_of(sessions_, &BgpSession::is_established)) {
    rules_.clear();
    routes_.clear();
    callbacks_.clear();
    return on_change_(state);
  }
  if (state) {
    // After a freeze, this can run before the enforcer has removed the expired rules.
    are_routes_stale_ |= std::erase_if(rules_, [this](const auto& entry) {
                           return entry.second.expiry <= loop_.now();
                         }) > 0;
    update_routes(&session);
    announce_changes(session, {}, routes_);
  }
  if (std::vector warnings = list_warnings(); state || warnings != reported_warnings_) {
    reported_warnings_ = std::move(warnings);
    on_change_({});
  }
}

std::vector<std::string> FlowSpecDataPlane::list_warnings() const {
  std::vector<std::string> warnings;
  for (const BgpSession& session : sessions_) {
    const auto is_unannounced = [&](const auto& entry) {
      return !session.can_announce(entry.first.filter.destination.address.is_ipv6);
    };
    if (!session.is_established()) {
      warnings.push_back(session.describe_failure());
    } else if (std::ranges::any_of(rules_, is_unannounced)) {
      warnings.push_back(
          fmt::format("router {} lacks limits, because its session has no {} FlowSpec",
                      session.get_router_address(), session.can_announce(false) ? "IPv6" : "IPv4"));
    }
  }
  return warnings;
}

std::string FlowSpecDataPlane::describe_bypass(const RuleMatch& match) const {
  const auto rule = rules_.find(match);
  return rule == rules_.end() ? "" : describe_route_excess(rule->second);
}

void FlowSpecDataPlane::set_rule(const Rule& rule, Callback on_done) {
  const TrafficFilter& filter = rule.match.filter;
  Result<> result;
  if (can_announce(filter)) {
    const auto previous = rules_.find(rule.match);
    are_routes_stale_ |= previous == rules_.end() || previous->second.rate != rule.rate ||
                         previous->second.classes != rule.classes ||
                         previous->second.bit_rate != rule.bit_rate ||
                         previous->second.mean_length != rule.mean_length;
    rules_[rule.match] = rule;
  } else {
    result = make_error(ErrorCode::kUnavailable, "no router accepts {} FlowSpec",
                        filter.destination.address.is_ipv6 ? "IPv6" : "IPv4");
  }
  post_callback([result, on_done = std::move(on_done)] { on_done(result); });
}

void FlowSpecDataPlane::remove_rule(const RuleMatch& match, Callback on_done) {
  are_routes_stale_ |= rules_.erase(match) > 0;
  post_callback([on_done = std::move(on_done)] { on_done({}); });
}

void FlowSpecDataPlane::list_rules(ListCallback on_done) {
  are_routes_stale_ |= std::erase_if(rules_, [this](const auto& entry) {
                         return !can_announce(entry.first.filter);
                       }) > 0;
  std::vector<Rule> rules;
  rules.reserve(rules_.size());
  for (const auto& [match, rule] : rules_) rules.push_back(rule);
  post_callback([rules = std::move(rules), on_done = std::move(on_done)] { on_done(rules); });
}

bool FlowSpecDataPlane::can_announce(const TrafficFilter& filter) const {
  return std::ranges::any_of(sessions_, [&](const auto& session) {
    return session.can_announce(filter.destination.address.is_ipv6);
  });
}

// An exemption is announced before its limit and withdrawn after it, so no rule is ever wider than
// its filter. A new route precedes the withdrawal of the one that it replaces, if both fit.
void FlowSpecDataPlane::update_routes(const BgpSession* skipped_session) {
  if (!std::exchange(are_routes_stale_, false)) return;
  const FlowRoutes previous = std::exchange(routes_, build_flow_routes(rules_, config_.routes));
  std::vector<FlowNlri> withdrawals;
  for (const bool is_limit : {true, false}) {
    for (const auto& [nlri, action] : previous) {
      if (action.has_value() == is_limit && !routes_.contains(nlri)) withdrawals.push_back(nlri);
    }
  }
  const bool announces_first =
      routes_.size() + withdrawals.size() <= config_.routes.max_route_count;
  for (BgpSession& session : sessions_) {
    if (&session == skipped_session) continue;
    if (announces_first) announce_changes(session, previous, routes_);
    for (const FlowNlri& nlri : withdrawals) session.withdraw_flow(nlri);
    if (!announces_first) announce_changes(session, previous, routes_);
  }
}

void FlowSpecDataPlane::post_callback(std::function<void()> callback) {
  if (callbacks_.empty()) {
    callback_timer_ = loop_.schedule(0s, [this] {
      update_routes();
      for (const auto& queued_callback : std::exchange(callbacks_, {})) queued_callback();
    });
  }
  callbacks_.push_back(std::move(callback));
}

}  // namespace bifrost
