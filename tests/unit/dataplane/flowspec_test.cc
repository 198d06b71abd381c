#include <gmock/gmock.h>

#include "dataplane/flowspec_data_plane.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/dataplane/fake_peer.h"
#include "tests/unit/dataplane/test_rules.h"

namespace bifrost {
namespace {

constexpr Asn kAsn{64512};
constexpr BgpOpen kRouterOpen{kAsn, 90s, 2, true, true, true};
// 10 s without flags, and the forwarding state of both families.
constexpr const char* kRestartCapability = "40 0a 00 0a 00 01 85 80 00 02 85 80";

std::string format_hex(std::string_view bytes) {
  return fmt::format("{:02x}", fmt::join(to_byte_span(bytes), " "));
}

std::string format_hex(const FlowNlri& nlri) {
  return format_hex(nlri.bytes);
}

Rule make_router_rule(const char* destination, TimePoint expiry) {
  Rule rule = make_rule(destination, expiry);
  rule.match.link = {};
  return rule;
}

// As on a direct session without scopes.
std::string encode_route(const FlowNlri& nlri, FlowAction rate) {
  return encode_flow_announcement(
      {nlri},
      {rate, {.standard = {std::string(kNoAdvertiseCommunity), std::string(kNoLlgrCommunity)}}},
      {});
}

std::string encode_withdrawal(const FlowNlri& nlri) {
  return encode_flow_withdrawal({nlri});
}

TEST(BgpMessageTest, EncodesFlowComponentsInTypeOrder) {
  EXPECT_EQ(
      format_hex(encode_flow_nlri({*parse_prefix("192.0.2.0/24"), wire::VECTOR_TCP_SYN, {}, 25})),
      "10 01 18 c0 00 02 03 81 06 05 81 19 09 01 02 c2 10");
  EXPECT_EQ(format_hex(encode_flow_nlri(
                {*parse_prefix("2001:db8::/33"), wire::VECTOR_DNS_RESPONSE, {}, {}, 1000})),
            "12 01 21 00 20 01 0d b8 00 03 81 11 06 81 35 0a 91 04 10");
  EXPECT_EQ(format_hex(encode_flow_nlri({*parse_prefix("192.0.2.1"), wire::VECTOR_FRAGMENT})),
            "0b 01 20 c0 00 02 01 0c 01 02 81 04");
}

TEST(BgpMessageTest, EncodesRangesAndExclusionsAsAlternatives) {
  const Prefix host = *parse_prefix("192.0.2.1");
  TrafficFilter filter{host, wire::VECTOR_UDP};
  filter.pattern.destination_ports = complement_ranges(FieldSet{{500, 500}});
  filter.pattern.source_ports = {{53, 53}, {100, 200}};
  filter.pattern.is_fragment = false;
  EXPECT_EQ(
      format_hex(encode_flow_nlri(filter)),
      "1c 01 20 c0 00 02 01 03 81 11 05 15 01 f3 93 01 f5 06 01 35 03 64 c5 c8 0c 03 02 c3 04");
  EXPECT_EQ(format_hex(encode_flow_nlri(
                {.destination = host, .pattern = {.excluded_protocols = {6, 17}}})),
            "0f 01 20 c0 00 02 01 03 05 05 03 07 45 10 83 12");
}

TEST(BgpMessageTest, LargestRouteHasTwoOctetLengths) {
  const Prefix host = *parse_prefix("2001:db8::1");
  TrafficFilter filter{host, wire::VECTOR_TCP_SYN, {}, {}, 300};
  filter.pattern = {
      .upper_layer_lengths = FieldRange{300, 400}, .tcp_flags = 0xc2, .is_fragment = false};
  for (uint16_t port = 1000; port <= 16'000; port += 1000) {
    filter.pattern.source_ports.push_back({port, static_cast<uint16_t>(port + 1)});
  }
  filter.pattern.destination_ports = filter.pattern.source_ports;
  const FlowNlri nlri = encode_flow_nlri(filter, host);
  ASSERT_EQ(nlri.bytes.size(), 2 + 0x103);
  EXPECT_THAT(format_hex(nlri), testing::StartsWith("f1 03 01 80"));
  EXPECT_THAT(format_hex(encode_withdrawal(nlri)),
              testing::HasSubstr("90 0f 01 08 00 02 85 f1 03"));
}

TEST(BgpMessageTest, EncodesPatternSoThatItPrecedesItsVector) {
  TrafficFilter filter{*parse_prefix("192.0.2.0/24"), wire::VECTOR_TCP_SYN};
  const std::string plain = encode_flow_nlri(filter).bytes;
  filter.pattern.tcp_flags = 0xc2;
  EXPECT_LT(encode_flow_nlri(filter).bytes.substr(1), plain.substr(1));
  filter.pattern.upper_layer_lengths = {20, 300};
  EXPECT_EQ(format_hex(encode_flow_nlri(filter, *parse_prefix("10.128.0.0/9"))),
            "1b 01 18 c0 00 02 02 09 0a 80 03 81 06 09 01 02 42 10 41 c2 c2 3d 0a 03 28 d5 01 40");
  EXPECT_EQ(format_hex(encode_flow_nlri({.destination = *parse_prefix("2001:db8::/32"),
                                         .pattern = {.protocol = kProtocolTcp, .tcp_flags = 0}},
                                        *parse_prefix("fc00::/7"))),
            "11 01 20 00 20 01 0d b8 02 07 00 fc 03 81 06 09 82 ff");
}

TEST(BgpMessageTest, ParsesOpenWithExtendedParameterLengths) {
  using namespace std::string_view_literals;
  const std::string_view body =
      "\x04\xfc\x00\x00\x5a\0\0\0\x02\xff\xff\x00\x09\x02\x00\x06\x01\x04\x00\x02\x00\x85"sv;
  EXPECT_EQ(parse_bgp_open(body).value(), (BgpOpen{kAsn, 90s, 2, false, false, true, true}));
  for (size_t size = 0; size < body.size(); ++size)
    EXPECT_FALSE(parse_bgp_open(body.substr(0, size)));
}

TEST(BgpMessageTest, DescribesNotificationsInWords) {
  EXPECT_EQ(parse_bgp_notification("\x06\x02\x04work").description,
            "the router sent notification 6/2, cease: administrative shutdown \"work\"");
  EXPECT_EQ(parse_bgp_notification("\x03\x63").description,
            "the router sent notification 3/99, UPDATE message error");
  EXPECT_EQ(parse_bgp_notification("\x63\x01").description, "the router sent notification 99/1");
}

TEST(BgpMessageTest, OpenRoundTripsAndTruncationsNeverParse) {
  EXPECT_TRUE(rc::check([](uint32_t asn, uint8_t hold_time_s, bool has_ipv4, bool has_ipv6,
                           bool is_extended, uint8_t modes) {
    BgpOpen open{Asn{asn}, 3s + 1s * hold_time_s, asn, true, has_ipv4, has_ipv6, is_extended};
    open.add_path_modes = {static_cast<uint8_t>(modes % 4), static_cast<uint8_t>(modes / 64)};
    const std::string bytes = encode_bgp_open(open);
    const std::string_view body = parse_bgp_message(bytes).value().value().body;
    RC_ASSERT(parse_bgp_open(body).value() == open);
    for (size_t size = 0; size < bytes.size(); ++size) {
      RC_ASSERT(!parse_bgp_message(bytes.substr(0, size)).value().has_value());
      RC_ASSERT(parse_bgp_open(body.substr(0, size)).has_value() == (size >= body.size()));
    }
  }));
}

class FlowSpecTest : public testing::Test {
 protected:
  void SetUp() override {
    data_plane_.start([this](const Result<>& state) {
      is_available_ = state.has_value();
      warnings_ = data_plane_.list_warnings();
    });
  }

