#include <gtest/gtest.h>

#include "common/protocol_limits.h"
#include "dataplane/socket_data_plane.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/dataplane/fake_peer.h"
#include "tests/unit/dataplane/test_rules.h"

namespace bifrost {
namespace {

constexpr TimePoint kRouterTime(500h);

bool is_same_rule(const Rule& left, const Rule& right) {
  return left.match == right.match && left.rate == right.rate && left.expiry == right.expiry &&
         left.annotations == right.annotations && left.classes == right.classes &&
         left.source_macs == right.source_macs &&
         left.dropped_packet_count == right.dropped_packet_count;
}

TEST(SocketProtocolTest, RoundTripsCommandsAndReplies) {
  EXPECT_TRUE(rc::check([](uint64_t sequence) {
    Rule rule = generate_rule(kRouterTime + 60s);
    rule.match.is_count_only = sequence % 2 == 0;
    if (sequence % 3 == 0)
      rule.source_macs = {decode_mac_address(0), decode_mac_address(sequence | 1)};
    const auto command = parse_socket_command(
        format_socket_command({sequence, SocketOperation::kSet, rule}, kRouterTime), kRouterTime);
    RC_ASSERT(command.value().sequence == sequence);
    RC_ASSERT(is_same_rule(command->rule, rule));
    RC_ASSERT(command->rule.bit_rate == rule.bit_rate);
    rule.dropped_packet_count = sequence;
    const RuleFeatures features = sequence & kAllRuleFeatures;
    const auto reply =
        parse_socket_reply(format_socket_reply({sequence, kRouterTime, "", {rule}, features}));
    if (rule.classes) rule.classes->verified_sources.clear();
    RC_ASSERT(reply.value().features == features);
    RC_ASSERT(is_same_rule(reply.value().rules.at(0), rule));
  }));
}

TEST(SocketProtocolTest, PlainRuleHasOnlyTheFieldsOfTheFirstVersion) {
  EXPECT_EQ(
      format_socket_command({7, SocketOperation::kSet, make_rule("198.18.0.1", TimePoint(9s))}, {}),
      R"({"annotations":["incident AAAA"],"command":"set","deadline_ms":9000,"match":)"
      R"({"destination":"198.18.0.1/32","direction":"in","link":"edge","vector":"tcp_syn"},)"
      R"("rate_pps":225.0,"sequence":7,"ttl_ms":9000})"
      "\n");
}

TEST(SocketProtocolTest, LargestRuleFitsACommand) {
  Rule rule = make_rule("2001:db8::1", kRouterTime);
  rule.annotations.assign(kMaxLeasesPerMatch, std::string(kMaxAnnotationLength, 'a'));
  rule.source_macs.resize(kMaxSourceMacCount);
  const Prefix host = *parse_prefix("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff");
  rule.match.filter.pattern.sources.assign(HeaderPattern::kMaxSourceCount, host);
  rule.match.filter.pattern.excluded_sources = rule.match.filter.pattern.sources;
  EXPECT_LE(format_socket_command({1, SocketOperation::kSet, rule}, {}).size(), 16 << 10);
  rule.classes = {{1}, {1}, std::vector(kMaxVerifiedSourceCount, get_source_network(host.address))};
  EXPECT_LE(format_socket_command({1, SocketOperation::kSet, rule}, {}).size(),
            kMaxSocketCommandBytes);
}

TEST(SocketProtocolTest, RejectsMalformedReplies) {
  for (const char* line : {"", "[]", R"({"sequence": 1})", R"({"sequence": 1, "now_ms": -1})",
                           R"({"sequence": 1, "now_ms": 9223372036854775807})",
                           R"({"sequence": 1, "now_ms": 1, "error": 5})",
                           R"({"sequence": 1, "now_ms": 1, "rules": [3]})"}) {
    EXPECT_FALSE(parse_socket_reply(line)) << line;
  }
  EXPECT_FALSE(parse_socket_reply(std::string(1 << 20, '[')));
  EXPECT_TRUE(parse_socket_reply("{\"sequence\": 1, \"now_ms\": 1, \"error\": null}\r"));
}

class SocketDataPlaneTest : public testing::Test {
 protected:
  void SetUp() override {
    data_plane_.start([this](const Result<>& state) { is_available_ = state.has_value(); });
    answer_command();
    ASSERT_TRUE(is_available_);
  }

  TimePoint get_router_time() const { return loop_.now() + 500h; }

