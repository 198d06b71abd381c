// False rates and samples from member c must not limit legitimate traffic in another network.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class MisbehavingMemberTest : public IncidentTest {
 protected:
  static constexpr uint16_t kLegitimatePort = 8443;

  static wire::RateReport& add_edge_link(wire::QueryAnswer& answer, int index, double pps) {
    wire::LinkResult& link = *answer.add_links();
    link.set_link(fmt::format("c-invented{}", index));
    link.set_kind(wire::LINK_KIND_EXTERNAL);
    wire::DirectionResult& result = *link.add_results();
    result.set_direction(wire::DIRECTION_IN);
    wire::RateReport& rates = *result.mutable_rates();
    rates.set_offered_pps(pps);
    rates.set_peak_pps(pps);
    rates.set_observed_packet_count(2 * pps);
    rates.set_is_exact(true);
    return rates;
  }

  void restart_probes(const Names& ends) {
    for (const std::string& end : ends) {
      kill_probe(end);
      start_probe(end);
    }
  }

  // Member c reports a rise from 0 to `pps` at `onset`.
  void invent_rise(TimePoint onset, double pps) {
    edit_answers('c', [this, onset, pps](wire::QueryAnswer& answer, size_t /*sample_count*/) {
      wire::RateReport& rates = add_edge_link(answer, 0, pps);
      rates.set_baseline_pps(pps);
      rates.set_onset_age_ms(to_milliseconds(loop_.now() - onset));
    });
  }

  // Member c reports a hidden flood and returns `link_samples_` as its samples.
  void substitute_link_samples() {
    edit_answers('c', [this](wire::QueryAnswer& answer, size_t /*sample_count*/) {
      if (answer.has_link_samples()) {
        *answer.mutable_link_samples() = link_samples_.encode_batch(loop_.now());
        ++substitution_count_;
      } else {
        answer.clear_links();
        add_edge_link(answer, 0, 5000).set_baseline_pps(0);
      }
    });
  }

  // Every member receives such samples in the victim's queries.
  SampleSet capture_legitimate_samples() {
    SampleSet captured = capture_delivered(500ms);
    std::erase_if(captured.samples, [](const Sample& sample) {
      return sample.input.get_destination_port() != kLegitimatePort;
    });
    return captured;
  }

  SampleSet link_samples_;
  size_t substitution_count_ = 0;
};

