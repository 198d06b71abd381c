// Plays a scenario under both verdict policies.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/schedule_check.h"

namespace bifrost::simulation {

inline constexpr std::array kVerdictPolicyNames = {"gated", "strict"};

inline void expect_no_violation_under_each_policy(lab::Json document) {
  spdlog::set_level(spdlog::level::off);
  for (const char* policy : kVerdictPolicyNames) {
    document["verdict_policy"] = policy;
    const lab::Report report = check_schedule(document).value().report;
    for (const lab::Violation& violation : report.violations) {
      ADD_FAILURE() << policy << ": " << violation.message;
    }
  }
}

}  // namespace bifrost::simulation
