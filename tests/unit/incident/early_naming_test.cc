// An entry is named once the members on its path have answered. The others are listed as pending.
#include <gtest/gtest.h>

#include "common/link_result.h"
#include "incident/sampling/query_round.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/evidence/test_rounds.h"
#include "tests/unit/incident/incident_fixture.h"
#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

// A first round of 20 samples from member 1 to 1,000 members.
class PreliminaryOutcomeTest : public testing::Test, private Requester {
 protected:
  PreliminaryOutcomeTest() {
    RoundRequest request{.filters = {{}},
                         .is_alliance_wide = true,
                         .preliminary_outcomes = PreliminaryOutcomes::kForEachEntry};
    for (uint32_t asn = 1; asn <= 1000; ++asn) request.members.insert({asn});
    run_query_round(
        loop_, *this, request,
        std::make_shared<RoundResult>(Asn{1}, make_round(make_range(0, 20))->get_samples()),
        [this](const RoundOutcome& outcome) {
          outcomes_.push_back(outcome);
          entries_.clear();
          for (const auto& [key, attribution] : attribute_samples(*outcome.result).attributions) {
            if (key.kind == EntryKind::kIngress) entries_.insert(key.link.id.value);
          }
        });
  }

  // Adds a link that matches `sample_count` samples from `first_sample` on.
  void add_link(const std::string& name, const Link& link, Direction direction,
                uint32_t first_sample = 0, uint32_t sample_count = 20) {
    wire::DirectionResult& result = add_edge_link(*answer_.mutable_query(), name);
    result.set_direction(direction);
    add_matches(result, 1, make_range(first_sample, sample_count));
    wire::LinkResult& message = *answer_.mutable_query()->mutable_links()->rbegin();
    set_link_kind(link, message);
    message.set_peer_asn(link.peer_asn.value);
  }

  static Link make_member_link(uint32_t peer_asn) {
    return {.kind = wire::LINK_KIND_MEMBER, .peer_asn = {peer_asn}};
  }

  void deliver_answer(uint32_t asn) {
    on_answer_({asn}, answer_);
    answer_.Clear();
    loop_.run_for(10ms);
  }

  SimulatedLoop loop_;
  CompletionHandler on_done_;
  std::vector<RoundOutcome> outcomes_;
  std::set<std::string> entries_;  // Of the latest outcome.

 private:
  void send_request(wire::Request, RequestOptions, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    on_answer_ = std::move(on_answer);
    on_done_ = std::move(on_done);
  }

  AnswerHandler on_answer_;
  wire::Answer answer_;
};

TEST_F(PreliminaryOutcomeTest, FollowsTheLastAnswerOnThePath) {
  add_link("from-2", make_member_link(2), wire::DIRECTION_IN);
  deliver_answer(1);
  EXPECT_TRUE(outcomes_.empty());
  add_link("to-1", make_member_link(1), wire::DIRECTION_OUT);
  add_link("edge", {.kind = wire::LINK_KIND_EXTERNAL}, wire::DIRECTION_IN);
  deliver_answer(2);
  ASSERT_EQ(outcomes_.size(), 1);
  EXPECT_TRUE(outcomes_[0].is_preliminary);
  EXPECT_FALSE(outcomes_[0].is_slow);
  EXPECT_EQ(entries_, std::set<std::string>{"edge"});
  EXPECT_EQ(std::ranges::count(outcomes_[0].unreached, "pending", &UnreachedMember::get_reason),
            998);

  on_done_({{.asn = {3}}});
  ASSERT_EQ(outcomes_.size(), 2);
  EXPECT_FALSE(outcomes_[1].is_preliminary || outcomes_[1].is_update);
  ASSERT_EQ(outcomes_[1].unreached.size(), 1);
  EXPECT_EQ(outcomes_[1].unreached[0].get_reason(), "timeout");
}

