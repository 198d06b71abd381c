// Unsigned surveys between delegation services on a simulated network.
#include <gmock/gmock.h>

#include "tests/unit/trace/test_alliance.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::Key;
using testing::Pair;

struct SurveyResult {
  std::map<uint32_t, wire::SurveyVerdict> verdicts;
  std::optional<Duration> duration;
};

// Members with an even ASN need the samples.
class SurveyAlliance : public TestAlliance {
 public:
  explicit SurveyAlliance(const Edges& edges, int replica_count = 1)
      : TestAlliance(edges, replica_count) {
    for (auto& [node, manager] : managers) {
      manager.service->get_surveys().set_handler(
          [this, asn = node.asn.value](const std::vector<IncomingSurvey>& surveys) {
            for (const IncomingSurvey& survey : surveys) {
              references[asn] = survey.request.reference;
              survey.reply(asn % 2 == 0 ? wire::SURVEY_VERDICT_NEEDS_SAMPLES
                                        : wire::SURVEY_VERDICT_ABSENT);
            }
          });
    }
  }

  // Asks every member except `origin`.
  std::shared_ptr<SurveyResult> start_survey(uint32_t origin = 1, uint32_t victim = 0) {
    SurveyOptions options{.reference = {loop.now() - 1s}, .timeout = kTimeout};
    for (const auto& [node, manager] : managers) {
      if (node.name == "0" && node.asn.value != origin) options.targets.push_back(node.asn);
    }
    wire::Query query = make_query(fmt::format("10.{}.0.1", victim > 0 ? victim : origin)).query();
    query.set_is_survey(true);
    auto result = std::make_shared<SurveyResult>();
    managers.at(make_manager_id(origin))
        .service->get_surveys()
        .start_survey(
            query, options,
            [result](Asn asn, wire::SurveyVerdict verdict) {
              EXPECT_TRUE(result->verdicts.emplace(asn.value, verdict).second);
            },
            [this, result, start = loop.now()] { result->duration = loop.now() - start; });
    return result;
  }

  SurveyResult run_survey(uint32_t victim = 0) {
    const auto result = start_survey(1, victim);
    loop.run_for(2 * kTimeout);
    EXPECT_TRUE(result->duration);
    return *result;
  }

  // Lets `change` alter the batches that member `asn` sends.
  void intercept_batches(uint32_t asn, const std::function<void(wire::SurveyBatch&)>& change) {
    interceptor = [asn, change](const NodeId& sender, const NodeId&, wire::Envelope& message) {
      if (sender.asn.value == asn) change(*message.mutable_survey_batch());
      return true;
    };
  }

  std::map<uint32_t, TimeEstimate> references;
};

const Edges kSurveyChain = {{1, 2}, {2, 3}, {3, 4}};

TEST(SurveyServiceTest, ConcurrentSurveysReachEveryMemberInSharedMessages) {
  constexpr uint32_t kMemberCount = 200;
  constexpr uint32_t kSurveyCount = 100;
  SurveyAlliance alliance(generate_edges(kMemberCount, 3));
  size_t message_count = 0;
  alliance.interceptor = [&](const NodeId&, const NodeId&, wire::Envelope&) {
    return ++message_count > 0;
  };
  std::vector<std::shared_ptr<SurveyResult>> results;
  for (uint32_t origin = 1; origin <= kSurveyCount; ++origin) {
    results.push_back(alliance.start_survey(origin));
    alliance.loop.run_for(5ms);
  }
  alliance.loop.run_for(2s);
  for (const auto& result : results) {
    EXPECT_TRUE(result->duration);
    ASSERT_EQ(result->verdicts.size(), kMemberCount - 1);
    for (const auto& [asn, verdict] : result->verdicts) {
      EXPECT_EQ(verdict == wire::SURVEY_VERDICT_ABSENT, asn % 2 == 1);
    }
  }
  // Separate surveys need a delegation and a reply per member.
  EXPECT_LT(message_count, 2 * kMemberCount * kSurveyCount / 5);
}

TEST(SurveyServiceTest, RelayCannotChangeTheQuestion) {
  SurveyAlliance alliance(kSurveyChain);
  alliance.intercept_batches(2, [](wire::SurveyBatch& batch) {
    for (wire::SurveyDelegation& delegation : *batch.mutable_delegations()) {
      wire::SurveyQuestion question;
      question.ParseFromString(delegation.question());
      *question.mutable_query()->mutable_samples() = make_query("10.1.9.9").query().samples();
      delegation.set_question(question.SerializeAsString());
    }
  });
  EXPECT_THAT(alliance.run_survey().verdicts, ElementsAre(Key(2)));
}