  // Returns what the speaker sends once the session is established.
  static std::string establish_session(FakePeer& router, const BgpOpen& open = kRouterOpen) {
    router.send_bytes(encode_bgp_open(open));
    router.take_received_bytes();
    router.send_bytes(encode_bgp_keepalive());
    return router.take_received_bytes();
  }

  bool set_rule(const Rule& rule) {
    bool is_announced = false;
    data_plane_.set_rule(rule, [&](const Result<>& result) { is_announced = result.has_value(); });
    loop_.run_for(1ms);
    return is_announced;
  }

  SimulatedLoop loop_;
  std::array<FakePeer, 2> routers_;
  FlowSpecDataPlane data_plane_{
      loop_,
      {.local_asn = kAsn,
       .router_id = 1,
       .routers = {{{{"router", 0}, kAsn}}, {{{"router", 1}, kAsn}}}},
      [this](const BgpRouter& router) { return routers_[router.address.port].accept_stream(); }};
  bool is_available_ = false;
  std::vector<std::string> warnings_;
};

TEST_F(FlowSpecTest, AnnouncesEachRuleOncePerSession) {
  establish_session(routers_[0]);
  ASSERT_TRUE(is_available_);
  const Rule rule = make_router_rule("198.18.0.1", loop_.now() + 60s);
  const std::string announcement =
      encode_route(encode_flow_nlri(rule.match.filter), FlowRate{225 * 60});
  EXPECT_TRUE(set_rule(rule));
  EXPECT_TRUE(set_rule(rule));
  EXPECT_EQ(routers_[0].take_received_bytes(), announcement);
  EXPECT_EQ(establish_session(routers_[1]), announcement);

  routers_[0].close_connection();
  EXPECT_TRUE(is_available_);
  data_plane_.remove_rule(rule.match, [](const Result<>& result) { EXPECT_TRUE(result); });
  loop_.run_for(1ms);
  EXPECT_EQ(routers_[1].take_received_bytes(),
            encode_withdrawal(encode_flow_nlri(rule.match.filter)));
  loop_.run_for(1s);
  EXPECT_EQ(establish_session(routers_[0]), "");
  EXPECT_EQ(get_gauge("bgp_session_established", "", {{"router", "router:0"}}).Value(), 1);
}

TEST_F(FlowSpecTest, AnnouncesByteRateAgainWhenPacketLengthChanges) {
  establish_session(routers_[0]);
  Rule rule = make_router_rule("198.18.0.1", loop_.now() + 60s);
  for (const uint16_t mean_length : {1400, 20}) {
    rule.mean_length = mean_length;
    set_rule(rule);
    EXPECT_EQ(routers_[0].take_received_bytes(),
              encode_route(encode_flow_nlri(rule.match.filter),
                           FlowRate{225.0F * float(20 + mean_length)}));
  }
}

TEST_F(FlowSpecTest, ExemptionOutlastsItsLimit) {
  establish_session(routers_[0]);
  Rule rule = make_router_rule("198.18.0.1", loop_.now() + 60s);
  rule.match.filter.pattern.excluded_sources = {*parse_prefix("192.0.2.0/24")};
  const FlowNlri limit = encode_flow_nlri(rule.match.filter);
  const FlowNlri exemption = encode_flow_nlri(rule.match.filter, *parse_prefix("192.0.2.0/24"));
  set_rule(rule);
  EXPECT_EQ(routers_[0].take_received_bytes(),
            encode_route(exemption, {}) + encode_route(limit, FlowRate{225 * 60}));
  data_plane_.remove_rule(rule.match, [](const Result<>&) {});
  loop_.run_for(1ms);
  EXPECT_EQ(routers_[0].take_received_bytes(),
            encode_withdrawal(limit) + encode_withdrawal(exemption));
}

TEST_F(FlowSpecTest, EndOfRibFollowsTheRulesThatARestartedEnforcerSets) {
  EXPECT_THAT(format_hex(routers_[0].take_received_bytes()), testing::EndsWith(kRestartCapability));
  EXPECT_EQ(establish_session(routers_[0]), "");
  const Rule rule = make_router_rule("198.18.0.1", loop_.now() + 60s);
  set_rule(rule);
  loop_.run_for(1s);
  EXPECT_EQ(routers_[0].take_received_bytes(),
            encode_route(encode_flow_nlri(rule.match.filter), FlowRate{225 * 60}) +
                encode_end_of_rib(false) + encode_end_of_rib(true));
  EXPECT_THAT(format_hex(encode_end_of_rib(true)),
              testing::EndsWith("02 00 00 00 06 80 0f 03 00 02 85"));
}

TEST_F(FlowSpecTest, EndOfRibFollowsTheFirstListingAtOnce) {
  establish_session(routers_[0]);
  const Rule rule = make_router_rule("198.18.0.1", loop_.now() + 60s);
  Timer timer;
  data_plane_.list_rules([&](const std::vector<Rule>&) {
    timer = loop_.schedule(0s, [&] { data_plane_.set_rule(rule, [](const Result<>&) {}); });
  });
  loop_.run_for(5ms);
  EXPECT_EQ(routers_[0].take_received_bytes(),
            encode_route(encode_flow_nlri(rule.match.filter), FlowRate{225 * 60}) +
                encode_end_of_rib(false) + encode_end_of_rib(true));
  loop_.run_for(1s);
  EXPECT_EQ(routers_[0].take_received_bytes(), "");
}

TEST_F(FlowSpecTest, NewSessionGetsNoExpiredRule) {
  establish_session(routers_[0]);
  set_rule(make_router_rule("198.18.0.1", loop_.now() + 1s));
  loop_.run_for(1s);
  EXPECT_EQ(establish_session(routers_[1]), "");
}

TEST_F(FlowSpecTest, WarnsOfRefusedHoldTimeAndThenOffersTheLongest) {
  establish_session(routers_[0]);
  routers_[1].send_bytes(encode_bgp_notification({kBgpOpenError, kBgpUnacceptableHoldTime}));
  EXPECT_TRUE(is_available_);
  EXPECT_THAT(warnings_,
              testing::ElementsAre(testing::ContainsRegex("router:1.*unacceptable hold time")));
  loop_.run_for(1s);
  const std::string open = routers_[1].take_received_bytes();
  EXPECT_EQ(parse_bgp_open(parse_bgp_message(open).value().value().body).value().hold_time, 30s);
  EXPECT_THAT(format_hex(open), testing::Not(testing::HasSubstr(kRestartCapability)));
  EXPECT_GT(data_plane_.get_traits().removal_delay, 30s);
  establish_session(routers_[1]);
  EXPECT_TRUE(warnings_.empty());
}

TEST_F(FlowSpecTest, FailsRuleOfFamilyThatNoRouterAccepts) {
  BgpOpen open = kRouterOpen;
  open.has_ipv6_flowspec = false;
  establish_session(routers_[0], open);
  EXPECT_FALSE(set_rule(make_router_rule("2001:db8::1", loop_.now() + 60s)));
  EXPECT_EQ(routers_[0].take_received_bytes(), "");
}

TEST_F(FlowSpecTest, WarnsOfRouterThatLacksTheFamilyOfARule) {
  BgpOpen open = kRouterOpen;
  open.has_ipv6_flowspec = false;
  establish_session(routers_[0], kRouterOpen);
  establish_session(routers_[1], open);
  ASSERT_TRUE(set_rule(make_router_rule("198.18.0.1", loop_.now() + 60s)));
  EXPECT_TRUE(data_plane_.list_warnings().empty());
  ASSERT_TRUE(set_rule(make_router_rule("2001:db8::1", loop_.now() + 60s)));
  EXPECT_TRUE(data_plane_.list_warnings().at(0).ends_with("has no IPv6 FlowSpec"));
}

TEST_F(FlowSpecTest, AnswersProtocolErrorsWithTheirNotification) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {encode_bgp_open({kAsn, 0s, 2, true, true}), "02 06"},
      {encode_bgp_open({Asn{7}, 9s, 2, true, true}), "02 02"},
      {encode_bgp_open({kAsn, 9s, 1, true, true}), "02 03"},
      {encode_bgp_open({kAsn, 9s, 2, true}), "02 07"},
      {encode_bgp_keepalive(), "05 01"},
      {std::string(19, 'x'), "01 01"}};
  for (const auto& [input, expected_codes] : cases) {
    routers_[0].take_received_bytes();
    routers_[0].send_bytes(input);
    EXPECT_EQ(format_hex(routers_[0].take_received_bytes().substr(18, 3)), "03 " + expected_codes);
    EXPECT_FALSE(routers_[0].is_connected);
    loop_.run_for(1s);
  }
}

