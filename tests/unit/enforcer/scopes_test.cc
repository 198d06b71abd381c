#include <gmock/gmock.h>

#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class ScopesTest : public MemberFixture {
 protected:
  ScopesTest() {
    probes_.links.push_back({.id = {"scrubber"},
                             .kind = wire::LINK_KIND_SCRUBBER,
                             .enforcer_name = "0",
                             .owner_asn = kIngress});
    router_.traits = {.is_router_wide = true,
                      .confirms_rules = false,
                      .scopes = {{{"edge"}, {{"east"}}},
                                 {{"transit"}, {{"east"}}},
                                 {{"customer"}, {{"west"}}},
                                 {{"scrubber"}, {.name = {"scrubber"}, .is_redirect = true}}}};
  }

  wire::LeaseStatus order_limit(const char* link) {
    wire::Order order = make_order();
    get_limit(order).set_link(link);
    return place_order(order);
  }

  wire::Order make_redirect(const char* destination = "198.18.4.1") {
    wire::Order order = make_order(destination, 0);
    get_limit(order).set_link("scrubber");
    get_limit(order).set_direction(wire::DIRECTION_OUT);
    get_limit(order).set_placement(wire::PLACEMENT_REDIRECT);
    get_limit(order).mutable_filter()->set_vector(wire::VECTOR_ANY);
    return order;
  }

  // The new process finds no rule, as on a BGP session, and reaches no manager.
  void restart_enforcer(Duration downtime = {}) {
    kill_enforcer();
    router_.get_rules().clear();
    loop_.run_for(downtime);
    enforcer_.emplace(loop_, network_.get_transport(enforcer_node_), router_, max_rules_);
    enforcer_->attach_decision_storage(stored_decisions_, [](auto&&...) {});
    store_leases();
    loop_.run_for(kSettleTime);
  }

  void store_leases() {
    enforcer_->attach_lease_storage(stored_leases_,
                                    [this](const auto& leases) { stored_leases_ = leases; });
  }

  wire::StoredLeases stored_leases_;
};

TEST_F(ScopesTest, EachScopeHasItsOwnRuleAndRevocation) {
  start_member();
  const wire::LeaseStatus east = order_limit("edge");
  const wire::LeaseStatus west = order_limit("customer");
  EXPECT_THAT(east.other_affected_links(), testing::ElementsAre("transit"));
  EXPECT_TRUE(west.other_affected_links().empty());
  EXPECT_EQ(count_rules(), 2);
  EXPECT_EQ(revoke_lease(west).value().leases.size(), 1);
  EXPECT_EQ(order_limit("edge").state(), wire::LEASE_STATE_ANNOUNCED);
  EXPECT_EQ(get_only_rule().match.link.value, "east");
  EXPECT_EQ(get_only_rule().rate.pps, 500);
}

TEST_F(ScopesTest, OnlyTheOwnMemberOrdersARedirect) {
  start_member();
  EXPECT_EQ(place_order(make_redirect("198.18.0.1")).refusal(), wire::REFUSAL_FORBIDDEN);
  requester_ = kIngress;
  EXPECT_EQ(place_order(make_redirect("198.18.0.1")).refusal(), wire::REFUSAL_FORBIDDEN);
  const std::vector<std::function<void(wire::Limit&)>> changes = {
      [](auto& limit) { limit.set_link("edge"); },
      [](auto& limit) { limit.set_direction(wire::DIRECTION_IN); },
      [](auto& limit) { limit.mutable_filter()->set_vector(wire::VECTOR_UDP); },
      [](auto& limit) { limit.set_placement(wire::PLACEMENT_INGRESS); }};
  for (const auto& change : changes) {
    wire::Order order = make_redirect();
    change(get_limit(order));
    EXPECT_EQ(place_order(order).state(), wire::LEASE_STATE_REFUSED);
  }
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(place_order(make_redirect()).state(), wire::LEASE_STATE_ANNOUNCED);
  EXPECT_EQ(get_only_rule().match.link.value, "scrubber");
  EXPECT_EQ(probes_.evaluation_count, 0);
  loop_.run_for(kDefaultLeaseLifetime);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(ScopesTest, DataPlaneWithoutTheRedirectRefusesItAndWarns) {
  router_.traits = {};
  start_member();
  requester_ = kIngress;
  EXPECT_EQ(place_order(make_redirect()).refusal(), wire::REFUSAL_UNSUPPORTED);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_THAT(get_service().list_enforcers().at(0).warnings,
              testing::ElementsAre(testing::HasSubstr("dataplane.redirects")));
}

TEST_F(ScopesTest, RestartedEnforcerRestoresRecentLeasesWithTheirExpiry) {
  start_member();
  store_leases();
  wire::Order order = make_order();
  get_limit(order).set_mean_length(44);
  place_order(order);
  const Rule rule = get_only_rule();
  loop_.run_for(30s);
  restart_enforcer(9s);
  EXPECT_EQ(get_only_rule().match, rule.match);
  EXPECT_EQ(get_only_rule().rate, rule.rate);
  EXPECT_EQ(get_only_rule().mean_length, 44);
  EXPECT_LE(get_only_rule().expiry, rule.expiry);
  EXPECT_GT(get_only_rule().expiry, rule.expiry - 10ms);
  loop_.run_for(1s);
  restart_enforcer(LeaseSnapshot::kMaxAge);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(ScopesTest, OutdatedSnapshotRestoresNoRevokedLeaseAndNoRedirectAsALimit) {
  start_member();
  store_leases();
  const wire::LeaseStatus lease = order_limit("edge");
  requester_ = kIngress;
  place_order(make_redirect());
  loop_.run_for(1s);
  const wire::StoredLeases outdated = stored_leases_;
  ASSERT_EQ(outdated.leases_size(), 2);
  ASSERT_TRUE(revoke_lease(lease));
  stored_leases_ = outdated;
  router_.traits.scopes.clear();
  restart_enforcer();
  EXPECT_EQ(count_rules(), 0);
}

}  // namespace
}  // namespace bifrost
