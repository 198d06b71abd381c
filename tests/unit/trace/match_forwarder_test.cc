#include "trace/match_forwarder.h"

#include <gmock/gmock.h>

#include <numeric>

#include "packet/packet_builder.h"
#include "packet/sample_batch.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/trace/test_alliance.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr size_t kForwardedSampleCount = 8;

wire::LinkResult make_matched_link(uint32_t peer_asn, size_t match_count,
                                   Direction direction = wire::DIRECTION_IN) {
  std::vector<uint32_t> indexes(match_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  wire::LinkResult link;
  link.set_link(fmt::format("to-{}", peer_asn));
  link.set_peer_asn(peer_asn);
  wire::DirectionResult& result = *link.add_results();
  result.set_direction(direction);
  *result.add_matches()->mutable_samples() = encode_index_set(indexes);
  return link;
}

TEST(LeadsToSourceTest, NeedsSeveralMatchedOrUnknownSamplesInboundFromAMember) {
  EXPECT_TRUE(leads_to_source(make_matched_link(2, 4), kForwardedSampleCount));
  EXPECT_FALSE(leads_to_source(make_matched_link(2, 3), kForwardedSampleCount));
  EXPECT_FALSE(
      leads_to_source(make_matched_link(2, 4, wire::DIRECTION_OUT), kForwardedSampleCount));
  wire::LinkResult link = make_matched_link(2, 4);
  wire::DirectionResult& result = *link.mutable_results(0);
  *result.mutable_unknown() = result.matches(0).samples();
  result.clear_matches();
  EXPECT_TRUE(leads_to_source(link, kForwardedSampleCount));
  link.set_kind(wire::LINK_KIND_CUSTOMER);
  EXPECT_FALSE(leads_to_source(link, kForwardedSampleCount));
}

// The flood takes the paths 5-4-2-1 and 5-4-3-1. Members 6 and 7 carry none of it.
class MatchForwarderTest : public testing::Test {
 protected:
  static constexpr Duration kAnswerDelay = 100ms;

  MatchForwarderTest() {
    set_sources(1, {2, 3});
    set_sources(2, {4});
    set_sources(3, {4});
    set_sources(4, {5});
    set_sources(5, {});
  }

  // The links match at once, and the member's other probes delay its answer.
  void set_sources(uint32_t asn, const std::vector<uint32_t>& peer_asns) {
    alliance_.handlers[asn] = [=, this](const IncomingRequest& request,
                                        const ReplyFunction& reply) {
      arrival_delays_.try_emplace(asn, alliance_.loop.now() - start_time_);
      wire::Answer answer;
      wire::QueryAnswer& body = *answer.mutable_query();
      for (const uint32_t peer_asn : peer_asns) {
        *body.add_links() = make_matched_link(peer_asn, kForwardedSampleCount);
        if (request.on_link_result) request.on_link_result(*body.links().rbegin());
      }
      alliance_.loop.post_after(kAnswerDelay, [reply, answer] { reply(answer); });
    };
  }

  static wire::Request make_forwarded_query() {
    const std::vector<Sample> samples(
        kForwardedSampleCount, {build_digest_input({.destination = *parse_address("10.1.0.1")})});
    wire::Request request = make_query();
    *request.mutable_query()->mutable_samples() = encode_sample_batch(samples, {}, 1s, 1s);
    request.mutable_query()->mutable_limit_request();
    request.mutable_query()->set_forwards_on_match(true);
    return request;
  }

  RequestResult run_query() {
    arrival_delays_.clear();
    start_time_ = alliance_.loop.now();
    return alliance_.run_request(make_forwarded_query());
  }

  TestAlliance alliance_{{{1, 2}, {1, 3}, {2, 4}, {3, 4}, {4, 5}, {4, 6}, {1, 7}}, 2};
  TimePoint start_time_;
  std::map<uint32_t, Duration> arrival_delays_;
};

TEST_F(MatchForwarderTest, ReachesEachMemberOnThePathsOnceAndInOneTrip) {
  const CounterWatcher forwarded("queries_forwarded_total");
  const RequestResult result = run_query();
  EXPECT_THAT(result.answered, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(result.failures, IsEmpty());
  EXPECT_THAT(result.unroutable, IsEmpty());
  EXPECT_EQ(result.completion_delay, result.last_answer_delay);
  EXPECT_EQ(arrival_delays_.at(5), 3 * TestAlliance::kRoundTrip / 2);
  EXPECT_THAT(alliance_.execution_counts, testing::Each(Pair(testing::Le(5), 1)));
  EXPECT_EQ(forwarded.get_increase(), 5);
}

TEST_F(MatchForwarderTest, ManyUnknownLinksAreLeftToTheSurvey) {
  Edges edges;
  for (uint32_t asn = 2; asn <= 20; ++asn) edges.emplace_back(1, asn);
  TestAlliance alliance(edges);
  alliance.handlers[1] = [](const IncomingRequest& request, const ReplyFunction&) {
    for (uint32_t asn = 2; asn <= 20; ++asn) {
      wire::LinkResult link = make_matched_link(asn, kForwardedSampleCount);
      wire::DirectionResult& result = *link.mutable_results(0);
      *result.mutable_unknown() = result.matches(0).samples();
      if (asn < 20) result.clear_matches();
      request.on_link_result(link);
    }
  };
  const RequestResult result = alliance.run_request(make_forwarded_query());
  EXPECT_THAT(result.answered, ElementsAre(2, 3, 4, 5, 20));
  EXPECT_THAT(result.unroutable, ElementsAre(6));
}

TEST_F(MatchForwarderTest, EndsAtACycleOfMatches) {
  set_sources(4, {2, 3, 5});
  set_sources(3, {1, 4});
  EXPECT_THAT(run_query().answered, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(alliance_.delegation_count, 6);
}

TEST_F(MatchForwarderTest, IgnoresALinkToAMemberThatIsNoNeighbor) {
  set_sources(5, {7, 99});
  const RequestResult result = run_query();
  EXPECT_THAT(result.answered, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(result.failures, IsEmpty());
}

TEST_F(MatchForwarderTest, FailsOverToAnotherReplica) {
  alliance_.partition_manager(make_manager_id(4, 0));
  // The request's hash selects the first replica.
  for (int attempt = 0; attempt < 8; ++attempt) {
    EXPECT_THAT(run_query().answered, ElementsAre(1, 2, 3, 4, 5));
    EXPECT_LE(arrival_delays_.at(5), 100ms);
  }
}

TEST_F(MatchForwarderTest, BurstFailsOverWithoutPings) {
  for (int index = 0; index < 2; ++index) alliance_.start_request(make_forwarded_query());
  alliance_.loop.run_for(500ms);
  const int ping_count = alliance_.ping_count;
  alliance_.partition_manager(make_manager_id(4, 0));
  std::vector<std::shared_ptr<RequestResult>> results(8);
  for (auto& result : results) result = alliance_.start_request(make_forwarded_query());
  alliance_.loop.run_for(1s);
  for (const auto& result : results) EXPECT_THAT(result->answered, ElementsAre(1, 2, 3, 4, 5));
  // Each replica of a relay may have seen too few of the queries.
  EXPECT_LT(alliance_.ping_count - ping_count, ping_count);
}

TEST_F(MatchForwarderTest, ReportsAFailedMemberBeforeTheTimeout) {
  for (const int index : {0, 1}) alliance_.partition_manager(make_manager_id(4, index));
  const RequestResult result = run_query();
  EXPECT_THAT(result.answered, ElementsAre(1, 2, 3));
  EXPECT_THAT(result.unroutable, ElementsAre(4));
  EXPECT_THAT(result.failures, ElementsAre(Pair(4, "timeout")));
}

TEST_F(MatchForwarderTest, DiscardsAnAlteredAnswer) {
  alliance_.interceptor = [](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.asn != Asn{4} || !message.delegation_reply().has_forwarded()) return true;
    for (wire::Signed& answer :
         *message.mutable_delegation_reply()->mutable_forwarded()->mutable_answers()) {
      answer.mutable_payload()->back() ^= 1;
    }
    return true;
  };
  const RequestResult result = run_query();
  EXPECT_THAT(result.answered, ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(result.unroutable, ElementsAre(5));
}

}  // namespace
}  // namespace bifrost
