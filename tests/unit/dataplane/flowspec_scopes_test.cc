#include <gmock/gmock.h>

#include "dataplane/flowspec_data_plane.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/dataplane/fake_peer.h"
#include "tests/unit/dataplane/test_rules.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string format_community(const Result<std::string>& bytes) {
  return bytes ? fmt::format("{:02x}", fmt::join(to_byte_span(*bytes), "")) : "invalid";
}

TEST(BgpCommunitiesTest, ParsesEachFormAndRejectsOverflow) {
  EXPECT_EQ(format_community(parse_community(" AS64512:666 ")), "fc00029a");
  EXPECT_EQ(format_community(parse_large_community("4200000000:1:2")), "fa56ea000000000100000002");
  EXPECT_EQ(format_community(parse_route_target("target:64512:70000")), "0002fc0000011170");
  EXPECT_EQ(format_community(parse_route_target("4200000000:7")), "0202fa56ea000007");
  EXPECT_EQ(format_community(parse_route_target("RT:192.0.2.1:7")), "0102c00002010007");
  for (const char* text : {"", ":", "1", "1:", "1:2:3", "65535:1", "1:65536", "1:-1", "1: 2"})
    EXPECT_FALSE(parse_community(text)) << text;
  for (const char* text : {"70000:70000", "192.0.2.1:65536", "2001:db8::1:1", "1:2:3", "x:1"})
    EXPECT_FALSE(parse_route_target(text)) << text;
  EXPECT_FALSE(parse_large_community("1:2"));
  EXPECT_FALSE(parse_interface_set("64512:16384"));
}

TEST(BgpCommunitiesTest, EncodesInterfaceSetsAndRedirects) {
  const InterfaceSet set = parse_interface_set("64512:5").value();
  EXPECT_EQ(format_community(encode_interface_set(set, wire::DIRECTION_IN)), "07020000fc004005");
  EXPECT_EQ(format_community(encode_interface_set(set, wire::DIRECTION_OUT)), "07020000fc008005");
  for (const auto& [target, expected] : {std::pair("64512:9", "8008fc0000000009"),
                                         {"192.0.2.1:9", "8108c00002010009"},
                                         {"70000:9", "8208000111700009"}}) {
    EXPECT_EQ(format_community(*encode_vrf_redirect(*parse_route_target(target)).extended.begin()),
              expected);
  }
  EXPECT_EQ(
      format_community(*encode_next_hop_redirect(*parse_address("192.0.2.9")).extended.begin()),
      "010cc00002090000");
  EXPECT_EQ(format_community(
                *encode_next_hop_redirect(*parse_address("2001:db8::9")).ipv6_extended.begin()),
            "000c20010db80000000000000000000000090000");
}

class FlowScopesTest : public testing::Test {
 protected:
  FlowScopesTest() {
    config_.scopes = {{{"east"}, {{{"e1"}, {"e2"}}, {.extended = {east_target_}}}},
                      {{"west"}, {{{"w1"}}, {.extended = {west_target_}}}}};
    config_.redirects[{"scrubber"}].ipv4_action = redirect_;
    config_.routers = {{{{"reflector", 0}, Asn{64512}}, 9s},
                       {{{"west-router", 1}, Asn{64512}}, std::nullopt, {{"west"}}}};
  }

  Rule& add_rule(const char* scope, const char* destination, double rate_pps,
                 Direction direction = wire::DIRECTION_IN) {
    Rule rule = make_rule(destination, loop_.now() + 60s);
    rule.match = {{scope}, direction, {rule.match.filter.destination, wire::VECTOR_UDP}};
    rule.rate = {rate_pps};
    if (rule.match.link.value == "scrubber") rule.match.filter.vector = wire::VECTOR_ANY;
    return rules_[rule.match] = rule;
  }

