#include "trace/surveying_requester.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <deque>

#include "common/protocol_limits.h"
#include "packet/packet_builder.h"
#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"
#include "trace/destination_index.h"

namespace bifrost {
namespace {

using testing::ElementsAre;

wire::Query make_large_query(size_t sample_count, const std::function<int(int)>& draw_below) {
  std::vector<Sample> samples(sample_count);
  for (Sample& sample : samples) {
    const IpAddress destination{
        false, {10, static_cast<uint8_t>(draw_below(2)), 0, static_cast<uint8_t>(draw_below(32))}};
    sample = {build_digest_input({.destination = destination}),
              TimePoint(-1ms * draw_below(60000))};
  }
  wire::Query query;
  *query.mutable_samples() =
      encode_sample_batch(samples, TimePoint(), 1ms * draw_below(4000), 1ms * draw_below(4000));
  return query;
}

RC_GTEST_PROP(SurveyTest, ScopeContainsTheQuerysScope, ()) {
  wire::Query query = make_large_query(256, [](int limit) { return *rc::gen::inRange(0, limit); });
  if (const int length = *rc::gen::element(0, 15, 16, 24, 32); length > 0) {
    *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{{{false, {10}}, length}});
  }
  const QueryScope expected = get_query_scope(query, {}).value();
  const QueryScope scope = get_query_scope(make_survey(query).value(), {}).value();
  RC_ASSERT(scope.slots == expected.slots && scope.network_slots == expected.network_slots);
  RC_ASSERT(scope.start <= expected.start && scope.traffic_start <= expected.traffic_start);
  RC_ASSERT(scope.end >= expected.end);
}

TEST(SurveyTest, FloodAcrossShortPrefixNeedsOneSample) {
  int draw_count = 0;
  wire::Query query = make_large_query(256, [&](int limit) { return draw_count++ % limit; });
  *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("10.0.0.0/15")});
  EXPECT_EQ(make_survey(query).value().samples().ages_ms_size(), 1);
}

TEST(SurveyTest, ScopeSpansTheRetentionWindowOnlyAtAMemberWithLeases) {
  wire::Query query = make_large_query(20, [](int) { return 0; });
  *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("10.0.0.0/24")});
  *query.mutable_watch()->add_further_filters() = query.watch().filter();
  EXPECT_EQ(get_query_scope(query, {}, true)->traffic_start, TimePoint(-kRetentionWindow));
  EXPECT_EQ(get_query_scope(query, {}, false)->traffic_start, TimePoint(-kEvidenceWindow));
}

TEST(SurveyTest, SmallBatchIsSurveyedOnlyForIncident) {
  wire::Query query = make_large_query(20, [](int) { return 0; });
  EXPECT_FALSE(make_survey(query));
  *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("10.0.0.0/15")});
  EXPECT_TRUE(make_survey(query));
}

class SurveyingRequesterTest : public testing::Test, private Requester, private Surveyor {
 protected:
  struct Call {
    wire::Request request;
    RequestOptions options;
    AnswerHandler on_answer;
    CompletionHandler on_done;
  };

  void set_member_count(size_t member_count) {
    std::vector<Member> members(member_count);
    for (uint32_t index = 0; index < member_count; ++index) members[index].asn = {index + 1};
    roster_.set(make_test_roster(members));
  }

  // The samples are 0 to 9 s old, in turn.
  void send_query(size_t member_count, size_t sample_count, bool places_limits = false) {
    set_member_count(member_count);
    wire::Request request;
    *request.mutable_query() = make_large_query(sample_count, [](int) { return 0; });
    for (size_t index = 0; index < sample_count; ++index)
      request.mutable_query()->mutable_samples()->set_ages_ms(int(index), 1000 * (index % 10));
    if (places_limits) {
      request.set_priority(wire::PRIORITY_FIRST_ROUND);
      request.mutable_query()->mutable_limit_request();
    }
    requester_.send_request(
        request, {.timeout = places_limits ? kMaxRequestTimeout : 3s},
        [this](Asn asn, wire::Answer& answer) {
          answered_.push_back(asn.value);
          latest_answer_ = answer.query();
        },
        [this](const std::vector<MemberFailure>& failures) {
          for (const MemberFailure& failure : failures) failed_.push_back(failure.asn.value);
        });
  }

  void deliver_answer(size_t call_index, uint32_t asn, bool is_scope_absent,
                      uint32_t recent_forwarded_count = 1) {
    wire::Answer answer;
    answer.set_recent_forwarded_count(recent_forwarded_count);
    answer.mutable_query()->set_is_scope_absent(is_scope_absent);
    calls_.at(call_index).on_answer({asn}, answer);
  }

  SimulatedLoop loop_;
  RosterHolder roster_{nullptr};
  SurveyingRequester requester_{loop_, *this, *this, roster_};
  std::deque<Call> calls_;
  std::vector<uint32_t> answered_;
  wire::QueryAnswer latest_answer_;
  std::vector<uint32_t> failed_;
  // Of the unsigned survey, which ends at once.
  std::map<uint32_t, wire::SurveyVerdict> verdicts_;
  std::optional<SurveyOptions> survey_options_;