TEST_F(FlowSpecTest, SendsKeepalivesUntilTheHoldTimerExpires) {
  establish_session(routers_[0]);
  loop_.run_for(8s);
  EXPECT_EQ(routers_[0].take_received_bytes(), encode_end_of_rib(false) + encode_end_of_rib(true) +
                                                   encode_bgp_keepalive() + encode_bgp_keepalive());
  EXPECT_TRUE(is_available_);
  loop_.run_for(1s);
  EXPECT_FALSE(is_available_);
}

TEST_F(FlowSpecTest, ClosesSessionWhoseRouterDoesNotRead) {
  establish_session(routers_[0]);
  routers_[0].queued_byte_count = 1;
  for (int count = 0; count < 3; ++count) {
    routers_[0].send_bytes(encode_bgp_keepalive());
    loop_.run_for(3s);
  }
  EXPECT_FALSE(is_available_);
}

class RejectingRouterTest : public FlowSpecTest {
 protected:
  void SetUp() override {
    FlowSpecTest::SetUp();
    establish_session(routers_[0]);
    establish_session(routers_[1]);
  }

  // The second router resets its session at each announcement of `rejected`. Returns what its last
  // session has received.
  std::string run_router(const FlowNlri& rejected, Duration duration) {
    std::string received;
    for (Duration time{}; time < duration; time += 100ms) {
      loop_.run_for(100ms);
      for (FakePeer& router : routers_) router.send_bytes(encode_bgp_keepalive());
      received += routers_[1].take_received_bytes();
      if (received.find(rejected.bytes) == std::string::npos) continue;
      ++reset_count_;
      routers_[1].send_bytes(encode_bgp_notification({3, 9}));
      loop_.run_for(1s);
      received = establish_session(routers_[1]);
    }
    return received;
  }

