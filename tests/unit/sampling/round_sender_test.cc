// Rounds against scripted members that answer late, or that an overloaded relay hides.
#include "incident/sampling/round_sender.h"

#include <gtest/gtest.h>

#include "packet/packet_builder.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"
#include "trace/member_outcome.h"

namespace bifrost {
namespace {

class RoundSenderTest : public testing::Test, public Requester {
 protected:
  static constexpr uint32_t kMemberCount = 200;

  RoundSenderTest() {
    std::vector<Member> members;
    for (uint32_t asn = 1; asn <= kMemberCount; ++asn)
      members.push_back(make_test_member(Asn{asn}, {}, {Asn{asn % kMemberCount + 1}}, 1));
    roster_.emplace(make_test_roster(std::move(members)));
    sender_.emplace(loop_, *this, *roster_, Asn{1});
  }

  void send_request(wire::Request /*request*/, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    options_ = std::move(options);
    on_answer_ = std::move(on_answer);
    on_done_ = std::move(on_done);
  }

  void start_round() {
    WeightedSamples samples;
    samples.samples.push_back({build_digest_input(PacketSpec{}), loop_.now()});
    samples.details.resize(1);
    sender_->start_round({.filters = {{}}}, samples, [this](auto&) { ++outcome_count_; });
  }

  bool resume_round() {
    return sender_->resume_round({.filters = {{}}}, [this](auto&) { ++outcome_count_; });
  }

  void deliver_answers(uint32_t first_asn, uint32_t last_asn) {
    loop_.run_for(50ms);
    for (uint32_t asn = first_asn; asn <= last_asn; ++asn) {
      wire::Answer answer;
      on_answer_(Asn{asn}, answer);
    }
  }

  // Ends the request with a failure for each member from `first_asn` on.
  void fail_members(uint32_t first_asn, wire::FailureReason reason) {
    std::vector<MemberFailure> failures;
    for (uint32_t asn = first_asn; asn <= kMemberCount; ++asn)
      failures.push_back({Asn{asn}, reason, kOverloadRetryDelay});
    on_done_(failures);
  }

  SimulatedLoop loop_;
  std::optional<RosterHolder> roster_;
  std::optional<RoundSender> sender_;
  RequestOptions options_;  // These three are of the latest request.
  AnswerHandler on_answer_;
  CompletionHandler on_done_;
  int outcome_count_ = 0;
};

TEST_F(RoundSenderTest, RoundThatOverloadedMembersWillRefuseDoesNotEndTheBackoff) {
  start_round();
  deliver_answers(1, 50);
  fail_members(51, wire::FAILURE_REASON_BUSY);
  ASSERT_TRUE(sender_->get_pacer().is_congested());
  start_round();
  deliver_answers(1, 50);
  loop_.run_for(400ms);
  EXPECT_TRUE(sender_->is_round_outstanding());
  EXPECT_TRUE(sender_->get_pacer().is_congested());
  EXPECT_EQ(sender_->get_unreached().at(0).get_reason(), "busy");
}

TEST_F(RoundSenderTest, ResumedRoundOfBusyMembersIsEvaluatedBeforeItsDeadline) {
  start_round();
  deliver_answers(1, 50);
  fail_members(51, wire::FAILURE_REASON_BUSY);
  ASSERT_TRUE(resume_round());
  deliver_answers(51, kMemberCount - 1);
  loop_.run_for(2500ms);
  EXPECT_EQ(sender_->get_unreached().size(), 1);
}

TEST_F(RoundSenderTest, FewOverloadedMembersOfALargeAllianceAreAskedAloneAfterABackoff) {
  start_round();
  deliver_answers(1, kMemberCount - 5);
  fail_members(kMemberCount - 4, wire::FAILURE_REASON_BUSY);
  EXPECT_GT(sender_->get_pacer().get_earliest_round_time(), loop_.now());
  ASSERT_TRUE(resume_round());
  EXPECT_EQ(options_.targets.size(), 5);
}

TEST_F(RoundSenderTest, RefusalIsListedAndDelaysTheNextRoundBeforeTheRequestEnds) {
  start_round();
  deliver_answers(1, 110);
  options_.on_overload(Asn{111});
  loop_.run_for(2500ms);
  ASSERT_EQ(outcome_count_, 1);
  EXPECT_EQ(sender_->get_unreached().at(0).get_reason(), "busy");
  EXPECT_EQ(sender_->get_unreached().at(1).get_reason(), "timeout");
  EXPECT_GT(sender_->get_pacer().get_earliest_round_time(), loop_.now() + 1s);
}

TEST_F(RoundSenderTest, RefusalThatAnotherRouteMakesUpForCausesNoBackoff) {
  start_round();
  for (uint32_t asn = 2; asn <= kMemberCount; ++asn) options_.on_overload(Asn{asn});
  deliver_answers(1, kMemberCount);
  on_done_({});
  EXPECT_FALSE(sender_->get_pacer().is_congested());
  EXPECT_TRUE(sender_->get_unreached().empty());
}

TEST_F(RoundSenderTest, OneLateAnswerDoesNotHideThatMostMembersTimedOut) {
  start_round();
  deliver_answers(1, 50);
  loop_.run_for(5s);
  ASSERT_EQ(outcome_count_, 1);
  deliver_answers(51, 51);
  fail_members(52, wire::FAILURE_REASON_TIMEOUT);
  ASSERT_TRUE(resume_round());
  EXPECT_EQ(options_.targets.size(), kMemberCount - 51);
}

}  // namespace
}  // namespace bifrost
