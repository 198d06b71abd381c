#include "tests/simulation/schedule_list.h"

#include <gmock/gmock.h>

#include "lab/scenario/json_reader.h"

namespace bifrost::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(ScheduleListTest, ExpectedFailureMustBreakExactlyItsPromise) {
  const ScheduleList list = parse_schedule_list(lab::Json::parse(R"({"seeds": {"early": [7]},
    "expected_failures": [{"family": "early", "seed": 8, "promise": "gap", "cause": "unknown",
                           "policy": "gated",
                           "violations": ["first"]}]})"))
                                .value();
  EXPECT_EQ(list.size(), 4);
  const lab::Violation gap{"gap", "first"};
  const RunId failing_run{ScheduleFamily::kEarly, 8};
  EXPECT_THAT(list_unexpected_results(list, failing_run, {gap}), IsEmpty());
  EXPECT_THAT(list_unexpected_results(list, failing_run, {gap, {"L2", "second"}}),
              ElementsAre("L2: second"));
  EXPECT_THAT(list_unexpected_results(list, failing_run, {gap, {"gap", "second"}}),
              ElementsAre("gap: second"));
  EXPECT_THAT(list_unexpected_results(list, failing_run, {}), ElementsAre(HasSubstr("no longer")));
  for (const RunId& run : {RunId{ScheduleFamily::kEarly, 7},
                           {ScheduleFamily::kDefault, 8},
                           {ScheduleFamily::kEarly, 8, 0, /*is_gated=*/false}}) {
    EXPECT_THAT(list_unexpected_results(list, run, {gap}), ElementsAre("gap: first"));
  }
}

TEST(ScheduleListTest, UpdateKeepsCausesAndTheSeedsOfFixedFailures) {
  const RunId fixed_run{ScheduleFamily::kEarly, 7};
  const RunId failing_run{ScheduleFamily::kEarly, 8, 1, /*is_gated=*/false};
  const ExpectedFailure failure{"a cause", {"first"}};
  ScheduleList list{{fixed_run, {{"gap", failure}}}, {failing_run, {{"gap", failure}}}};
  record_violations(fixed_run, {}, list);
  record_violations(failing_run, {{"gap", "second"}}, list);
  record_violations({ScheduleFamily::kEarly, 9}, {}, list);
  list = parse_schedule_list(lab::Json::parse(format_schedule_list(list), nullptr, true, true))
             .value();
  EXPECT_EQ(list.size(), 4);
  EXPECT_THAT(list.at(fixed_run), IsEmpty());
  EXPECT_EQ(list.at(failing_run).at("gap").cause, "a cause");
  EXPECT_THAT(list.at(failing_run).at("gap").messages, ElementsAre("second"));
}

TEST(ScheduleListTest, RejectsAnUnknownFamilyABadSeedAndAFailureWithoutACauseOrPolicy) {
  for (const lab::Json& document : lab::Json::parse(R"([{"seeds": {"erly": [1]}},
      {"seeds": {"early": [-1]}},
      {"expected_failures": [{"family": "early", "seed": 8, "policy": "gated", "promise": "gap"}]},
      {"expected_failures": [{"family": "early", "seed": 8, "promise": "gap", "cause": "x"}]}])")) {
    EXPECT_FALSE(parse_schedule_list(document)) << document;
  }
  EXPECT_TRUE(
      parse_schedule_list(lab::load_json("tests/simulation/failed_schedules.json").value()));
}

}  // namespace
}  // namespace bifrost::simulation
