#include <gmock/gmock.h>

#include "tests/unit/enforcer/member_fixture.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

TrafficFilter make_dns_request_filter(std::string_view source) {
  return make_source_filter(*parse_prefix(source), 53);
}

class SourceLimitTest : public MemberFixture {
 protected:
  wire::Order make_source_order(std::string_view source) {
    wire::Order order = make_order();
    *get_limit(order).mutable_filter() = to_wire(make_dns_request_filter(source));
    return order;
  }

  // Gives another member a more specific prefix inside the victim's.
  void delegate_prefix() {
    roster_.set(make_test_roster({make_test_member(kVictim, {"198.18.0.0/22", "2001:db8::/32"}),
                                  make_test_member(kIngress, {"198.18.4.0/22"}, {}, 2),
                                  make_test_member(kOtherVictim, {"198.18.1.0/24"})}));
  }

  wire::Request make_source_query(std::string_view source, std::string_view sample_source) {
    wire::Request request;
    wire::Query& query = *request.mutable_query();
    *query.mutable_source() = to_wire(*parse_prefix(source));
    *query.mutable_watch()->mutable_filter() = to_wire(make_dns_request_filter(source));
    const Sample sample{build_digest_input({.source = parse_prefix(sample_source)->address,
                                            .destination = parse_prefix("192.0.2.1")->address})};
    *query.mutable_samples() = encode_sample_batch(std::vector{sample}, {}, 1s, 1s);
    return request;
  }

  bool is_permitted(const wire::Request& request) {
    return validate_request(request, kVictim, *roster_.get()).has_value();
  }
};

TEST_F(SourceLimitTest, InstallsRulesForOwnSourcesAndReportsThemWithThatPrefix) {
  start_member();
  for (const char* source : {"198.18.0.1", "2001:db8::1"})
    EXPECT_EQ(place_order(make_source_order(source)).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(count_rules(), 2);
  ASSERT_EQ(get_report().leases_size(), 1);
  EXPECT_EQ(from_wire(get_report().leases(0).limit().filter()),
            make_dns_request_filter("198.18.0.1"));
}

TEST_F(SourceLimitTest, RefusesSourcesOfOtherMembers) {
  delegate_prefix();
  start_member();
  for (const char* source : {"198.18.4.1", "198.18.1.1", "198.18.0.0/22", "0.0.0.0/0"})
    EXPECT_EQ(place_order(make_source_order(source)).refusal(), wire::REFUSAL_FORBIDDEN) << source;
  EXPECT_EQ(count_rules(), 0);
  requester_ = kOtherVictim;
  EXPECT_EQ(place_order(make_source_order("198.18.1.1")).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(SourceLimitTest, AppliesThePolicy) {
  policy_.defaults.shared_prefix_mode = wire::POLICY_MODE_MANUAL;
  policy_.defaults.min_ipv4_prefix_length = 24;
  policy_.protected_destinations = {*parse_prefix("2001:db9::53")};
  start_member();
  EXPECT_EQ(place_order(make_source_order("198.18.0.1")).state(),
            wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(place_order(make_source_order("198.18.0.0/23")).refusal(), wire::REFUSAL_POLICY);
  EXPECT_EQ(place_order(make_source_order("2001:db8::1")).refusal(), wire::REFUSAL_POLICY);
}

TEST_F(SourceLimitTest, RevocationCoversOnlyTheSourcePrefix) {
  start_member();
  ASSERT_TRUE(revoke_lease(place_order(make_source_order("198.18.0.1"))));
  EXPECT_EQ(place_order(make_source_order("198.18.0.1")).state(), wire::LEASE_STATE_REVOKED);
  EXPECT_EQ(place_order(make_source_order("198.18.0.2")).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(place_order(make_order("198.18.0.3")).state(), wire::LEASE_STATE_ACTIVE);
}

TEST_F(SourceLimitTest, QueryNeedsOwnSourcesInEveryPart) {
  delegate_prefix();
  const wire::Request valid = make_source_query("198.18.0.1", "198.18.0.1");
  EXPECT_TRUE(is_permitted(valid));
  EXPECT_FALSE(is_permitted(make_source_query("198.18.4.1", "198.18.4.1")));
  EXPECT_FALSE(is_permitted(make_source_query("198.18.0.0/22", "198.18.0.1")));
  EXPECT_FALSE(is_permitted(make_source_query("198.18.0.1", "198.18.4.1")));
  for (const TrafficFilter& filter :
       {make_dns_request_filter("198.18.4.1"), TrafficFilter{*parse_prefix("198.18.4.1")},
        TrafficFilter{*parse_prefix("0.0.0.0/0")}}) {
    wire::Request request = valid;
    *request.mutable_query()->mutable_watch()->add_further_filters() = to_wire(filter);
    EXPECT_FALSE(is_permitted(request)) << to_string(filter);
    request = valid;
    *request.mutable_query()->mutable_watch()->mutable_filter() = to_wire(filter);
    EXPECT_FALSE(is_permitted(request)) << to_string(filter);
  }
  wire::Request request = valid;
  request.mutable_query()->clear_source();
  request.mutable_query()->clear_samples();
  EXPECT_FALSE(is_permitted(request));
}

TEST(SourceFilterTest, IsRejectedByNodesThatLackTheSourceField) {
  TrafficFilter filter = make_dns_request_filter("2001:db8::1");
  filter.pattern.source_ports = {{1, 2}};
  for (wire::TrafficFilter message : {to_wire(filter), encode_watched_filter(filter)}) {
    EXPECT_EQ(from_wire(message), filter);
    message.clear_source();
    EXPECT_FALSE(from_wire(message));
  }
}

TEST(SourceFilterTest, NeedsUdpAndDestinationPort) {
  wire::TrafficFilter message = to_wire(make_dns_request_filter("198.18.0.1"));
  message.set_vector(wire::VECTOR_TCP_SYN);
  EXPECT_FALSE(from_wire(message));
  message.set_vector(wire::VECTOR_UDP);
  message.clear_destination_port();
  EXPECT_FALSE(from_wire(message));
}

}  // namespace
}  // namespace bifrost
