#include "evidence/transit_counter.h"

#include <gtest/gtest.h>

#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// All 100 samples match an outbound link of AS2, and have their first entry on an inbound link of
// `other_asn`. The first `own_count` also have one on the outbound link. Returns its own fraction.
double compute_own_fraction(Asn other_asn, size_t own_count) {
  const DirectedLink link{Asn{2}, LinkId{"outbound"}, wire::DIRECTION_OUT};
  wire::QueryAnswer answer;
  wire::DirectionResult& outbound = add_edge_link(answer, "outbound");
  outbound.set_direction(wire::DIRECTION_OUT);
  add_matches(outbound, 1, make_range(0, 100));
  const auto result = make_round(make_range(0, 100));
  result->add_answer(link.asn, answer);
  EvidenceWindow::Round round{.result = result};
  round.attributions[{link, EntryKind::kIngress}].samples = make_range(0, own_count);
  round.attributions[{{other_asn, LinkId{"edge"}}, EntryKind::kIngress}].samples =
      make_range(0, 100);
  const TrafficGroup group{.filter = {parse_prefix("0.0.0.0/0").value()}};
  TransitCounter counter(std::span(&group, 1));
  counter.add_round(round, std::vector<std::optional<size_t>>(100, 0));
  return counter.get_own_fractions().at({link, group.filter});
}

TEST(TransitCounterTest, SampleWithSeveralFirstEntriesIsNotTransitOnAnyOfThem) {
  for (const Asn other_asn : {Asn{1}, Asn{3}}) {
    EXPECT_DOUBLE_EQ(compute_own_fraction(other_asn, 100), 1);
    EXPECT_DOUBLE_EQ(compute_own_fraction(other_asn, 25), 0.25);
  }
}

}  // namespace
}  // namespace bifrost
