#include "evidence/own_traffic.h"

#include <gtest/gtest.h>

#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// The origin receives 100 samples on kLink. Some of them first crossed another member.
class OwnTrafficTest : public testing::Test {
 protected:
  inline static const DirectedLink kLink{Asn{1}, {"link"}};
  inline static const DirectedLink kFirstEntry{Asn{2}, {"first"}};
  inline static const DirectedLink kExit{Asn{2}, {"exit"}, wire::DIRECTION_OUT};

  wire::DirectionResult& add_link(const DirectedLink& link, const std::vector<uint32_t>& samples,
                                  double pps) {
    wire::DirectionResult& result = add_edge_link(answers_[link.asn], link.id.value);
    result.set_direction(link.direction);
    result.mutable_rates()->set_offered_pps(pps);
    add_matches(result, 1, samples);
    if (has_copies_) add_matches(result, 2, samples);
    return result;
  }

  void add_round() {
    add_link(kLink, make_range(0, 100), 1000);
    const auto round = make_round(make_range(tally_.get_sample_count(), 100));
    for (const auto& [asn, answer] : std::exchange(answers_, {})) round->add_answer(asn, answer);
    tally_.add_round(round);
  }

  OwnTraffic measure_traffic() const {
    return measure_own_traffic(tally_, kLink, std::nullopt, {.first_entries = {kFirstEntry}});
  }

  bool has_copies_ = false;
  std::map<Asn, wire::QueryAnswer> answers_;
  Tally tally_;
};

TEST_F(OwnTrafficTest, ExcludesReenteredAndUnobservedSamples) {
  *add_link(kFirstEntry, make_range(0, 60), 600).mutable_unknown() =
      encode_index_set(make_range(60, 10));
  add_link(kExit, make_range(0, 60), 600);
  add_round();
  EXPECT_DOUBLE_EQ(measure_traffic().delivered_rate.pps, 30);
  EXPECT_DOUBLE_EQ(measure_traffic().offered_rate.pps, 300);
  EXPECT_TRUE(find_exits_of_copies(tally_, kLink).empty());
}

TEST_F(OwnTrafficTest, SilentFirstEntryLeavesNoOwnSamples) {
  add_round();
  EXPECT_EQ(measure_traffic().offered_rate.pps, 0);
}

TEST_F(OwnTrafficTest, CopiesWithoutExitAreOwnTraffic) {
  has_copies_ = true;
  add_link(kFirstEntry, make_range(0, 60), 600);
  add_round();
  EXPECT_DOUBLE_EQ(measure_traffic().offered_rate.pps, 1000);
  const OwnTraffic distinct =
      measure_own_traffic(tally_, kLink, std::nullopt, {{kFirstEntry}}, /*includes_copies=*/false);
  EXPECT_DOUBLE_EQ(distinct.offered_rate.pps, 400);
}

TEST_F(OwnTrafficTest, ReenteredCopiesOverruleEarlierRounds) {
  has_copies_ = true;
  add_link(kFirstEntry, make_range(0, 100), 1000);
  add_round();
  EXPECT_TRUE(has_own_excess(tally_, kLink, 10));
  add_link(kFirstEntry, make_range(0, 100), 1000);
  add_link(kExit, make_range(0, 100), 1000);
  add_round();
  EXPECT_EQ(measure_traffic().offered_rate.pps, 0);
  EXPECT_FALSE(has_own_excess(tally_, kLink, 10));
  EXPECT_EQ(find_exits_of_copies(tally_, kLink), std::set{kExit});
}

}  // namespace
}  // namespace bifrost
