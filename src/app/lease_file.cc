#include "app/lease_file.h"

#include <spdlog/spdlog.h>

#include "common/files.h"

namespace bifrost {

wire::StoredLeases LeaseFile::read_leases() const {
  const Result<std::string> content = read_file(writer_.get_path());
  wire::StoredLeases leases;
  if (content && !parse_checksummed_message(*content, leases)) {
    spdlog::warn("{} is corrupt, so its leases return with their next orders",
                 writer_.get_path().native());
    return {};
  }
  return leases.boot_id() == boot_id_ ? leases : wire::StoredLeases();
}

void LeaseFile::write_leases(wire::StoredLeases leases) {
  leases.set_boot_id(boot_id_);
  writer_.write_content(
      [leases = std::move(leases)](uint64_t /*file_id*/) {
        return format_checksummed_message(leases);
      },
      [](const Result<>& result) {
        if (!result)
          spdlog::warn("a restart would withdraw the routes: {}", result.error().message);
      });
}

}  // namespace bifrost
