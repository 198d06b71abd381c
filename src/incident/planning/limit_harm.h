#pragma once

#include "lease/lease.h"
#include "proto/incident.pb.h"

namespace bifrost {

// The operator is warned about a rule that costs its link's legitimate traffic more than 5%.
inline bool is_harmful(const wire::IncidentFindings::Lease& limit) {
  constexpr double kMaxHarmlessLossFraction = 0.05;
  return has_rule(limit.status().state()) &&
         limit.legitimate_loss_fraction() > kMaxHarmlessLossFraction;
}

}  // namespace bifrost