TEST_F(MisbehavingMemberTest, LegitimateRiseDoesNotCorroborateInventedOnset) {
  start_alliance();
  add_flow(kFromD2, 200);
  run_for(40s);
  edit_answers('c', [](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    for (int index = 0; index < 10; ++index) {
      wire::RateReport& rates = add_edge_link(answer, index, 200);
      rates.set_baseline_pps(200);
      rates.set_onset_age_ms(600'000);
    }
  });
  add_flow(kFromB, 5000);
  open_incident();
  run_for(3s);
  expect_limits_throughout({"b-edge"}, 10s);
}

TEST_F(MisbehavingMemberTest, InventedOnsetDoesNotOverrideRiseAtOtherMembers) {
  add_flow(kFromD2, 400);
  start_alliance();
  run_for(20s);
  add_flow(kFromB, 2000);
  run_for(3s);
  kill_probe("a-victim@a");
  start_probe("a-victim@a");
  edit_answers('c', [](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    wire::RateReport& rates = add_edge_link(answer, 0, 0);
    rates.set_peak_pps(10'000);
    rates.set_onset_age_ms(600'000);
  });
  open_incident();
  run_for(3s);
  expect_limits_throughout({"b-edge"}, 10s);
}

TEST_F(MisbehavingMemberTest, OnsetBeforeAllHistoriesDoesNotLimitSteadyLink) {
  add_flow(kFromD2, 400);
  start_alliance();
  run_for(100s);
  kill_probe("a-victim@a");
  start_probe("a-victim@a");
  run_for(20s);
  edit_answers('c', [](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    add_edge_link(answer, 0, 400).set_onset_age_ms(3'600'000);
  });
  open_incident();
  expect_limits_throughout({}, 10s);
  kill_manager('a', 0);
  expect_limits_throughout({}, 10s);
}

TEST_F(MisbehavingMemberTest, InventedEarlierStageDoesNotLimitSteadyLink) {
  add_flow(kFromD2, 400);
  start_alliance();
  run_for(60s);
  add_flow(kFromB, 2000);
  open_incident();
  run_for(3s);
  size_t answer_count = 0;
  edit_answers('c', [&](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    if (answer_count++ > 0) return;
    wire::RateReport& rates = add_edge_link(answer, 0, 0);
    rates.set_baseline_pps(700);
    rates.set_onset_age_ms(110'000);
  });
  expect_limits_throughout({"b-edge"}, 30s);
  EXPECT_GT(answer_count, 1);
}

TEST_F(MisbehavingMemberTest, LinkSamplesDoNotWidenRuleAtOtherMember) {
  add_flow(kFromD, 100).spec.destination_port = kLegitimatePort;
  start_alliance();
  add_flow(kFromD, 5000);
  open_incident();
  run_for(5s);
  ASSERT_TRUE(get_rules().at(0).match.filter.destination_port);
  substitute_link_samples();
  for (int step = 0; step < 30; ++step) link_samples_ = capture_legitimate_samples();
  EXPECT_GT(substitution_count_, 0);
  EXPECT_TRUE(get_rules().at(0).match.filter.destination_port);
}

TEST_F(MisbehavingMemberTest, OldLinkSamplesDoNotNameLinkByItsPeakRate) {
  Flow& legitimate = add_flow(kFromD, 100);
  legitimate.spec.destination_port = kLegitimatePort;
  start_alliance();
  legitimate.pps = 600;
  run_for(2s);
  legitimate.pps = 100;
  run_for(25s);
  add_flow(kFromC, 5000);
  substitute_link_samples();
  open_incident();
  for (int step = 0; step < 8; ++step) {
    SampleSet samples = capture_legitimate_samples();
    expect_limits_throughout({}, 1s);
    link_samples_ = std::move(samples);
  }
  EXPECT_GT(substitution_count_, 0);
}

TEST_F(MisbehavingMemberTest, InventedOnsetDoesNotLimitLinkWithShortHistory) {
  add_flow(kFromD2, 400);
  start_alliance();
  invent_rise(loop_.now() - 60s, 4000);
  open_incident();
  expect_limits_throughout({}, 10s);
  add_flow(kFromB, 3000);
  run_for(3s);
  expect_limits_throughout({"b-edge"}, 10s);
}

TEST_F(MisbehavingMemberTest, InventedStageDoesNotLimitLinkThatDoubledEarlier) {
  add_flow(kFromD, 100);
  start_alliance();
  invent_rise(loop_.now(), 1100);
  add_flow(kFromD2, 500);
  run_for(20s);
  restart_probes({"a-victim@a", "a-d@a"});
  run_for(10s);
  add_flow(kFromB, 3000);
  open_incident();
  run_for(3s);
  expect_limits_throughout({"b-edge"}, 10s);
}

TEST_F(MisbehavingMemberTest, InventedBaselineDoesNotPreventLimits) {
  unprobed_ends_ = {"a-victim@a"};
  add_flow(kFromD2, 400);
  start_alliance();
  edit_answers('c', [](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    add_edge_link(answer, 0, 1e6).set_baseline_pps(1e6);
    add_edge_link(answer, 1, 1).set_baseline_pps(1e6);
  });
  add_flow(kFromB, 3000);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"b-edge"}, 80s);
}

TEST_F(MisbehavingMemberTest, InventedLateOnsetDoesNotPreventLimits) {
  add_flow(kFromD2, 400);
  start_alliance();
  add_flow(kFromB, 3000);
  run_for(5s);
  restart_probes({"a-victim@a", "a-b@a"});
  run_for(20s);
  invent_rise(loop_.now(), 1e6);
  open_incident();
  run_for(3s);
  expect_limits_throughout({"b-edge"}, 10s);
}

}  // namespace
}  // namespace bifrost