  std::vector<FlowSpecAttributes> list_routes(size_t router_index,
                                              bool has_path_ids = false) const {
    std::vector<FlowSpecAttributes> routes;
    for (const auto& [path, attributes] :
         build_session_table(build_scope_routes(rules_, config_), config_,
                             config_.routers[router_index], {{{true, has_path_ids}}})) {
      routes.push_back(attributes);
    }
    return routes;
  }

  static FlowSpecAttributes make_route(std::optional<float> pps, std::set<std::string> extended,
                                       std::string_view reach = kNoExportCommunity) {
    return {pps ? FlowAction({*pps, true}) : std::nullopt,
            {{std::string(reach), std::string(kNoLlgrCommunity)}, std::move(extended)}};
  }

  const std::string east_target_ = *parse_route_target("64512:1");
  const std::string west_target_ = *parse_route_target("64512:2");
  const BgpCommunities redirect_ = encode_vrf_redirect(*parse_route_target("64512:666"));
  SimulatedLoop loop_;
  FlowSpecConfig config_{Asn{64512}, 1, {}, {.uses_packet_rate = true}};
  std::map<RuleMatch, Rule> rules_;
};

TEST_F(FlowScopesTest, ScopesShareARouteOnlyWithoutPathIdentifiers) {
  add_rule("east", "198.18.0.1", 900);
  add_rule("west", "198.18.0.1", 100);
  add_rule("east", "198.18.0.2", 50);
  EXPECT_THAT(list_routes(0), ElementsAre(make_route(900, {east_target_, west_target_}),
                                          make_route(50, {east_target_})));
  EXPECT_THAT(list_routes(0, true),
              ElementsAre(make_route(900, {east_target_}), make_route(100, {west_target_}),
                          make_route(50, {east_target_})));
  EXPECT_THAT(list_routes(1), ElementsAre(make_route(100, {west_target_}, kNoAdvertiseCommunity)));
}

TEST_F(FlowScopesTest, LimitWithinARedirectRedirectsWhatItPasses) {
  const std::string action = *redirect_.extended.begin();
  add_rule("scrubber", "198.18.0.0/24", 1e9);
  add_rule("east", "198.18.0.1", 900);
  add_rule("east", "198.18.1.1", 50);
  EXPECT_THAT(list_routes(0),
              testing::UnorderedElementsAre(make_route({}, {east_target_, west_target_, action}),
                                            make_route(900, {east_target_, action}),
                                            make_route(50, {east_target_})));
}

TEST_F(FlowScopesTest, RedirectWithinALimitKeepsThatLimit) {
  const std::string action = *redirect_.extended.begin();
  add_rule("scrubber", "198.18.0.1", 1e9);
  add_rule("east", "198.18.0.0/24", 900);
  EXPECT_THAT(list_routes(0),
              testing::UnorderedElementsAre(make_route({}, {east_target_, west_target_, action}),
                                            make_route(900, {east_target_, action}),
                                            make_route(900, {east_target_})));
  // The host's own limit precedes that of its prefix, as it does without a redirect.
  add_rule("east", "198.18.0.1", 5000);
  EXPECT_THAT(list_routes(0), testing::Contains(make_route(5000, {east_target_, action})));
  EXPECT_EQ(list_routes(0).size(), 3);
}

TEST_F(FlowScopesTest, RedirectsOfAllScopesFitMaxRules) {
  config_.routes.max_route_count = 4;
  for (const char* host : {"198.18.0.1", "198.18.0.2", "198.18.0.3"})
    add_rule("scrubber", host, 1e9);
  EXPECT_EQ(list_routes(0, true).size(), 3);
  add_rule("east", "198.18.0.0/24", 900);
  EXPECT_EQ(list_routes(0, true).size(), 4);
}

