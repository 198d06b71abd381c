// L5: verdicts and rules depend on the current traffic and settings, not on an incident's history.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

// One alliance with steady traffic. Equal seeds give equal rates and header values.
class SteadyFlood : public IncidentTest {
 public:
  static constexpr double kLargeFloodPps = 1500;

  struct Decisions {
    std::map<std::string, wire::Verdict> verdicts;
    std::map<std::string, PacketRate> total_rates;  // By link and filter.
  };

  explicit SteadyFlood(int seed, double victim_answer_pps = 1e6) {
    traffic_.victim_answer_pps = victim_answer_pps;
    traffic_.are_answers_visible = (seed & 1) != 0;
    policies_['c'].revocation_hold = 0s;  // It is the ingress's policy to remember a revocation.
    add_clients(kFromC, 100);
    add_clients(kFromD, 100);
    start_alliance();
    floods_ = {&add_flow(kFromC, kLargeFloodPps), &add_flow(kFromB, 500)};
    for (const Flow* flood : floods_) {
      if ((seed & 2) != 0) flood->spec.headers.tcp_window = 512;
    }
    open_incident();
    run_for(1s);
  }

  using IncidentTest::get_rules;
  using IncidentTest::run_for;
  using IncidentTest::set_tolerated_pps;

  void raise_floods(double factor, Duration duration) {
    for (Flow* flood : floods_) flood->pps *= factor;
    run_for(duration);
    for (Flow* flood : floods_) flood->pps /= factor;
  }

  void add_short_flood(double pps) {
    Flow& flood = add_flow(kFromD2, pps);
    run_for(3s);
    flood.pps = 0;
  }

  void revoke_and_approve(Duration duration) {
    const std::string lease_id = revoke_lease('c');
    run_for(duration);
    approve_lease('c', lease_id);
  }

  void close_and_alert_again(Duration duration) {
    ASSERT_TRUE(close_incident());
    run_for(duration);
    open_incident();
  }

  void restart_driver(Duration duration) {
    const int index = std::stoi(get_view().driver_name);
    kill_manager('a', index);
    run_for(duration);
    start_manager('a', index);
  }

  // Runs until every lease has been renewed under `tolerated_pps`.
  Decisions settle_decisions(std::optional<double> tolerated_pps) {
    if (tolerated_pps) set_tolerated_pps(*tolerated_pps);
    run_for(25s);
    Decisions decisions;
    const wire::IncidentFindings findings = get_view().findings;
    for (const auto* entries :
         {&findings.ingress(), &findings.minor_entries(), &findings.undecided_entries()}) {
      for (const auto& entry : *entries) decisions.verdicts[entry.link()] = entry.verdict();
    }
    for (const Rule& rule : get_rules()) {
      decisions.total_rates[fmt::format("{}: {}", rule.match.link, rule.match.filter)] =
          get_total_rate(rule.rate, rule.classes);
    }
    return decisions;
  }

 private:
  void TestBody() override {}

  std::vector<Flow*> floods_;
};

// The parameter is the seed.
class NoMemoryTest : public testing::TestWithParam<int> {
 protected:
  // The clients' rate is estimated from a few hundred handshakes.
  static constexpr double kMaxRateError = 0.25;

  void expect_decisions_of_fresh_incident(std::optional<double> tolerated_pps, Duration age = 0s) {
    const SteadyFlood::Decisions actual = incident_.settle_decisions(tolerated_pps);
    SteadyFlood fresh_incident(GetParam());
    fresh_incident.run_for(age);
    const SteadyFlood::Decisions expected = fresh_incident.settle_decisions(tolerated_pps);
    EXPECT_EQ(expected.verdicts,
              (std::map<std::string, wire::Verdict>{{"b-edge", wire::VERDICT_FLOOD},
                                                    {"c-edge", wire::VERDICT_FLOOD},
                                                    {"d-edge", wire::VERDICT_LEGITIMATE}}));
    EXPECT_EQ(actual.verdicts, expected.verdicts);
    ASSERT_EQ(expected.total_rates.size(), 2);
    EXPECT_EQ(actual.total_rates.size(), 2);
    for (const auto& [match, rate] : actual.total_rates) {
      ASSERT_TRUE(expected.total_rates.contains(match)) << match;
      const double expected_pps = expected.total_rates.at(match).pps;
      EXPECT_NEAR(rate.pps, expected_pps, kMaxRateError * expected_pps + 1) << match;
    }
  }

