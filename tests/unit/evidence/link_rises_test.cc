#include "evidence/link_rises.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "evidence/rate_total.h"

namespace bifrost {
namespace {

constexpr Asn kRiseVictim{1};
using RiseReports = std::vector<std::pair<uint32_t, uint32_t>>;  // Age in ms and rate.

void add_rises(Asn asn, const RiseReports& reports, RoundResult& round) {
  wire::QueryAnswer answer;
  for (const auto& [age_ms, pps] : reports) {
    wire::LinkResult& link = *answer.add_links();
    link.set_link(std::to_string(answer.links_size()));
    link.set_kind(wire::LINK_KIND_EXTERNAL);
    wire::RateReport& rates = *link.add_results()->mutable_rates();
    rates.set_onset_age_ms(age_ms);
    rates.set_peak_pps(pps);
  }
  round.add_answer(asn, answer);
}

TEST(LinkRisesTest, OnlyVictimCorroboratesItself) {
  for (const Asn asn : {kRiseVictim, Asn{2}}) {
    RoundResult round(kRiseVictim, {}, {});
    add_rises(asn, {{5000, 400}, {5000, 600}}, round);
    const LinkRises rises = LinkRises::find_peak_rises(round, 1000, false);
    EXPECT_EQ(rises.get_corroborated_rise().has_value(), asn == kRiseVictim);
    EXPECT_EQ(rises.get_member_rises(0.2).at(asn).added_pps, 1000);
  }
}

RC_GTEST_PROP(LinkRisesTest, OneMemberCannotMakeRiseEarlierOrLarger,
              (const RiseReports& false_reports)) {
  RoundResult round(kRiseVictim, {}, {});
  add_rises(Asn{2}, {{5000, 400}, {6000, 100}}, round);
  add_rises(Asn{3}, {{4000, 500}}, round);
  add_rises(Asn{4}, false_reports, round);
  const TrafficRise rise =
      LinkRises::find_peak_rises(round, 0, false).get_corroborated_rise().value();
  RC_ASSERT(to_milliseconds(rise.max_age) <= 6000);
  RC_ASSERT(rise.added_pps >= 500.0);
  RC_ASSERT(rise.total_pps <= 1000.0);
}

TEST(RateTotalTest, ExitCancelsOnlyItsOwnMembersRates) {
  RateTotal total(kRiseVictim);
  for (const uint32_t asn : {2, 3, 4}) total.add_rate({.link = {.asn = Asn{asn}}}, 100);
  total.subtract_exit(Asn{4}, 1e6);
  EXPECT_EQ(total.get_pps(), 200);
}

}  // namespace
}  // namespace bifrost