  std::vector<Asn> slow_members_;

 private:
  std::vector<Asn> list_slow_members() const override { return slow_members_; }

  void start_survey(wire::Query /*query*/, SurveyOptions options, VerdictHandler on_verdict,
                    std::function<void()> on_done) override {
    survey_options_ = std::move(options);
    for (const auto& [asn, verdict] : verdicts_) on_verdict({asn}, verdict);
    on_done();
  }

  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    calls_.push_back(
        {std::move(request), std::move(options), std::move(on_answer), std::move(on_done)});
  }
};

TEST_F(SurveyingRequesterTest, SmallAllianceOrBatchSkipsTheSurvey) {
  send_query(kMinSurveyMemberCount - 1, 1000);
  send_query(kMinSurveyMemberCount, 10);
  EXPECT_EQ(calls_.at(0).request.query().samples().ages_ms_size(), 1000);
  EXPECT_EQ(calls_.at(1).request.query().samples().ages_ms_size(), 10);
}

TEST_F(SurveyingRequesterTest, AccountsForEveryMemberAcrossBothPhases) {
  const CounterWatcher surveys("surveys_total");
  const CounterWatcher survey_candidates("survey_candidates_total");
  send_query(kMinSurveyMemberCount, 1000);
  EXPECT_EQ(calls_.at(0).request.query().samples().ages_ms_size(), 1);
  deliver_answer(0, 1, true);
  deliver_answer(0, 2, false);
  deliver_answer(0, 3, false);
  loop_.run_for(1s);
  EXPECT_THAT(calls_.at(1).options.targets, ElementsAre(Asn{2}, Asn{3}));
  EXPECT_EQ(calls_.at(1).request.query().samples().ages_ms_size(), 1000);
  deliver_answer(1, 2, false);
  calls_.at(1).on_done({{.asn = {3}}});

  deliver_answer(0, 4, false);
  calls_.at(0).on_done({{.asn = {5}}});
  EXPECT_EQ(calls_.at(2).options.timeout, 2s);
  EXPECT_THAT(failed_, testing::IsEmpty());
  calls_.at(2).on_done({{.asn = {4}}});
  EXPECT_THAT(answered_, ElementsAre(1, 2));
  EXPECT_THAT(failed_, ElementsAre(3, 4, 5));
  EXPECT_EQ(surveys.get_increase(), 1);
  EXPECT_EQ(survey_candidates.get_increase(), 3);
}

TEST_F(SurveyingRequesterTest, SlowMemberGetsTheSamplesWithoutASurvey) {
  slow_members_ = {Asn{7}};
  send_query(kMinSurveyMemberCount, 1000);
  EXPECT_EQ(calls_.at(0).request.query().samples().ages_ms_size(), 1000);
  EXPECT_EQ(calls_.at(0).options.targets, slow_members_);
  EXPECT_EQ(survey_options_->targets.size(), kMinSurveyMemberCount - 1);
  EXPECT_EQ(calls_.at(1).options.excluded_members, slow_members_);
  calls_.at(1).on_done({});
  calls_.at(0).on_done({{.asn = {7}}});
  EXPECT_THAT(failed_, ElementsAre(7));
}

TEST_F(SurveyingRequesterTest, ManySlowMembersAreSurveyed) {
  for (uint32_t asn = 1; asn <= 20; ++asn) slow_members_.push_back({asn});
  send_query(kMinSurveyMemberCount, 1000);
  ASSERT_EQ(calls_.size(), 1);
  EXPECT_TRUE(calls_.at(0).request.query().is_survey());
}

