#pragma once

#include <filesystem>

#include "common/result.h"

namespace bifrost {

// Detaches the programs of the enforcer's previous configuration, whose rules no revocation could
// end, and then stores `pin_directory` in `data_directory`. It is empty for another back end.
Result<> detach_previous_xdp_programs(const std::filesystem::path& data_directory,
                                      const std::filesystem::path& pin_directory);

}  // namespace bifrost