TEST_F(FlowScopesTest, OutboundRuleNeverCarriesARedirect) {
  const InterfaceSet east{Asn{64512}, 1};
  const InterfaceSet west{Asn{64512}, 2};
  config_.scopes = {{{"east"}, {.interface_set = east}}, {{"west"}, {.interface_set = west}}};
  add_rule("east", "198.18.0.1", 900);
  add_rule("west", "198.18.0.1", 100, wire::DIRECTION_OUT);
  const std::string inbound = encode_interface_set(east, wire::DIRECTION_IN);
  const std::string outbound = encode_interface_set(west, wire::DIRECTION_OUT);
  EXPECT_THAT(list_routes(0), ElementsAre(make_route(900, {inbound, outbound})));
  add_rule("scrubber", "198.18.0.1", 1e9);
  for (const FlowSpecAttributes& route : list_routes(0))
    EXPECT_FALSE(route.communities.extended.contains(outbound));
  EXPECT_THAT(list_routes(0, true), testing::Contains(make_route(100, {outbound})));
}

TEST_F(FlowScopesTest, VerifiedSourcesOfAllScopesFitMaxRules) {
  config_.routes.max_route_count = 12;
  for (const char* scope : {"east", "west"}) {
    ClientClasses& classes = add_rule(scope, "198.18.0.1", 10).classes.emplace();
    classes.verified_rate = {100};
    for (int index = 0; index < 20; ++index)
      classes.verified_sources.push_back(*parse_prefix(fmt::format("10.0.{}.0/24", index)));
  }
  EXPECT_EQ(list_routes(0, true).size(), 12);
  EXPECT_EQ(list_routes(1).size(), 6);
}

TEST_F(FlowScopesTest, RemovalDelayCoversARestartAndAFrozenReflector) {
  EXPECT_EQ(config_.get_removal_delay(), 30s + 9s + 20s);
  config_.timers.max_hold_time = 9s;
  EXPECT_EQ(config_.get_removal_delay(), 9s + 10s + 500ms + 9s + 9s + 20s);
  config_.timers.restart_time = 0s;
  EXPECT_EQ(config_.get_removal_delay(), 9s + 9s + 20s);
}

TEST_F(FlowScopesTest, RuleNeedsASessionOfItsScopeAndDeclaresASharedRate) {
  config_.routers[0].peer.offers_add_path = true;
  std::array<FakePeer, 2> routers;
  FlowSpecDataPlane data_plane(loop_, config_, [&](const BgpRouter& router) {
    return routers[router.address.port].accept_stream();
  });
  data_plane.start([](const Result<>&) {});
  const auto establish_session = [&](FakePeer& router) {
    router.send_bytes(encode_bgp_open({Asn{64512}, 90s, 2, true, true, true}) +
                      encode_bgp_keepalive());
  };
  const auto set_rule = [&](const Rule& rule) {
    std::string error;
    data_plane.set_rule(
        rule, [&](const Result<>& result) { error = result ? "" : result.error().message; });
    loop_.run_for(1ms);
    return error;
  };
  const Rule east = add_rule("east", "198.18.0.1", 900);
  const Rule west = add_rule("west", "198.18.0.1", 100);
  establish_session(routers[1]);
  EXPECT_EQ(set_rule(east), "no router for east accepts IPv4 FlowSpec");
  EXPECT_THAT(set_rule(add_rule("", "198.18.0.1", 1)), HasSubstr("none of dataplane.scopes"));
  EXPECT_THAT(set_rule(add_rule("scrubber", "2001:db8::1", 1)), HasSubstr("no IPv6 next hop"));
  EXPECT_EQ(set_rule(west), "");
  establish_session(routers[0]);
  EXPECT_EQ(data_plane.describe_bypass(west.match), "");
  EXPECT_EQ(set_rule(east), "");
  EXPECT_EQ(data_plane.describe_bypass(east.match), "");
  EXPECT_THAT(data_plane.describe_bypass(west.match), HasSubstr("higher rate"));
  EXPECT_THAT(data_plane.list_warnings(), ElementsAre(HasSubstr("add_path")));
}

}  // namespace
}  // namespace bifrost
