// Finds the offloads that will make a capture show several packets as one, before any packet does.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace bifrost {

// Returns the names that `ethtool -K` accepts. Segmentation offloads count only if
// `captures_sent_frames`. Needs no privilege.
Result<std::vector<std::string>> list_merging_offloads(const std::string& interface_name,
                                                       bool captures_sent_frames);

}  // namespace bifrost