  SocketCommand answer_command(Duration reply_delay = {}, const std::string& error = {}) {
    auto command = parse_socket_command(router_.take_received_bytes(), get_router_time()).value();
    const std::string reply = format_socket_reply({command.sequence, get_router_time(), error});
    loop_.run_for(reply_delay);
    for (const char byte : reply) router_.send_bytes({&byte, 1});
    return command;
  }

  void set_rule() {
    data_plane_.set_rule(
        make_rule("198.18.0.1", loop_.now() + 60s),
        [this](const Result<>& result) { results_.push_back(result.has_value()); });
  }

  SimulatedLoop loop_;
  FakePeer router_;
  SocketDataPlane data_plane_{loop_, [this] { return router_.accept_stream(); }};
  bool is_available_ = false;
  std::vector<bool> results_;
};

TEST_F(SocketDataPlaneTest, TakesFeaturesFromEachConnection) {
  EXPECT_EQ(data_plane_.get_traits().features, 0);
  router_.close_connection();
  loop_.run_for(1s);
  router_.take_received_bytes();
  router_.send_bytes(R"({"sequence": 2, "now_ms": 1, "features": ["ttl_range", "future"]})"
                     "\n");
  EXPECT_EQ(data_plane_.get_traits().features, kFeatureTtlRange);
  router_.close_connection();
  loop_.run_for(1s);
  answer_command();
  EXPECT_EQ(data_plane_.get_traits().features, 0);
}

TEST_F(SocketDataPlaneTest, DelayedCommandKeepsItsDeadline) {
  const TimePoint deadline = get_router_time() + 60s;
  set_rule();
  const std::string line = router_.take_received_bytes();
  for (const Duration delay : {0s, 30s, 1000s}) {
    const TimePoint expiry = parse_socket_command(line, get_router_time() + delay)->rule.expiry;
    EXPECT_LE(expiry, deadline);
    EXPECT_GT(expiry, deadline - 100ms);
  }
}

TEST_F(SocketDataPlaneTest, DelayedReplyDoesNotShortenLaterRules) {
  set_rule();
  answer_command(4s, "table full");
  set_rule();
  EXPECT_GT(answer_command().rule.expiry, get_router_time() + 59900ms);
  EXPECT_EQ(results_, (std::vector{false, true}));
}

TEST_F(SocketDataPlaneTest, ReconnectsAfterTimeoutBadReplyOrClose) {
  const std::vector<std::function<void()>> faults = {
      [this] { loop_.run_for(5s); }, [this] { router_.send_bytes("not json\n"); },
      [this] { router_.send_bytes(format_socket_reply({.sequence = 999})); },
      [this] { router_.send_bytes(std::string(kMaxSocketReplyBytes + 1, ' ')); },
      [this] { router_.close_connection(); }};
  for (const auto& inject_fault : faults) {
    set_rule();
    inject_fault();
    EXPECT_FALSE(is_available_);
    loop_.run_for(1s);
    EXPECT_EQ(answer_command().operation, SocketOperation::kList);
    EXPECT_TRUE(is_available_);
  }
  EXPECT_TRUE(results_.empty());
}

TEST_F(SocketDataPlaneTest, KeepsConnectionWhileSlowRouterWorksThroughCommands) {
  for (int index = 0; index < 30; ++index) set_rule();
  for (uint64_t sequence = 2; sequence < 32; ++sequence) {
    loop_.run_for(250ms);
    ASSERT_TRUE(is_available_);
    router_.send_bytes(format_socket_reply({sequence, get_router_time()}));
  }
  loop_.run_for(10s);
  EXPECT_TRUE(is_available_);
  EXPECT_EQ(results_, std::vector(30, true));
}

TEST_F(SocketDataPlaneTest, ListedExpiryIsTightLowerBoundBehindQueuedCommands) {
  const TimePoint expiry = loop_.now() + 60s;
  const Rule router_rule = make_rule("198.18.0.1", get_router_time() + 60s);
  for (int index = 0; index < 30; ++index) set_rule();
  std::vector<Rule> listed_rules;
  data_plane_.list_rules([&](const std::vector<Rule>& rules) { listed_rules = rules; });
  for (uint64_t sequence = 2; sequence < 32; ++sequence) {
    loop_.run_for(250ms);
    router_.send_bytes(format_socket_reply({sequence, get_router_time()}));
  }
  const std::string listing = format_socket_reply({32, get_router_time(), "", {router_rule}});
  loop_.run_for(2s);
  router_.send_bytes(listing);
  ASSERT_EQ(listed_rules.size(), 1);
  EXPECT_LE(listed_rules[0].expiry, expiry);
  EXPECT_GT(listed_rules[0].expiry, expiry - 100ms);
}

}  // namespace
}  // namespace bifrost
