#include "evidence/link_baselines.h"

#include <gtest/gtest.h>

#include "evidence/link_histories.h"

namespace bifrost {
namespace {

class LinkBaselinesTest : public testing::Test {
 protected:
  void record_baseline(double pps, std::optional<double> pre_rise_pps, TimePoint start_time = {}) {
    wire::QueryAnswer answer;
    answer.add_links()->set_link(link_.id.value);
    wire::RateReport& rates = *answer.mutable_links(0)->add_results()->mutable_rates();
    rates.set_baseline_pps(pps);
    rates.set_pre_onset_pps(pre_rise_pps.value_or(pps));
    if (pre_rise_pps) rates.set_onset_age_ms(10'000);
    RoundResult round(Asn{1}, {}, {});
    round.add_answer(link_.asn, answer);
    baselines_.record_round(round, start_time);
  }

  double get_baseline_pps() const { return baselines_.find_baseline(link_).value().pps; }

  DirectedLink link_{Asn{2}, LinkId{"edge"}};
  bool is_named_ = false;
  FloodProfile profile_{.baseline_pps = 1, .peak_pps = 1000};
  LinkBaselines baselines_{profile_, [this](const DirectedLink&) { return is_named_; }};
};

TEST_F(LinkBaselinesTest, SteadyBaselineOutranksSmallerVictimBaseline) {
  record_baseline(23, std::nullopt);
  EXPECT_FALSE(baselines_.includes_dropped_flood(link_));
}

TEST_F(LinkBaselinesTest, RiseOnNamedLinkIsFlood) {
  record_baseline(75, 1);
  EXPECT_TRUE(baselines_.includes_dropped_flood(link_));
  is_named_ = true;
  EXPECT_EQ(get_baseline_pps(), 1);
}

TEST_F(LinkBaselinesTest, StoredRatesGiveNoBaseline) {
  wire::RateReport rates;
  rates.set_baseline_pps(678);
  rates.set_pre_onset_pps(62);
  rates.mutable_undated_rise();
  EXPECT_FALSE(remove_rise(read_baseline({.rates = rates}, profile_, {}).value()));
}

TEST_F(LinkBaselinesTest, OnlyRoundWithNewOnsetReplacesBaseline) {
  record_baseline(600, 4);
  profile_.onset_change_time = TimePoint(2s);
  record_baseline(610, 4, TimePoint(1s));
  record_baseline(4, std::nullopt, TimePoint(2s));
  EXPECT_EQ(get_baseline_pps(), 4);
}

TEST_F(LinkBaselinesTest, PartialVictimBaselineDoesNotVoidLinkBaseline) {
  profile_.has_partial_baseline = true;
  record_baseline(300, std::nullopt);
  EXPECT_FALSE(baselines_.includes_dropped_flood(link_));
}

TEST_F(LinkBaselinesTest, SteadyLinkWithUnderHalfOfTrafficKeepsItsBaseline) {
  record_baseline(300, std::nullopt);
  EXPECT_FALSE(baselines_.includes_dropped_flood(link_));
}

TEST_F(LinkBaselinesTest, TrafficThatBypassesVictimProbeKeepsItsBaseline) {
  record_baseline(600, std::nullopt);
  EXPECT_TRUE(baselines_.includes_dropped_flood(link_));
  profile_.has_bypass_samples = true;
  EXPECT_FALSE(baselines_.includes_dropped_flood(link_));
}

TEST_F(LinkBaselinesTest, MemberOnsetAppliesOnlyToItsOwnLinks) {
  profile_.onset = TimePoint(-2s);
  profile_.member_onsets[Asn{3}] = TimePoint(-10s);
  record_baseline(600, 4);
  EXPECT_EQ(get_baseline_pps(), 600);
  profile_.member_onsets[link_.asn] = TimePoint(-10s);
  record_baseline(600, 4);
  EXPECT_EQ(get_baseline_pps(), 4);
}

TEST_F(LinkBaselinesTest, BaselineOfOmittedLinkIsMissing) {
  profile_.baseline_pps = 300;
  baselines_.inherit_minor_entry(link_, 180);
  WeightedSamples samples;
  samples.add_sample({}, 1);
  RoundResult round(Asn{1}, samples, {});
  baselines_.record_round(round, {});
  EXPECT_EQ(baselines_.get_missing_pps(), 0);
  round.add_answer(link_.asn, {});
  baselines_.record_round(round, {});
  EXPECT_EQ(baselines_.get_missing_pps(), 180);
}

TEST_F(LinkBaselinesTest, HistoryThatStartsAtMemberOnsetIsNotBaseline) {
  profile_.member_onsets[link_.asn] = TimePoint(-4500ms);
  wire::RateReport rates;
  rates.set_pre_onset_pps(1000);
  for (const uint32_t steady_s : {5, 8}) {
    rates.set_steady_s(steady_s);
    EXPECT_EQ(read_baseline({.link = link_, .rates = rates}, profile_, {}).has_value(),
              steady_s == 8);
  }
}

TEST_F(LinkBaselinesTest, LaterOnsetDoesNotRaiseBaselineOfNamedLink) {
  profile_.onset = TimePoint(-20s);
  record_baseline(4, std::nullopt);
  is_named_ = true;
  profile_.onset = profile_.onset_change_time = TimePoint(2s);
  record_baseline(150, std::nullopt, TimePoint(2s));
  EXPECT_EQ(get_baseline_pps(), 4);
}

TEST_F(LinkBaselinesTest, MemberOnsetDoesNotRaiseBaselineOfNamedLink) {
  record_baseline(4, std::nullopt);
  is_named_ = true;
  profile_.member_onsets[link_.asn] = TimePoint(-10s);
  record_baseline(1000, 429);
  EXPECT_EQ(get_baseline_pps(), 4);
}

}  // namespace
}  // namespace bifrost
