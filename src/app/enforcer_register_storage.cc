#include "app/enforcer_register_storage.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "store/sqlite_storage.h"

namespace bifrost {

Result<> EnforcerRegisterStorage::open_database() {
  if (database_) return {};
  BIFROST_ASSIGN(database_, open_sqlite_storage(path_, {}, JournalMode::kExclusiveWal));
  return {};
}

Result<std::vector<wire::Register>> EnforcerRegisterStorage::read_registers() {
  auto entries = open_database().and_then([&] { return database_->read_registers(); });
  if (entries) return entries;
  spdlog::error("starting without the stored registers: {}", entries.error().message);
  get_counter("register_read_errors_total", "Starts of an enforcer without its stored registers.")
      .Increment();
  database_.reset();
  if (entries.error().code == ErrorCode::kCorrupt) {
    std::error_code ignored;  // The next write reports a file that remains.
    std::filesystem::remove(path_, ignored);
  }
  return std::vector<wire::Register>();
}

Result<> EnforcerRegisterStorage::write_registers(const RegisterUpdate& update) {
  BIFROST_TRY(open_database());
  return database_->write_registers(update);
}

}  // namespace bifrost