TEST_F(SurveyingRequesterTest, MemberWithAGapAndNoTrafficGetsNoSamples) {
  send_query(kMinSurveyMemberCount, 1000);
  wire::Answer answer;
  answer.mutable_query()->set_is_scope_absent(true);
  for (const int end_age_ms : {2500, 20'000}) {
    wire::Gap& gap = *answer.mutable_query()->add_links()->add_results()->add_gaps();
    gap.set_start_age_ms(end_age_ms + 1000);
    gap.set_end_age_ms(end_age_ms);
  }
  calls_.at(0).on_answer({2}, answer);
  calls_.at(0).on_done({});
  loop_.run_for(1s);
  EXPECT_EQ(calls_.size(), 1);
  EXPECT_THAT(answered_, ElementsAre(2));
  ASSERT_EQ(latest_answer_.links_size(), 1);
  const auto unknown = decode_index_set(latest_answer_.links(0).results(0).unknown(), 1000).value();
  EXPECT_EQ(unknown.size(), 100);
  EXPECT_TRUE(std::ranges::all_of(unknown, [](uint32_t index) { return index % 10 == 3; }));
}

TEST_F(SurveyingRequesterTest, RoundForTheLateMembersOfALargeAllianceIsSurveyed) {
  set_member_count(kMinSurveyMemberCount);
  wire::Request request;
  *request.mutable_query() = make_large_query(1024, [](int) { return 0; });
  *request.mutable_query()->mutable_watch()->mutable_filter() =
      to_wire(TrafficFilter{*parse_prefix("10.0.0.0/24")});
  RequestOptions options;
  for (uint32_t asn = 1; asn <= 50; ++asn) options.targets.push_back({asn});
  requester_.send_request(request, options, nullptr, nullptr);
  EXPECT_TRUE(calls_.at(0).request.query().is_survey());
  EXPECT_EQ(calls_.at(0).options.targets, options.targets);
}

TEST_F(SurveyingRequesterTest, SurveyCoversTheMembersThatForwardingDidNotReach) {
  send_query(kMinSurveyMemberCount, 1000, true);
  EXPECT_TRUE(calls_.at(0).request.query().forwards_on_match());
  deliver_answer(0, 1, false);
  deliver_answer(0, 2, false, 2);
  loop_.run_for(100ms);
  ASSERT_EQ(calls_.size(), 1);
  calls_.at(0).on_done({});
  loop_.run_for(50ms);
  EXPECT_TRUE(calls_.at(1).request.query().is_survey());
  EXPECT_EQ(calls_.at(1).request.priority(), wire::PRIORITY_LATER_ROUND);

  deliver_answer(1, 1, false);
  deliver_answer(1, 3, true);
  deliver_answer(1, 4, false);
  calls_.at(1).on_done({{.asn = {2}}, {.asn = {5}}});
  EXPECT_THAT(calls_.at(2).options.targets, ElementsAre(Asn{4}));
  EXPECT_FALSE(calls_.at(2).request.query().forwards_on_match());
  deliver_answer(2, 4, false);
  calls_.at(2).on_done({});
  EXPECT_THAT(answered_, ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(failed_, ElementsAre(5));
}

TEST_F(SurveyingRequesterTest, SignedSurveyCoversOnlyTheMembersWithoutAVerdict) {
  verdicts_ = {{2, wire::SURVEY_VERDICT_ABSENT},
               {3, wire::SURVEY_VERDICT_NEEDS_SAMPLES},
               {4, wire::SURVEY_VERDICT_NEEDS_SIGNED_SURVEY}};
  send_query(kMinSurveyMemberCount, 1000, true);
  deliver_answer(0, 1, false);
  calls_.at(0).on_done({});
  loop_.run_for(1s);
  EXPECT_EQ(survey_options_->targets.size(), kMinSurveyMemberCount - 1);
  EXPECT_FALSE(survey_options_->is_urgent);
  EXPECT_THAT(answered_, ElementsAre(1, 2));
  EXPECT_THAT(calls_.at(1).options.excluded_members, ElementsAre(Asn{1}, Asn{2}, Asn{3}));
  EXPECT_THAT(calls_.at(2).options.targets, ElementsAre(Asn{3}));
  calls_.at(1).on_done({{.asn = {4}}});
  calls_.at(2).on_done({{.asn = {3}}});
  EXPECT_THAT(failed_, ElementsAre(3, 4));
}

TEST_F(SurveyingRequesterTest, FailedForwardingStartsAnUrgentSurvey) {
  send_query(kMinSurveyMemberCount, 1000, true);
  calls_.at(0).options.on_no_route({2});
  loop_.run_for(1ms);
  EXPECT_EQ(calls_.at(1).request.priority(), wire::PRIORITY_FIRST_ROUND);
  calls_.at(1).on_done({{.asn = {2}}});
  deliver_answer(0, 2, false);
  EXPECT_THAT(answered_, testing::IsEmpty());
  EXPECT_THAT(failed_, ElementsAre(2));
}

TEST_F(SurveyingRequesterTest, SilentForwardingStartsAnUrgentSurvey) {
  send_query(kMinSurveyMemberCount, 1000, true);
  loop_.run_for(kMaxRequestTimeout / 2);
  EXPECT_EQ(calls_.at(1).request.priority(), wire::PRIORITY_FIRST_ROUND);
}

TEST_F(SurveyingRequesterTest, MemberWithAnUnprobedPeerStartsAnUrgentSurvey) {
  send_query(kMinSurveyMemberCount, 1000, true);
  wire::Answer answer;
  answer.mutable_query()->add_unprobed_peer_asns(2);
  calls_.at(0).on_answer({1}, answer);
  loop_.run_for(1ms);
  EXPECT_EQ(calls_.at(1).request.priority(), wire::PRIORITY_FIRST_ROUND);
  EXPECT_THAT(calls_.at(1).options.excluded_members, ElementsAre(Asn{1}));
}

TEST_F(SurveyingRequesterTest, ReportedBurstDelaysALargeSignedSurveyForABoundedTime) {
  send_query(kMinSurveyMemberCount + 1, 1000, true);
  deliver_answer(0, 1, false, UINT32_MAX);
  calls_.at(0).on_done({});
  loop_.run_for(1s);
  EXPECT_TRUE(survey_options_);
  EXPECT_EQ(calls_.size(), 1);
  loop_.run_for(2s);
  EXPECT_EQ(calls_.size(), 2);
}

}  // namespace
}  // namespace bifrost
