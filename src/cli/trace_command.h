// `bifrost trace`: uploads a capture and summarizes where its packets were seen.
#pragma once

#include "cli/command_runner.h"

namespace bifrost {

// `file` is "-" for standard input. `time` is "capture", "any" or "auto", which searches at the
// capture's timestamps first and then, if packets are missing, in the whole retention window.
// Unless `source` is empty, traces the packets from that prefix.
Result<CommandOutput> trace_file(ApiClient& client, const std::string& file,
                                 const std::string& time, const std::string& source);

}  // namespace bifrost
