#include "app/previous_nftables_table.h"

#include <spdlog/spdlog.h>

#include "common/files.h"
#include "dataplane/nftables_data_plane.h"

namespace bifrost {

Result<> delete_previous_nftables_table(const std::filesystem::path& data_directory,
                                        const std::string& table) {
  const std::filesystem::path path = data_directory / "nftables_table";
  const std::string previous_table = read_file(path).and_then(parse_table_name).value_or("");
  if (previous_table == table) return {};
  if (!previous_table.empty()) {
    spdlog::info("deleting the previous nftables table {}", previous_table);
    BIFROST_TRY(create_libnftables_runner()(build_teardown_script({.table = previous_table})));
  }
  return write_file_atomically(path, table);
}

}  // namespace bifrost
