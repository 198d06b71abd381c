// Each file is the smallest schedule that shows one fault of the decision core.
#include <gtest/gtest.h>

#include "lab/scenario/json_reader.h"
#include "tests/unit/simulation/policies.h"

namespace bifrost::simulation {
namespace {

TEST(ScheduleFilesTest, BreakNoPromise) {
  for (const auto& file : std::filesystem::directory_iterator("tests/unit/simulation/schedules")) {
    SCOPED_TRACE(file.path());
    expect_no_violation_under_each_policy(lab::load_json(file.path()).value());
  }
}

}  // namespace
}  // namespace bifrost::simulation
