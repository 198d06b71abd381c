// Says whether the victim is at its capacity despite the limits, and why. No decision reads it.
#pragma once

#include "incident/planning/proposals.h"

namespace bifrost {

struct Overload {
  std::optional<double> capacity_fraction;  // Absent without a known capacity.
  wire::OverloadCause cause = wire::OVERLOAD_CAUSE_NONE;
};

Overload explain_overload(const PlanInput& input, const Verdicts& verdicts,
                          const DesiredLimits& limits, const Proposals& proposals);

}  // namespace bifrost