TEST(SurveyServiceTest, TagsCountForNoOtherMemberOrSurvey) {
  SurveyAlliance alliance(kSurveyChain);
  // In the tree of member 2, member 3 has index 1, and member 4 has index 2.
  std::optional<uint64_t> absent_tag;
  alliance.intercept_batches(2, [&](wire::SurveyBatch& batch) {
    for (int index = 0; index < batch.tags_size(); ++index) {
      if (batch.member_indexes(index) == 1 && !absent_tag) absent_tag = batch.tags(index);
      if (batch.member_indexes(index) > 0) batch.set_tags(index, absent_tag.value());
    }
  });
  EXPECT_THAT(alliance.run_survey().verdicts, ElementsAre(Key(2), Key(3)));
  EXPECT_THAT(alliance.run_survey().verdicts, ElementsAre(Key(2)));
}

TEST(SurveyServiceTest, DelayedSurveyStillCoversTheReferenceTime) {
  SurveyAlliance alliance(kSurveyChain);
  alliance.network.disconnect(make_manager_id(2), make_manager_id(3));
  alliance.network.connect(make_manager_id(2), make_manager_id(3), 1s);
  const TimePoint reference = alliance.loop.now() - 1s;
  EXPECT_EQ(alliance.run_survey().verdicts.size(), 3);
  for (const auto& [asn, estimate] : alliance.references) {
    EXPECT_LE(std::chrono::abs(estimate.time - reference), estimate.error) << asn;
  }
}

TEST(SurveyServiceTest, AnotherMembersPrefixGetsNoVerdict) {
  SurveyAlliance alliance(kSurveyChain);
  EXPECT_THAT(alliance.run_survey(3).verdicts, testing::IsEmpty());
  EXPECT_THAT(alliance.references, testing::IsEmpty());
}

TEST(SurveyServiceTest, MemberWithANewerRosterGivesNoVerdictButRelays) {
  SurveyAlliance alliance(kSurveyChain);
  RosterHolder& roster = alliance.managers.at(make_manager_id(3)).roster;
  roster.set(make_test_roster(roster.get()->get_members(), 2));
  EXPECT_THAT(alliance.run_survey().verdicts, ElementsAre(Key(2), Key(4)));
}

TEST(SurveyServiceTest, EndsAtOnceBehindAKilledManagerAndLaterBehindAFrozenOne) {
  SurveyAlliance alliance(kSurveyChain);
  alliance.partition_manager(make_manager_id(3));
  const SurveyResult frozen = alliance.run_survey();
  EXPECT_THAT(frozen.verdicts, ElementsAre(Pair(2, wire::SURVEY_VERDICT_NEEDS_SAMPLES)));
  EXPECT_LT(frozen.duration, 2s);
  alliance.kill_manager(make_manager_id(3));
  const SurveyResult killed = alliance.run_survey();
  EXPECT_THAT(killed.verdicts, ElementsAre(Key(2)));
  EXPECT_LT(killed.duration, 200ms);
}

TEST(SurveyServiceTest, ManyMembersBehindAFrozenHubGetASecondAttemptThroughAnother) {
  Edges edges = {{1, 2}, {1, 3}};
  for (uint32_t asn = 4; asn <= 100; ++asn) edges.insert(edges.end(), {{2, asn}, {3, asn}});
  SurveyAlliance alliance(edges);
  alliance.partition_manager(make_manager_id(2));
  const SurveyResult result = alliance.run_survey();
  EXPECT_EQ(result.verdicts.size(), 98);
  EXPECT_FALSE(result.verdicts.contains(2));
}

TEST(SurveyServiceTest, EndsAtOnceBehindAManagerOfThePreviousRelease) {
  SurveyAlliance alliance(kSurveyChain);
  alliance.network.set_protocol_revision(make_manager_id(2), make_manager_id(3), 1);
  const SurveyResult result = alliance.run_survey();
  EXPECT_THAT(result.verdicts, ElementsAre(Key(2)));
  EXPECT_LT(result.duration, 200ms);
}

TEST(SurveyServiceTest, UsesTheOtherReplica) {
  for (const int replica_index : {0, 1}) {
    SurveyAlliance alliance(kSurveyChain, 2);
    alliance.freeze_manager(make_manager_id(3, replica_index));
    EXPECT_EQ(alliance.run_survey().verdicts.size(), 3);
  }
}

TEST(SurveyServiceTest, MalformedTreeIsNotForwarded) {
  const std::vector<std::vector<uint32_t>> trees = {{},           {3, 4, 4, 0},
                                                    {3, 4, 4, 6}, {3, 6, 4, 2, 4, 2},
                                                    {2, 4, 4, 2}, {3, 10, 4, 8, 3, 6, 4, 4, 3, 2}};
  for (const std::vector<uint32_t>& tree : trees) {
    SurveyAlliance alliance(kSurveyChain);
    alliance.intercept_batches(2, [&](wire::SurveyBatch& batch) {
      for (wire::SurveyDelegation& delegation : *batch.mutable_delegations()) {
        delegation.mutable_tree()->Assign(tree.begin(), tree.end());
      }
    });
    EXPECT_THAT(alliance.run_survey().verdicts, ElementsAre(Key(2)));
    EXPECT_THAT(alliance.references, ElementsAre(Key(2)));
  }
}

}  // namespace
}  // namespace bifrost
