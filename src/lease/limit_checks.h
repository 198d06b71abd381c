// The checks on a limit that need no probe: roster, placement and policy.
#pragma once

#include <optional>
#include <vector>

#include "common/link.h"
#include "lease/enforcer_view.h"
#include "lease/lease.h"
#include "lease/policy.h"
#include "roster/roster.h"

namespace bifrost {

// Returns the refusal, or nullopt if the member may host `lease`.
// `requester_roster_version` is that of an order. Without it, a peer's joining forbids no lease.
std::optional<wire::LeaseStatus> check_limit(const Lease& lease, const Roster& roster,
                                             const std::vector<Link>& links, const Policy& policy,
                                             uint64_t requester_roster_version = 0);

// The further check on an order that creates a lease. It ignores the requester's roster version,
// which no host can verify.
std::optional<wire::LeaseStatus> check_new_limit(const Lease& lease, const std::vector<Link>& links,
                                                 const Policy& policy);

// Returns a refusal if the lease's rule needs a feature that the enforcer's data plane lacks.
std::optional<wire::LeaseStatus> check_support(const Lease& lease, const EnforcerView& enforcer);

// True if `filter` is `wider` with more exempt sources. Its lease needs no evidence while the
// incident has a lease for `wider` on the link, which it could renew without any.
bool adds_only_exemptions(const TrafficFilter& wider, const TrafficFilter& filter);

}  // namespace bifrost