TEST_F(PreliminaryOutcomeTest, LongPathDelaysAnotherEntryOnlyBriefly) {
  add_link("from-2", make_member_link(2), wire::DIRECTION_IN, 0, 4);
  add_link("edge", {.kind = wire::LINK_KIND_EXTERNAL}, wire::DIRECTION_IN, 4, 16);
  deliver_answer(1);
  for (uint32_t asn = 2; asn < 22; ++asn) {
    add_link("to-previous", make_member_link(asn - 1), wire::DIRECTION_OUT, 0, 4);
    add_link("from-next", make_member_link(asn + 1), wire::DIRECTION_IN, 0, 4);
    deliver_answer(asn);
  }
  ASSERT_EQ(outcomes_.size(), 1);
  EXPECT_EQ(entries_, std::set<std::string>{"edge"});
}

TEST_F(PreliminaryOutcomeTest, IxpPortIsNoEntryWhileItsSenderMayAnswer) {
  add_link("port", {.kind = wire::LINK_KIND_IXP}, wire::DIRECTION_IN);
  deliver_answer(1);
  ASSERT_EQ(outcomes_.size(), 1);
  EXPECT_TRUE(entries_.empty());
  on_done_({});
  EXPECT_EQ(entries_, std::set<std::string>{"port"});
}

class SlowMemberTest : public IncidentTest {
 protected:
  // Opens an incident for a flood on `path`. The victim reaches `slow_member` in `round_trip`.
  void start_incident(const Path& path, char slow_member, Duration round_trip) {
    start_alliance();
    for (const int index : {0, 1}) {
      for (const int other_index : {0, 1}) {
        const NodeId victim = get_manager('a', index).get_transport().get_local_node();
        const NodeId other = get_manager(slow_member, other_index).get_transport().get_local_node();
        network_.disconnect(victim, other);
        network_.connect(victim, other, round_trip);
      }
    }
    add_flow(path, 1000);
    open_incident();
  }
};

TEST_F(SlowMemberTest, ReentryIsNeverAnIngressInAnAllianceWithoutSurveys) {
  start_incident(kFromCViaD, 'c', 180ms);
  for (Duration elapsed{}; elapsed < 1s; elapsed += 10ms) {
    ASSERT_FALSE(get_named_links().contains("d-edge")) << to_seconds(elapsed);
    run_for(10ms);
  }
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_EQ(get_links(get_view().findings.reentries()), Names{"d-edge"});
  EXPECT_TRUE(get_view().unreached.empty());
}

// The alliance is large enough for surveys. Member d is off the flood's path, and is the only
// neighbor of the offline members.
class SlowBystanderTest : public SlowMemberTest {
 protected:
  SlowBystanderTest() { offline_member_count_ = kMinSurveyMemberCount - 4; }

  // Returns the reason for which the replica `index` lists member d as unreached, or "".
  std::string get_bystander_reason(int index = 0) {
    for (const UnreachedMember& member : get_view(index).unreached) {
      if (member.asn == get_asn('d')) return std::string(member.get_reason());
    }
    return "";
  }
};

TEST_F(SlowBystanderTest, IsPendingAtBothReplicasWhileTheEntryIsNamed) {
  start_incident(kFromC, 'd', 180ms);
  run_for(100ms);
  for (const int index : {0, 1}) {
    const IncidentView view = get_view(index);
    ASSERT_EQ(get_links(view.findings.ingress()), Names{"c-edge"});
    EXPECT_NEAR(view.findings.ingress(0).share(), 1, 0.01);
    EXPECT_EQ(get_bystander_reason(index), "pending");
  }
  run_for(700ms);  // The survey and the query each take round trips to member d.
  EXPECT_EQ(get_bystander_reason(), "");
}

TEST_F(SlowMemberTest, LateAnswerCausesNoFurtherRound) {
  const CounterWatcher rounds("incident_rounds_total");
  start_incident(kFromC, 'd', 600ms);
  run_for(1400ms);
  EXPECT_TRUE(get_view().unreached.empty());
  EXPECT_EQ(rounds.get_increase(), 1);
}

}  // namespace
}  // namespace bifrost
