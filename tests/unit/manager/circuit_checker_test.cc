#include "manager/circuit_checker.h"

#include <gmock/gmock.h>

#include "common/recent_warnings.h"

namespace bifrost {
namespace {

// AS1 and AS2 answer with the parallel links between them.
class ParallelLinkRequester final : public Requester {
 public:
  void send_request(wire::Request, RequestOptions, AnswerHandler on_answer,
                    CompletionHandler) override {
    for (const uint32_t asn : {1, 2}) {
      wire::Answer answer;
      for (const std::string& circuit_id : circuit_ids[asn - 1]) {
        wire::ParallelLink& link = *answer.mutable_query()->add_parallel_links();
        link.set_peer_asn(3 - asn);
        link.set_circuit_id(circuit_id);
      }
      on_answer(Asn{asn}, answer);
    }
  }

  std::array<std::vector<std::string>, 2> circuit_ids;
};

TEST(CircuitCheckerTest, WarnsOnlyIfTheTwoListsDiffer) {
  ParallelLinkRequester requester;
  CircuitChecker checker(requester);
  size_t answer_count = 0;
  const auto count_answer = [&](Asn, wire::Answer&) { ++answer_count; };
  const auto has_warning = testing::Contains(testing::HasSubstr("circuit_id values"));

  requester.circuit_ids = {{{"east", "west"}, {"west", "east"}}};
  checker.send_request({}, {}, count_answer, nullptr);
  EXPECT_THAT(list_recent_warnings(), testing::Not(has_warning));
  EXPECT_EQ(answer_count, 2);

  requester.circuit_ids[1][0] = "wets";
  checker.send_request({}, {}, nullptr, nullptr);
  EXPECT_THAT(list_recent_warnings(),
              testing::Contains(testing::HasSubstr("[east, wets] and [east, west]")));
}

}  // namespace
}  // namespace bifrost
