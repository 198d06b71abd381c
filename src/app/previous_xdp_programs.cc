#include "app/previous_xdp_programs.h"

#include <spdlog/spdlog.h>

#include "common/files.h"
#include "dataplane/xdp_hooks.h"

namespace bifrost {

Result<> detach_previous_xdp_programs(const std::filesystem::path& data_directory,
                                      const std::filesystem::path& pin_directory) {
  const std::filesystem::path path = data_directory / "xdp_pin_directory";
  const std::filesystem::path previous_directory = read_file(path).value_or("");
  if (previous_directory == pin_directory) return {};
  std::error_code error;
  if (!previous_directory.empty() &&
      !std::filesystem::equivalent(previous_directory, pin_directory, error)) {
    spdlog::info("detaching the programs of the previous pin_directory {}",
                 previous_directory.native());
    BIFROST_TRY(detach_pinned_programs(previous_directory));
  }
  return write_file_atomically(path, pin_directory.native());
}

}  // namespace bifrost