  SteadyFlood incident_{GetParam()};
};

TEST_P(NoMemoryTest, RandomHistoryEndsLikeFreshIncident) {
  lab::Random random(GetParam());
  std::string history;
  for (int step = 0; step < 6; ++step) {
    const Duration duration = from_seconds(random.draw_uniform(0, 12));
    const double tolerated_pps = random.draw_uniform(0, 2 * SteadyFlood::kLargeFloodPps);
    const std::array<std::pair<std::string, std::function<void()>>, 4> actions = {
        {{fmt::format("tolerate {:.0f} pps", tolerated_pps),
          [&] {
            incident_.set_tolerated_pps(tolerated_pps);
            incident_.run_for(duration);
          }},
         {"revoke", [&] { incident_.revoke_and_approve(duration); }},
         {"close", [&] { incident_.close_and_alert_again(duration); }},
         {"restart", [&] { incident_.restart_driver(duration); }}}};
    const auto& [name, run_action] = actions.at(random.draw_index(actions.size()));
    history += fmt::format("{} for {:.1f} s; ", name, to_seconds(duration));
    SCOPED_TRACE(history);
    run_action();
    incident_.run_for(4s);
  }
  SCOPED_TRACE(history);
  expect_decisions_of_fresh_incident(random.draw_uniform(0, 200));
}

TEST_P(NoMemoryTest, EarlierPeakOfFloodIsForgotten) {
  incident_.raise_floods(10, 10s);
  incident_.run_for(50s);
  expect_decisions_of_fresh_incident(std::nullopt, 60s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NoMemoryTest, testing::Range(0, 8));

TEST(SaturationMemoryTest, EarlierSaturationDoesNotLowerClassRate) {
  const auto get_rate_pps = [](double short_flood_pps) {
    SteadyFlood incident(1, 4000);
    incident.add_short_flood(short_flood_pps);
    incident.run_for(75s);
    return incident.settle_decisions({}).total_rates.at("c-edge: tcp_syn to 198.18.0.1/32").pps;
  };
  const double rate_ratio = get_rate_pps(20'000) / get_rate_pps(0);
  EXPECT_NEAR(rate_ratio, 1, 0.25);
}

using ToleratedRateTest = NoMemoryTest;

TEST_P(ToleratedRateTest, LoweringItRestoresLimitsAndWidensNoRule) {
  std::set<RuleMatch> matches;
  for (const Rule& rule : incident_.get_rules()) matches.insert(rule.match);
  for (const auto& [tolerated_pps, duration_s] :
       {std::pair{1950, 75}, {20, 5}, {4000, 10}, {20, 5}}) {
    incident_.set_tolerated_pps(tolerated_pps);
    for (int second = 0; second < duration_s; ++second) {
      incident_.run_for(1s);
      for (const Rule& rule : incident_.get_rules()) {
        ASSERT_TRUE(matches.contains(rule.match)) << to_string(rule.match.filter);
      }
    }
    if (tolerated_pps > SteadyFlood::kLargeFloodPps) continue;
    ASSERT_EQ(incident_.get_rules().size(), 2);
    for (const Rule& rule : incident_.get_rules()) EXPECT_LT(rule.rate.pps, 350);
  }
  expect_decisions_of_fresh_incident(20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ToleratedRateTest, testing::Range(0, 4));

}  // namespace
}  // namespace bifrost
