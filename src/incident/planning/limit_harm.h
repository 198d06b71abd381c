#pragma once

#include "lease/peer_scope.h"
#include "proto/incident.pb.h"

namespace bifrost {

// The estimate is for a whole link. Only an IXP port's member knows each peer's clients.
inline bool has_loss_estimate(const wire::IncidentFindings::Lease& limit) {
  return limit.has_legitimate_loss_fraction() && !spares_other_peers(limit.status());
}

// The operator is warned about a rule that costs its link's legitimate traffic more than 5%.
inline bool is_harmful(const wire::IncidentFindings::Lease& limit) {
  constexpr double kMaxHarmlessLossFraction = 0.05;
  return has_rule(limit.status().state()) && has_loss_estimate(limit) &&
         limit.legitimate_loss_fraction() > kMaxHarmlessLossFraction;
}

}  // namespace bifrost
