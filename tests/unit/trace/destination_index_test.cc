#include "trace/destination_index.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "digest/protected_space.h"
#include "packet/network_slot.h"
#include "packet/packet_builder.h"
#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"

namespace bifrost {
namespace {

using enum DestinationIndex::Verdict;

// The link has too many destinations for destination slots, and carried a packet to `destination`.
DestinationIndex::Verdict check_dense_link(const IpAddress& destination, const Prefix& watched) {
  const DigestInput input = build_digest_input({.source = destination, .destination = destination});
  wire::SummaryResponse summary;
  summary.add_buckets()->mutable_network_slots()->add_deltas(get_network_slot(input));
  DestinationIndex index;
  index.add_summary(summary, TimePoint(-70s), TimePoint());
  wire::Query query;
  *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{watched});
  const auto scope = get_query_scope(query, {});
  return scope ? index.check_scope(*scope) : kPossible;
}

RC_GTEST_PROP(DestinationIndexTest, NeverExcludesPrefixWithTraffic, (bool is_ipv6)) {
  IpAddress address{is_ipv6};
  std::generate_n(address.bytes.begin(), address.get_bit_count() / 8,
                  [] { return *rc::gen::arbitrary<uint8_t>(); });
  for (int length = 0; length <= address.get_bit_count(); ++length) {
    RC_ASSERT(check_dense_link(address, make_prefix(address, length)) == kPossible);
  }
}

// The link carried only a packet to `destination`, which is protected.
DestinationIndex::Verdict check_protected_link(const IpAddress& destination,
                                               const wire::Query& query,
                                               bool has_second_slots = true) {
  const Prefix all_addresses = make_prefix(destination, 0);
  DestinationBitmap slots;
  ProtectedSpace(1, {&all_addresses, 1}).insert_if_protected(get_address_bits(destination), slots);
  wire::SummaryResponse summary;
  *summary.add_buckets()->mutable_slots() = encode_index_set(slots.get_slots());
  summary.mutable_buckets(0)->set_has_second_slots(has_second_slots);
  DestinationIndex index;
  index.add_summary(summary, TimePoint(-70s), TimePoint());
  return index.check_scope(get_query_scope(query, {}).value());
}

RC_GTEST_PROP(DestinationIndexTest, SecondSlotsNeverExcludePrefixWithTraffic,
              (bool is_ipv6, uint32_t bits)) {
  IpAddress address = *parse_address(is_ipv6 ? "2001:db8::1" : "0.0.0.0");
  store_big_u32(&address.bytes[is_ipv6 ? 4 : 0], bits);
  const int length = *rc::gen::inRange(is_ipv6 ? 52 : 20, is_ipv6 ? 70 : 33);
  wire::Query query;
  *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{make_prefix(address, length)});
  RC_ASSERT(check_protected_link(address, query) == kPossible);
}

TEST(DestinationIndexTest, SecondSlotResolvesACollisionOnlyIfBothSidesKnowIt) {
  const IpAddress victim = *parse_address("2001:db8::1");
  IpAddress other = victim;
  for (uint32_t subnet = 1;
       other == victim || get_destination_slot(other) != get_destination_slot(victim); ++subnet) {
    store_big_u32(&other.bytes[4], subnet);
  }
  const Sample sample{build_digest_input({.source = victim, .destination = victim})};
  wire::Query query;
  *query.mutable_samples() = encode_sample_batch({&sample, 1}, {}, 1s, 1s);
  EXPECT_EQ(check_protected_link(other, query), kAbsent);
  EXPECT_EQ(check_protected_link(victim, query), kPossible);
  EXPECT_EQ(check_protected_link(other, query, false), kPossible);
  query.set_is_survey(true);
  EXPECT_EQ(check_protected_link(other, query), kPossible);
}

TEST(DestinationIndexTest, ExcludesOtherNetworksOnDenseLink) {
  for (const char* prefix : {"10.2.0.1", "10.0.0.0/16", "10.16.0.0/12", "11.0.0.0/8"}) {
    EXPECT_EQ(check_dense_link(*parse_address("10.1.0.1"), *parse_prefix(prefix)), kAbsent);
  }
  for (const char* prefix : {"3fff::1", "3fff::/48", "3fff::/29"}) {
    EXPECT_EQ(check_dense_link(*parse_address("2001:db8::1"), *parse_prefix(prefix)), kAbsent);
  }
}

TEST(DestinationIndexTest, RatePollReachesALinkWhoseLastPulseIsAMinuteOld) {
  wire::SummaryResponse summary;
  summary.add_buckets()->set_end_age_ms(59'000);
  summary.mutable_buckets(0)->set_start_age_ms(60'000);
  DestinationIndex index;
  index.add_summary(summary, TimePoint(-70s), TimePoint());
  wire::Query query;
  *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("10.1.0.1")});
  EXPECT_EQ(index.check_scope(*get_query_scope(query, {})), kPossible);
}

TEST(DestinationIndexTest, EvictedBucketsAreUncovered) {
  std::vector<uint32_t> slots(10'000);
  std::iota(slots.begin(), slots.end(), 1);
  wire::SummaryResponse summary;
  for (int index = 0; index < 140; ++index) {
    wire::BucketSummary& bucket = *summary.add_buckets();
    bucket.set_bucket_id(index);
    bucket.set_start_age_ms(500 * (index + 1));
    bucket.set_end_age_ms(500 * index);
    *bucket.mutable_slots() = *bucket.mutable_network_slots() = encode_index_set(slots);
  }
  DestinationIndex index;
  index.add_summary(summary, TimePoint(-70s), TimePoint());
  const auto check_since = [&](TimePoint start) {
    return index.check_scope({.network_slots = {0}, .start = start, .traffic_start = start});
  };
  EXPECT_EQ(check_since(TimePoint(-30s)), kAbsent);
  EXPECT_EQ(check_since(TimePoint(-35s)), kUncovered);
}

}  // namespace
}  // namespace bifrost
