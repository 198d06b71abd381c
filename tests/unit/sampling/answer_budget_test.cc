#include <gtest/gtest.h>

#include "incident/sampling/query_round.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

class AnswerBudgetTest : public testing::Test, public Requester {
 protected:
  // Runs the round of one incident, in which `link_count` links of `responder` match every sample.
  RoundOutcome run_round(Asn responder, int link_count) {
    const std::vector<uint32_t> indexes = make_range(0, 256);
    responder_ = responder;
    answer_.Clear();
    for (int index = 0; index < link_count; ++index) {
      add_matches(add_edge_link(*answer_.mutable_query(), std::to_string(index)), 1, indexes);
    }
    RoundOutcome result;
    run_query_round(loop_, *this, {.filters = {{}}, .members = {responder}}, make_round(indexes),
                    [&](const RoundOutcome& outcome) { result = outcome; });
    loop_.run_for(1ms);
    return result;
  }

 private:
  void send_request(wire::Request /*request*/, RequestOptions /*options*/, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    loop_.post([=, this] {
      on_answer(responder_, answer_);
      on_done({});
    });
  }

  SimulatedLoop loop_;
  Asn responder_;
  wire::Answer answer_;
};

TEST_F(AnswerBudgetTest, LargeAnswersToManyIncidentsShareOneBudgetPerMember) {
  std::vector<RoundOutcome> outcomes;
  size_t byte_count = 0;
  for (int incident = 0; incident < 16; ++incident) {
    const RoundOutcome& outcome = outcomes.emplace_back(run_round(Asn{2}, 4096));
    const MemberObservation* member = outcome.result->find_member(Asn{2});
    if (member != nullptr) byte_count += member->estimate_memory_size();
    EXPECT_EQ(outcome.unreached.size(), member == nullptr ? 1 : 0);
  }
  EXPECT_LT(byte_count, 65 << 20);
  EXPECT_EQ(outcomes.back().unreached.at(0).get_reason(), "invalid_answer");
  EXPECT_TRUE(run_round(Asn{2}, 6).unreached.empty());
  EXPECT_TRUE(run_round(Asn{3}, 4096).unreached.empty());
  outcomes.clear();
  EXPECT_TRUE(run_round(Asn{2}, 4096).unreached.empty());
}

}  // namespace
}  // namespace bifrost
