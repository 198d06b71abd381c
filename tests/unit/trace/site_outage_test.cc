#include "tests/unit/trace/site_outage.h"

#include <gmock/gmock.h>

namespace bifrost {
namespace {

constexpr uint32_t kMemberCount = 1000;

int get_interleaved_site(uint32_t asn) {
  return static_cast<int>(asn % 3);
}

std::vector<uint32_t> list_unanswered(const std::set<uint32_t>& expected,
                                      const RequestResult& result) {
  std::vector<uint32_t> asns;
  std::ranges::set_difference(expected, result.answered, std::back_inserter(asns));
  return asns;
}

// Sends a separate request to each member, like orders.
void expect_individual_answers(SiteOutage& outage, Duration timeout) {
  std::map<uint32_t, std::shared_ptr<RequestResult>> results;
  for (const uint32_t asn : outage.list_reachable_members()) {
    results[asn] = outage.alliance.start_request(make_query(), {{asn}});
  }
  outage.alliance.loop.run_for(timeout);
  for (const auto& [asn, result] : results)
    EXPECT_THAT(result->answered, testing::ElementsAre(asn));
}

// The parameter is the start of the outage, relative to the first request.
class SiteOutageTimingTest : public testing::TestWithParam<Duration> {};

TEST_P(SiteOutageTimingTest, ReachesEveryReachableMemberAfterLosingAThird) {
  SiteOutage outage(generate_edges(kMemberCount, 7), get_interleaved_site, 1);
  TestAlliance& alliance = outage.alliance;
  outage.schedule_outage(GetParam());
  const std::set<uint32_t> reachable = outage.list_reachable_members();
  const RequestResult first = alliance.run_request();
  EXPECT_THAT(list_unanswered(reachable, first), testing::IsEmpty());
  EXPECT_GT(first.answered.size() + list_unanswered(first.unroutable, first).size(),
            0.95 * kMemberCount);
  // Until heartbeats time out, only a delegation to each replica can find a failed hop.
  const bool is_detected = GetParam() < -SiteOutage::kHeartbeatTimeout;
  EXPECT_LT(alliance.delegation_count, (is_detected ? 2 : 6) * kMemberCount);
  EXPECT_LT(first.last_answer_delay, is_detected ? 1s : 3s);
  expect_individual_answers(outage, 1500ms);

  alliance.loop.run_for(SiteOutage::kDisconnectTimeout);
  alliance.delegation_count = 0;
  const RequestResult repeated = alliance.run_request();
  EXPECT_THAT(list_unanswered(reachable, repeated), testing::IsEmpty());
  EXPECT_LT(repeated.completion_delay, 1500ms);
  EXPECT_LT(alliance.delegation_count, kMemberCount);
}

TEST_P(SiteOutageTimingTest, FindsLongDetourAroundFailedRegion) {
  // A grid whose middle column has failed except in the last row.
  constexpr uint32_t kSideLength = 14;
  Edges edges;
  for (uint32_t asn = 1; asn <= kSideLength * kSideLength; ++asn) {
    if (asn % kSideLength != 0) edges.emplace_back(asn, asn + 1);
    if (asn > kSideLength) edges.emplace_back(asn - kSideLength, asn);
  }
  const auto get_site = [](uint32_t asn) {
    const bool is_failed =
        asn % kSideLength == kSideLength / 2 && asn / kSideLength < kSideLength - 1;
    return is_failed ? SiteOutage::kFailedSite : 0;
  };
  SiteOutage outage(edges, get_site, 1);
  outage.schedule_outage(GetParam());
  EXPECT_THAT(list_unanswered(outage.list_reachable_members(), outage.alliance.run_request()),
              testing::IsEmpty());
  expect_individual_answers(outage, 1s);
}

INSTANTIATE_TEST_SUITE_P(, SiteOutageTimingTest, testing::Values(-10s, -1s, 0s, 200ms));

TEST(SiteOutageTest, ReportsMembersWithoutRouteBeforeTheirAttemptsEnd) {
  TestAlliance alliance({{1, 2}, {2, 3}, {3, 4}, {3, 5}, {2, 6}, {6, 5}});
  alliance.freeze_manager(make_manager_id(3));
  const auto result = alliance.start_request();
  alliance.loop.run_for(200ms);
  EXPECT_THAT(result->answered, testing::ElementsAre(1, 2, 5, 6));
  EXPECT_THAT(result->unroutable, testing::ElementsAre(3, 4));
  EXPECT_FALSE(result->completion_delay);
}

TEST(SiteOutageTest, RememberedFailuresHideNoMemberAfterOneHopRecovers) {
  // Members 2 to 6 connect the origin to member 7, which has 100 members behind it.
  Edges edges;
  for (uint32_t asn = 2; asn <= 6; ++asn) edges.insert(edges.end(), {{1, asn}, {asn, 7}});
  for (uint32_t asn = 8; asn < 108; ++asn) edges.emplace_back(7, asn);
  TestAlliance alliance(edges);
  for (uint32_t asn = 2; asn <= 6; ++asn) {
    alliance.network.disconnect(make_manager_id(asn), make_manager_id(7));
  }
  EXPECT_EQ(alliance.run_request().failures.size(), 101);
  alliance.network.connect(make_manager_id(6), make_manager_id(7));
  EXPECT_THAT(alliance.run_request().failures, testing::IsEmpty());
}

TEST(SiteOutageTest, RelayThatMissesHeartbeatsIsBypassedAtOnce) {
  TestAlliance alliance({{1, 2}, {2, 4}, {1, 3}, {3, 5}, {5, 4}});
  alliance.freeze_manager(make_manager_id(2));
  const RequestResult result = alliance.run_request(make_query(), {{4}});
  EXPECT_EQ(result.completion_delay, 3 * TestAlliance::kRoundTrip + 5ms);
}

}  // namespace
}  // namespace bifrost
