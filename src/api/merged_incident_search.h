// Each target of an incident orders under an identifier of its own. The hosting member learns which
// ones belong together only from the audit records of the leases.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "store/replicated_log.h"

namespace bifrost {

using IncidentIdsCallback = std::function<void(Result<std::set<std::string>> incident_ids)>;

// Returns `incident_id` and the identifiers that were merged with it, by `requester` if given.
void find_merged_incident_ids(ReplicatedLog& log, const std::string& incident_id,
                              std::optional<Asn> requester, IncidentIdsCallback on_done);

}  // namespace bifrost
