#include <gtest/gtest.h>

#include "dataplane/flowspec_data_plane.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/dataplane/fake_peer.h"
#include "tests/unit/dataplane/test_rules.h"

namespace bifrost {
namespace {

constexpr Asn kAsn{64512};
constexpr BgpOpen kRouterOpen{kAsn, 90s, 2, true, true, true};

std::string format_hex(std::string_view bytes) {
  return fmt::format("{:02x}", fmt::join(to_byte_span(bytes), " "));
}

TEST(BgpMessageTest, EncodesFlowComponentsInTypeOrder) {
  EXPECT_EQ(
      format_hex(encode_flow_nlri({*parse_prefix("192.0.2.0/24"), wire::VECTOR_TCP_SYN, {}, 25})),
      "10 01 18 c0 00 02 03 81 06 05 81 19 09 01 02 c2 10");
  EXPECT_EQ(format_hex(encode_flow_nlri(
                {*parse_prefix("2001:db8::/33"), wire::VECTOR_DNS_RESPONSE, {}, {}, 1000})),
            "12 01 21 00 20 01 0d b8 00 03 81 11 06 81 35 0a 91 04 10");
  EXPECT_EQ(format_hex(encode_flow_nlri({*parse_prefix("192.0.2.1"), wire::VECTOR_FRAGMENT})),
            "09 01 20 c0 00 02 01 0c 80 06");
}

TEST(BgpMessageTest, OpenRoundTripsAndTruncationsNeverParse) {
  EXPECT_TRUE(rc::check([](uint32_t asn, uint8_t hold_time_s, bool has_ipv4, bool has_ipv6) {
    const BgpOpen open{Asn{asn}, 3s + 1s * hold_time_s, asn, true, has_ipv4, has_ipv6};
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
    data_plane_.start([this](const Result<>& state) { is_available_ = state.has_value(); });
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
       .routers = {{{"router", 0}, kAsn}, {{"router", 1}, kAsn}}},
      [this](const BgpRouter& router) { return routers_[router.address.port].accept_stream(); }};
  bool is_available_ = false;
};

TEST_F(FlowSpecTest, AnnouncesEachRuleOncePerSession) {
  establish_session(routers_[0]);
  ASSERT_TRUE(is_available_);
  const Rule rule = make_rule("198.18.0.1", loop_.now() + 60s);
  const std::string announcement = encode_flow_announcement(rule.match.filter, {225 * 60}, {});
  EXPECT_TRUE(set_rule(rule));
  EXPECT_TRUE(set_rule(rule));
  EXPECT_EQ(routers_[0].take_received_bytes(), announcement);
  EXPECT_EQ(establish_session(routers_[1]), announcement);

  routers_[0].close_connection();
  EXPECT_TRUE(is_available_);
  data_plane_.remove_rule(rule.match, [](const Result<>& result) { EXPECT_TRUE(result); });
  EXPECT_EQ(routers_[1].take_received_bytes(), encode_flow_withdrawal(rule.match.filter));
  loop_.run_for(1s);
  EXPECT_EQ(establish_session(routers_[0]), "");
  EXPECT_EQ(get_gauge("bgp_session_established", "", {{"router", "router:0"}}).Value(), 1);
}

TEST_F(FlowSpecTest, FailsRuleOfFamilyThatNoRouterAccepts) {
  BgpOpen open = kRouterOpen;
  open.has_ipv6_flowspec = false;
  establish_session(routers_[0], open);
  EXPECT_FALSE(set_rule(make_rule("2001:db8::1", loop_.now() + 60s)));
  EXPECT_EQ(routers_[0].take_received_bytes(), "");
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
  EXPECT_EQ(routers_[0].take_received_bytes(), encode_bgp_keepalive() + encode_bgp_keepalive());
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

}  // namespace
}  // namespace bifrost
