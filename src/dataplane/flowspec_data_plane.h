// Announces rules to routers by BGP FlowSpec. A flow specification has no lifetime, so the enforcer
// is the BGP speaker itself: it withdraws a rule at its expiry, and if it dies or freezes, the end
// of the session does. Available while any session is established.
#pragma once

#include <map>

#include "dataplane/data_plane.h"
#include "dataplane/flowspec_scopes.h"

namespace bifrost {

class FlowSpecDataPlane final : public DataPlane {
 public:
  FlowSpecDataPlane(EventLoop& loop, FlowSpecConfig config, BgpSession::StreamFactory create_stream)
      : loop_(loop), config_(std::move(config)), create_stream_(std::move(create_stream)) {}

  DataPlaneTraits get_traits() const override;
  void start(AvailabilityHandler on_change) override;
  std::vector<std::string> list_warnings() const override;
  std::optional<std::vector<LinkId>> list_links() const override;
  std::string describe_bypass(const RuleMatch& match) const override;
  void set_rule(const Rule& rule, Callback on_done) override;
  void remove_rule(const RuleMatch& match, Callback on_done) override;
  void list_rules(ListCallback on_done) override;

 private:
  struct Session {
    const FlowSpecRouter& router;
    std::unique_ptr<BgpSession> bgp;
  };

  void handle_session_change(const Result<>& state);
  // Reports only a new session or changed warnings.
  void report_availability(bool has_new_session);
  bool is_addressed(const Session& session, const RuleMatch& match) const;
  // Fails unless an established session can announce the rule for `match`.
  Result<> check_match(const RuleMatch& match) const;
  bool has_raised_route(const RuleMatch& match) const;
  void update_routes();
  void post_callback(std::function<void()> callback);

  EventLoop& loop_;
  FlowSpecConfig config_;
  BgpSession::StreamFactory create_stream_;
  AvailabilityHandler on_change_;
  std::vector<Session> sessions_;
  std::map<RuleMatch, Rule> rules_;
  ScopeRoutes routes_;  // Those of `rules_`, unless they are stale.
  std::vector<std::string> reported_warnings_;
  bool are_routes_stale_ = false;
  std::vector<std::function<void()>> callbacks_;
  Timer callback_timer_;
  Timer end_of_rib_timer_;
};

}  // namespace bifrost
