// Turns another member's order into validated leases.
#pragma once

#include <vector>

#include "lease/enforcer_pool.h"
#include "lease/lease.h"

namespace bifrost {

// Checks the fields that apply to the whole order.
Result<> validate_order(const wire::Order& order, Asn local_asn);

// Returns one result for each of the order's limits.
std::vector<Result<Lease>> create_ordered_leases(const wire::Order& order, Asn requester,
                                                 const EnforcerPool& enforcers);

}  // namespace bifrost
