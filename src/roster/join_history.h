// A link to a member that has just joined is an edge for requesters with an older roster. So a
// manager stores the version with which each member joined, in case it restarts during the rollout.
#pragma once

#include <filesystem>

#include "common/result.h"
#include "roster/roster.h"

namespace bifrost {

// Records the members that `roster` adds to the previous one. Those of the first have no version.
Result<> store_member_joins(const Roster& roster, const std::filesystem::path& data_directory,
                            int64_t now_unix_ms);

// Returns the members that joined within the last 7 days.
JoinVersions read_recent_joins(const std::filesystem::path& data_directory, int64_t now_unix_ms);

}  // namespace bifrost
