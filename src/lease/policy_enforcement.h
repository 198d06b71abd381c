// Brings existing leases in line with the roster, the links and the policy.
#pragma once

#include <vector>

#include "lease/enforcer_pool.h"
#include "lease/policy.h"
#include "roster/roster.h"

namespace bifrost {

// Returns the requester's mode, or its sampled_link_mode where that replaces it.
wire::PolicyMode get_link_policy_mode(const Policy& policy, const std::vector<Link>& links,
                                      Asn local_asn, const Lease& lease);

// Ends the leases that are forbidden, exceed their requester's max_rules or have a replacement at
// their link's new enforcer, and applies the lowest rate, and a mode that is stricter than in one
// of `previous_policies`. Every replica selects the same leases.
void apply_policy(EnforcerPool& enforcers, const Roster& roster, const std::vector<Link>& links,
                  Asn local_asn, const Policy& policy,
                  const std::vector<Policy>& previous_policies);

// Ends the lease at every enforcer other than that of its link, provided that the latter holds it
// and awaits neither its rule nor an approval. Otherwise it returns false, to keep the limit.
bool terminate_moved_lease(EnforcerPool& enforcers, const Lease& lease);

}  // namespace bifrost
