#include "evidence/link_ends.h"

#include <gtest/gtest.h>

#include "evidence/path_reconstruction.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// Members 1 and 2 have unprobed edge links and share two links, of which each probes one. The
// samples match only where they leave member 1.
class ParallelLinksTest : public testing::Test {
 protected:
  static wire::QueryAnswer make_answer(uint32_t peer, const std::string& probed_circuit,
                                       const std::string& unprobed_circuit) {
    wire::QueryAnswer answer;
    answer.set_has_unprobed_edge_links(true);
    answer.add_unprobed_peer_asns(peer);
    for (const std::string& circuit_id : {probed_circuit, unprobed_circuit}) {
      wire::ParallelLink& link = *answer.add_parallel_links();
      link.set_peer_asn(peer);
      link.set_circuit_id(circuit_id);
    }
    answer.mutable_parallel_links(0)->set_probed_link("probed");
    return answer;
  }

  static EntryKind find_entry_kind(const wire::QueryAnswer& peer_answer) {
    wire::QueryAnswer answer = make_answer(2, "east", "west");
    wire::DirectionResult& delivery = add_edge_link(answer, "delivery");
    delivery.set_direction(wire::DIRECTION_OUT);
    add_matches(delivery, 1, make_range(0, 20));
    const auto round = make_round(make_range(0, 20));
    round->add_answer(Asn{1}, answer);
    round->add_answer(Asn{2}, peer_answer);
    return attribute_samples(*round).attributions.begin()->first.kind;
  }
};

TEST_F(ParallelLinksTest, LinksProbedAtDifferentEndsAreObserved) {
  EXPECT_EQ(find_entry_kind(make_answer(1, "west", "east")), EntryKind::kIngress);
}

TEST_F(ParallelLinksTest, LinkWithoutProbeAtEitherEndIsUnobserved) {
  EXPECT_EQ(find_entry_kind(make_answer(1, "east", "west")), EntryKind::kBoundary);
}

TEST_F(ParallelLinksTest, DifferingOrMissingCircuitIdsPairNothing) {
  wire::QueryAnswer answer = make_answer(1, "west", "north");
  EXPECT_EQ(find_entry_kind(answer), EntryKind::kBoundary);
  answer.clear_parallel_links();
  EXPECT_EQ(find_entry_kind(answer), EntryKind::kBoundary);
}

TEST_F(ParallelLinksTest, GapAtOnlyProbedEndLeavesLinkUnobserved) {
  wire::QueryAnswer answer = make_answer(1, "west", "east");
  wire::DirectionResult& result = add_member_link(answer, "probed", Asn{1});
  result.set_direction(wire::DIRECTION_OUT);
  *result.mutable_unknown() = encode_index_set(make_range(0, 20));
  EXPECT_EQ(find_entry_kind(answer), EntryKind::kBoundary);
}

}  // namespace
}  // namespace bifrost
