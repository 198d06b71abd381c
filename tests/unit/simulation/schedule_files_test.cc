// Each file is the smallest schedule that shows one fault of the decision core.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "lab/scenario/json_reader.h"
#include "tests/simulation/schedule_check.h"

namespace bifrost::simulation {
namespace {

TEST(ScheduleFilesTest, BreakNoPromise) {
  spdlog::set_level(spdlog::level::off);
  for (const auto& file : std::filesystem::directory_iterator("tests/unit/simulation/schedules")) {
    const lab::Report report = check_schedule(lab::load_json(file.path()).value()).value().report;
    for (const lab::Violation& violation : report.violations) {
      ADD_FAILURE() << file.path() << ": " << violation.message;
    }
  }
}

}  // namespace
}  // namespace bifrost::simulation
