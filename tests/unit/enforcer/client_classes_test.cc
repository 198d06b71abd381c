#include "lease/lease.h"
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class ClientClassesTest : public MemberFixture {
 protected:
  wire::Order make_classified_order(const std::vector<Prefix>& sources) {
    wire::Order order = make_order();
    wire::Limit limit = get_limit(order);
    limit.set_link(link_);
    *limit.mutable_filter() = to_wire(filter_);
    limit.mutable_classes()->set_verified_pps(2000);
    limit.mutable_classes()->set_retransmitted_pps(1000);
    set_ordered_limit(*order.mutable_limits(0), limit);
    if (!sources.empty()) *order.mutable_verified_sources() = encode_source_networks(sources);
    return order;
  }

  const Prefix first_ = *parse_prefix("203.0.113.0/24");
  const Prefix second_ = *parse_prefix("192.0.2.0/24");
  TrafficFilter filter_{*parse_prefix("198.18.0.1"), wire::VECTOR_TCP_SYN};
  std::string link_ = "edge";
};

TEST_F(ClientClassesTest, RenewalKeepsOrReplacesTheVerifiedSources) {
  start_member();
  const wire::LeaseStatus status = place_order(make_classified_order({first_, second_}));
  EXPECT_EQ(status.state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(status.limit().classes().verified_pps(), 2000);
  const std::string address = encode_source_networks({&first_, 1}).addresses();
  EXPECT_EQ(get_report().SerializeAsString().find(address), std::string::npos);
  place_order(make_classified_order({}));
  EXPECT_EQ(get_only_rule().classes, (ClientClasses{{1000}, {2000}, {first_, second_}}));
  place_order(make_classified_order({second_}));
  EXPECT_EQ(get_only_rule().classes, (ClientClasses{{1000}, {2000}, {second_}}));
}

TEST_F(ClientClassesTest, ListingWithoutVerifiedSourcesChangesNoRule) {
  filter_.pattern.tcp_window = 512;
  start_member();
  place_order(make_classified_order({first_}));
  router_.get_rules().begin()->second.classes.value().verified_sources.clear();
  loop_.run_for(6s);
  kill_enforcer();
  start_enforcer();
  loop_.run_for(6s);
  EXPECT_EQ(router_.set_count, 1);
  const Lease restored = from_wire(get_service().list_leases().at(0)).value();
  EXPECT_EQ(restored.match.filter, filter_);
  EXPECT_EQ(restored.classes, (ClientClasses{{1000}, {2000}}));
}

TEST_F(ClientClassesTest, RefusesRuleThatNeedsAMissingFeature) {
  router_.traits.features = kFeatureVerifiedClass;
  start_member();
  EXPECT_EQ(find_rule_support(get_report(), {"edge"}).features(), kFeatureVerifiedClass);
  const wire::LeaseStatus status = place_order(make_classified_order({first_}));
  EXPECT_EQ(status.refusal(), wire::REFUSAL_UNSUPPORTED);
  EXPECT_EQ(status.detail(), "the data plane does not support retransmitted_class");
  EXPECT_EQ(probes_.evaluation_count, 0);
}

TEST_F(ClientClassesTest, RouterThatLostAFeatureGetsNoWiderRule) {
  filter_.pattern.tcp_window = 512;
  start_member();
  place_order(make_classified_order({first_}));
  router_.set_available(false);
  loop_.run_for(kSettleTime);
  router_.get_rules().clear();
  router_.traits.features &= ~kFeatureTcpWindow;
  router_.set_available(true);
  loop_.run_for(3s);
  EXPECT_EQ(count_rules(), 0);
  EXPECT_EQ(get_service().list_leases().at(0).state(), wire::LEASE_STATE_PENDING);
  EXPECT_EQ(get_service().get_link_enforcer({"edge"}).rule_features, router_.traits.features);
}

TEST_F(ClientClassesTest, RefusesInvalidClassesAndSources) {
  start_member();
  EXPECT_EQ(place_order(make_classified_order({*parse_prefix("2001:db8::/48")})).refusal(),
            wire::REFUSAL_INVALID);
  EXPECT_FALSE(send_order(make_classified_order(std::vector(kMaxVerifiedSourceCount + 1, first_)))
                   .refusal()
                   .empty());
  filter_.vector = wire::VECTOR_UDP;
  EXPECT_EQ(place_order(make_classified_order({})).refusal(), wire::REFUSAL_INVALID);
}

TEST_F(ClientClassesTest, LeaseWithTheLowestTotalRateAppliesWhole) {
  start_member();
  place_order(make_classified_order({first_}));
  requester_ = kOtherVictim;
  for (const double rate_pps : {3400, 3600}) {
    wire::Order order = make_order();
    get_limit(order).set_rate_pps(rate_pps);
    place_order(order);
    EXPECT_EQ(get_only_rule().rate.pps, rate_pps < 3500 ? rate_pps : 500);
    EXPECT_EQ(get_only_rule().classes.has_value(), rate_pps > 3500);
  }
}

TEST_F(ClientClassesTest, RouterWideRuleSumsTheClassesOfItsLinks) {
  router_.traits.is_router_wide = true;
  start_member();
  place_order(make_classified_order({first_}));
  link_ = "customer";
  place_order(make_classified_order({first_, second_}));
  EXPECT_EQ(get_only_rule().classes, (ClientClasses{{2000}, {4000}, {first_, second_}}));
  EXPECT_TRUE(find_rule_support(get_report(), {link_}).is_router_wide());
}

TEST_F(ClientClassesTest, ReportNamesOnlyTheLinksWithAnotherDataPlane) {
  probes_.links[1].enforcer_name = "disconnected";
  router_.traits.features = 0;
  start_member();
  const wire::EnforcementReport report = get_report();
  EXPECT_TRUE(report.rule_support(0).links().empty());
  EXPECT_EQ(find_rule_support(report, {"transit"}).features(), 0);
  EXPECT_EQ(find_rule_support(report, {"customer"}).features(), kAllRuleFeatures);
}

TEST_F(ClientClassesTest, ReportKeepsTheFeaturesUntilARestartedEnforcerReachesItsRouter) {
  router_.traits.features = kFeatureSources;
  start_member();
  kill_enforcer();
  router_.traits.features = 0;
  router_.set_available(false);
  start_enforcer();
  EXPECT_EQ(find_rule_support(get_report(), {"edge"}).features(), kFeatureSources);
  router_.set_available(true);
  loop_.run_for(1s);
  EXPECT_EQ(find_rule_support(get_report(), {"edge"}).features(), 0);
}

}  // namespace
}  // namespace bifrost
