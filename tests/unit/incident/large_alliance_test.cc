#include <gtest/gtest.h>

#include "incident/sampling/query_round.h"
#include "incident/sampling/round_schedule.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

// One round to 1,000 members.
class LargeRoundTest : public testing::Test, private Requester {
 protected:
  LargeRoundTest() {
    RoundRequest request{.filters = {{}}, .is_alliance_wide = true};
    for (uint32_t asn = 1; asn <= 1000; ++asn) request.members.insert({asn});
    run_query_round(loop_, *this, request, std::make_shared<RoundResult>(Asn{1}, WeightedSamples{}),
                    [this](const RoundOutcome& outcome) { outcomes_.push_back(outcome); });
  }

  void deliver_answers(uint32_t member_count, Duration interval) {
    for (uint32_t asn = 1; asn <= member_count; ++asn) {
      wire::Answer answer;
      on_answer_({asn}, answer);
      loop_.run_for(interval);
    }
  }

  SimulatedLoop loop_;
  Duration timeout_{};
  AnswerHandler on_answer_;
  CompletionHandler on_done_;
  std::vector<RoundOutcome> outcomes_;

 private:
  void send_request(wire::Request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    timeout_ = options.timeout;
    on_answer_ = std::move(on_answer);
    on_done_ = std::move(on_done);
  }
};

TEST_F(LargeRoundTest, SlowFirstRoundCollectsEveryAnswer) {
  EXPECT_GT(timeout_, 8s);
  deliver_answers(1000, 8ms);
  on_done_({});
  ASSERT_EQ(outcomes_.size(), 1);
  EXPECT_TRUE(outcomes_[0].unreached.empty());
}

TEST_F(LargeRoundTest, SilentMajorityIsNotAwaitedUntilTheDeadline) {
  deliver_answers(300, 1ms);
  loop_.run_for(3700ms);
  ASSERT_EQ(outcomes_.size(), 1);
  EXPECT_EQ(outcomes_[0].unreached.size(), 700);
}

TEST(RoundScheduleTest, LargeAllianceBacksOffSoonerUnlessRoundsMakeProgress) {
  RoundSchedule schedule;
  for (int index = 0; index < 3; ++index) schedule.record_round(TimePoint());
  EXPECT_LT(schedule.get_due_time(true, 40), TimePoint(400ms));
  EXPECT_GT(schedule.get_due_time(true, 1000), TimePoint(2s));
  schedule.reset_backoff();
  EXPECT_EQ(schedule.get_due_time(true, 1000), schedule.get_due_time(true, 40));
}

TEST_F(IncidentTest, FloodFromUnreachableMemberCausesFewRoundsInLargeAlliance) {
  offline_member_count_ = 996;
  start_alliance();
  kill_managers('c');
  add_flow(kFromC, 1000);
  add_flow(kFromD, 1000);
  open_incident();
  run_for(2s);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
  EXPECT_EQ(get_view().findings.round_count(), 2);
}

}  // namespace
}  // namespace bifrost
