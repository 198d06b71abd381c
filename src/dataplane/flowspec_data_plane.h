// Announces rules to routers by BGP FlowSpec. A flow specification has no lifetime, so the enforcer
// is the BGP speaker itself: it withdraws a rule at its expiry, and if it dies or freezes, the end
// of the session does. Every router gets every rule. Available while any session is established.
#pragma once

#include <list>
#include <map>

#include "dataplane/bgp_session.h"
#include "dataplane/data_plane.h"
#include "dataplane/flowspec_routes.h"

namespace bifrost {

struct FlowSpecConfig {
  Asn local_asn;
  uint32_t router_id = 0;
  std::chrono::seconds hold_time = 9s;
  // For a router that refuses `hold_time`. With more, P3 would leave less than the default lease
  // lifetime.
  std::chrono::seconds max_hold_time = 30s;
  FlowRouteOptions routes;
  std::vector<BgpRouter> routers;
};

class FlowSpecDataPlane final : public DataPlane {
 public:
  FlowSpecDataPlane(EventLoop& loop, FlowSpecConfig config, BgpSession::StreamFactory create_stream)
      : loop_(loop), config_(std::move(config)), create_stream_(std::move(create_stream)) {}

  DataPlaneTraits get_traits() const override;
  void start(AvailabilityHandler on_change) override;
  std::vector<std::string> list_warnings() const override;
  std::string describe_bypass(const RuleMatch& match) const override;
  void set_rule(const Rule& rule, Callback on_done) override;
  void remove_rule(const RuleMatch& match, Callback on_done) override;
  void list_rules(ListCallback on_done) override;

 private:
  void handle_session_change(BgpSession& session, const Result<>& state);
  bool can_announce(const TrafficFilter& filter) const;
  void update_routes(const BgpSession* skipped_session = nullptr);
  void post_callback(std::function<void()> callback);

  EventLoop& loop_;
  FlowSpecConfig config_;
  BgpSession::StreamFactory create_stream_;
  AvailabilityHandler on_change_;
  std::list<BgpSession> sessions_;
  std::map<RuleMatch, Rule> rules_;
  FlowRoutes routes_;  // What every established session has announced, of its address families.
  std::vector<std::string> reported_warnings_;
  bool are_routes_stale_ = false;
  std::vector<std::function<void()>> callbacks_;
  Timer callback_timer_;
};

}  // namespace bifrost
