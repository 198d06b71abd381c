// Findings list the leases toward the victim and those on a reflection's requests separately,
// because only the former count in its rates. Code that follows a lease's life cycle reads both.
#pragma once

#include <vector>

#include "proto/incident.pb.h"

namespace bifrost {

// Both functions return pointers into `findings`, with `limits` before `request_limits`.
inline std::vector<const wire::IncidentFindings::Lease*> list_all_leases(
    const wire::IncidentFindings& findings) {
  std::vector<const wire::IncidentFindings::Lease*> leases;
  for (const auto* list : {&findings.limits(), &findings.request_limits()})
    leases.insert(leases.end(), list->pointer_begin(), list->pointer_end());
  return leases;
}

inline std::vector<wire::IncidentFindings::Lease*> list_mutable_leases(
    wire::IncidentFindings& findings) {
  std::vector<wire::IncidentFindings::Lease*> leases;
  for (auto* list : {findings.mutable_limits(), findings.mutable_request_limits()})
    leases.insert(leases.end(), list->pointer_begin(), list->pointer_end());
  return leases;
}

}  // namespace bifrost
