// Copies, of bounded size, of what another member reports about its leases. A driver keeps them for
// as long as the incident is open, sends them to the other replicas, and stores them at the close.
#pragma once

#include "packet/traffic_filter.h"
#include "proto/lease.pb.h"

namespace bifrost {

// `rule` is the parsed filter of `status`, whose link and incident id are valid names.
wire::LeaseStatus bound_lease_status(const wire::LeaseStatus& status, const TrafficFilter& rule);

// Keeps only what the member allows and supports.
wire::EnforcementReport bound_enforcement_report(const wire::EnforcementReport& report);

bool is_valid_nonce(const std::string& nonce);

}  // namespace bifrost
