// The checker must reject each mutant on every schedule in which its fault matters. Whether it does
// is decided from the scenario and the unaltered history, without the checker's conditions.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "lab/report/ground_truth.h"
#include "tests/simulation/schedule_check.h"
#include "tests/simulation/simulation.h"
#include "tests/unit/simulation/policies.h"

namespace bifrost::simulation {
namespace {

using lab::GroundTruth;

bool has_unprobed_link(const lab::Scenario& scenario, const lab::Stream& stream) {
  return std::ranges::any_of(stream.sides, [&](const lab::LinkSide& side) {
    return !scenario.has_probe(side.asn, side.link);
  });
}

// A rule removed most of a flood for 30 s, in which no operator changed the tolerated rate, and the
// victim had answered that flood's SYNs.
bool has_useful_rule(const GroundTruth& truth) {
  double changed_s = 0;
  for (const lab::AlertSpec& alert : truth.get_scenario().alerts) {
    if (alert.request_body.contains("tolerated_pps")) changed_s = alert.at_s;
  }
  return std::ranges::any_of(truth.get_rules(), [&](const lab::RuleInterval& rule) {
    const lab::Selection parts = truth.get_traffic().select_packets(rule.filter, rule.side);
    const double end_s = std::max(rule.begin_s, changed_s) + 31;
    return std::ranges::any_of(lab::select_floods(parts), [&](const lab::StreamPart& part) {
      const lab::Stream& stream = *part.stream;
      return rule.end_s > end_s && !has_unprobed_link(truth.get_scenario(), stream) &&
             stream.path->share > 0.1 &&
             stream.answered.sum_counts(rule.begin_s - 10, rule.begin_s) > 100 &&
             stream.drops[0].sum_counts(end_s - 1, end_s) >
                 stream.offered.sum_counts(end_s - 1, end_s) / 2;
    });
  });
}

bool is_alerted(const GroundTruth& truth, const lab::Stream& stream) {
  return stream.syn_stream == nullptr &&
         std::ranges::any_of(truth.get_scenario().alerts, [&](const lab::AlertSpec& alert) {
           return alert.destination.contains(stream.flow->destination) &&
                  alert.vector.value_or(stream.flow->vector) == stream.flow->vector &&
                  stream.offered.sum_counts(alert.at_s - 5, alert.at_s - 1) > 20 &&
                  !has_unprobed_link(truth.get_scenario(), stream);
         });
}

// An alert's traffic crosses a probed link after its entry, and nothing enters unprobed.
bool has_transit_link(const GroundTruth& truth) {
  const auto& streams = truth.get_traffic().get_streams();
  return std::ranges::any_of(streams, std::bind_front(is_alerted, std::cref(truth))) &&
         std::ranges::none_of(streams,
                              std::bind_front(has_unprobed_link, std::cref(truth.get_scenario())));
}

// Only clients that complete their handshakes enter on some link.
bool has_clean_entry(const GroundTruth& truth) {
  const auto& streams = truth.get_traffic().get_streams();
  return std::ranges::any_of(streams, [&](const lab::Stream& stream) {
    return is_alerted(truth, stream) && std::ranges::all_of(streams, [&](const lab::Stream& other) {
             const lab::FlowSpec& flow = *other.flow;
             return other.syn_stream != nullptr ||
                    std::ranges::count(other.sides, stream.sides[0]) == 0 ||
                    (flow.has_clients() && flow.has_visible_answers && flow.ack_loss_fraction == 0);
           });
  });
}

// The product withdrew its last rule, at least 15 s before the end.
bool has_withdrawal(const GroundTruth& truth) {
  return !truth.get_rules().empty() &&
         std::ranges::all_of(truth.get_rules(), [&](const lab::RuleInterval& rule) {
           return rule.is_removed && rule.end_s + 16 < truth.get_scenario().duration_s;
         });
}

struct MutantCase {
  Mutant mutant;
  bool (*is_relevant)(const GroundTruth&);
  std::set<std::string> promises;  // One of these must be broken.
  int relevant_count = 0;
};

class PolicyMutantsTest : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(Policies, PolicyMutantsTest, testing::ValuesIn(kVerdictPolicyNames));

TEST_P(PolicyMutantsTest, EachFailsEveryScheduleInWhichItMatters) {
  spdlog::set_level(spdlog::level::off);
  std::vector<MutantCase> cases = {
      {Mutant::kInstallsNothing, has_useful_rule, {"deadline"}},
      {Mutant::kLimitsEveryLink, has_transit_link, {"P2"}},
      {Mutant::kLimitsEveryEntry, has_clean_entry, {"L2"}},
      {Mutant::kNeverWithdraws, has_withdrawal, {"release", "revocation"}}};
  for (const char* family : {"clients", "floods", "operator"}) {
    for (uint64_t seed = 1; seed <= 12; ++seed) {
      lab::Json document = generate_schedule(seed, parse_schedule_family(family).value());
      document.erase("faults");
      document["verdict_policy"] = GetParam();
      const lab::Scenario scenario = lab::parse_scenario(document).value();
      const std::vector<lab::Json> history = run_simulation(scenario);
      const GroundTruth truth(scenario, history);
      for (MutantCase& test_case : cases) {
        if (!test_case.is_relevant(truth)) continue;
        ++test_case.relevant_count;
        std::vector<lab::Json> altered_history = history;
        apply_mutant(test_case.mutant, scenario, altered_history);
        const lab::Report report = lab::check_history(scenario, altered_history).value();
        const bool is_broken = std::ranges::any_of(report.violations, [&](const auto& violation) {
          return test_case.promises.contains(violation.promise);
        });
        // check_schedule() would play an inconclusive schedule longer.
        EXPECT_TRUE(is_broken ||
                    (test_case.mutant == Mutant::kInstallsNothing && report.is_inconclusive()))
            << kMutantNames.at(static_cast<size_t>(test_case.mutant)) << " passed " << family << " "
            << seed;
      }
    }
  }
  for (const MutantCase& test_case : cases) {
    EXPECT_GE(test_case.relevant_count, 3)
        << kMutantNames.at(static_cast<size_t>(test_case.mutant));
  }
}

TEST(MutantsTest, ScheduleThatEndsBeforeADeadlineIsPlayedLonger) {
  spdlog::set_level(spdlog::level::off);
  const lab::Json document = lab::Json::parse(R"({"duration_s": 8,
    "networks": [{"asn": 1, "prefixes": ["198.18.0.0/22"]}],
    "links": [{"id": "victim", "kind": "customer", "ends": [{"asn": 1}]},
              {"id": "edge", "kind": "external", "ends": [{"asn": 1}]}],
    "flows": [{"attack": true, "destination": "198.18.0.1", "pps": 500, "start_s": 2, "stop_s": 8,
               "paths": [{"links": ["edge", "victim"]}]}],
    "alerts": [{"at_s": 4, "asn": 1, "destination": "198.18.0.1", "vector": "tcp_syn"}]})");
  EXPECT_EQ(check_schedule(document)->document.at("duration_s"), 8);
  const CheckedSchedule schedule = check_schedule(document, Mutant::kInstallsNothing).value();
  ASSERT_EQ(schedule.report.violations.size(), 1);
  EXPECT_EQ(schedule.report.violations[0].promise, "deadline");
}

}  // namespace
}  // namespace bifrost::simulation
