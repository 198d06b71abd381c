// Readable descriptions of the JSON in api/timeline.h, shared by the export and the CLI.
#pragma once

#include "api/document.h"
#include "api/json.h"

namespace bifrost {

// "120,000 packets (7.2 MB) offered, 4,000 packets (240.0 kB) delivered"
std::string summarize_volumes(const Json& volumes);
// Returns an empty section for null.
Section describe_volumes(const Json& volumes);
Section describe_timeline_events(const Json& timeline);

}  // namespace bifrost
