#pragma once

#include <filesystem>
#include <string>

#include "common/result.h"

namespace bifrost {

// Deletes the nftables tables of the enforcer's previous configuration, whose rules no revocation
// could end, and then stores `table` in `data_directory`. `table` is empty for another back end.
Result<> delete_previous_nftables_table(const std::filesystem::path& data_directory,
                                        const std::string& table);

}  // namespace bifrost