  int reset_count_ = 0;
};

TEST_F(RejectingRouterTest, RouteThatResetsTheSessionIsWithheld) {
  std::vector<Rule> rules;
  for (const char* host : {"198.18.0.1", "198.18.0.2", "198.18.0.3"})
    EXPECT_TRUE(set_rule(rules.emplace_back(make_router_rule(host, loop_.now() + 100s))));
  const std::string received = run_router(encode_flow_nlri(rules[1].match.filter), 30s);
  EXPECT_LE(reset_count_, 3);
  for (const size_t index : {0, 2})
    EXPECT_THAT(received, testing::HasSubstr(encode_flow_nlri(rules[index].match.filter).bytes));
  EXPECT_THAT(warnings_, testing::ElementsAre(testing::HasSubstr("198.18.0.2/32")));
  data_plane_.remove_rule(rules[1].match, [](const Result<>&) {});
  loop_.run_for(1ms);
  EXPECT_THAT(warnings_, testing::IsEmpty());
}

TEST_F(RejectingRouterTest, LimitIsWithheldWithItsExemption) {
  Rule rule = make_router_rule("198.18.0.1", loop_.now() + 100s);
  const Prefix source = *parse_prefix("192.0.2.0/24");
  rule.match.filter.pattern.excluded_sources = {source};
  EXPECT_TRUE(set_rule(rule));
  const std::string received = run_router(encode_flow_nlri(rule.match.filter, source), 30s);
  EXPECT_LE(reset_count_, 3);
  EXPECT_EQ(received.find(encode_flow_nlri(rule.match.filter).bytes), std::string::npos);
}

}  // namespace
}  // namespace bifrost
