#include "store/sqlite_database.h"

#include <spdlog/spdlog.h>

#include <boost/crc.hpp>

#include "common/metrics.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

// A WAL that a long backup has made grow shrinks to the size limit afterwards.
constexpr const char* kConnectionSettings = R"(
  PRAGMA busy_timeout = 5000;
  PRAGMA synchronous = FULL;
  PRAGMA journal_size_limit = 8388608;
)";

}  // namespace

// The read opens an existing WAL, and with it the shared memory file.
Result<> SqliteDatabase::open_file() {
  if (journal_mode_ == JournalMode::kSharedWal && open_connection(false) &&
      execute("PRAGMA user_version")) {
    return {};
  }
  return open_connection(true);
}

Result<> SqliteDatabase::open_connection(bool is_exclusive) {
  handle_.reset();
  sqlite3* handle = nullptr;
  const int status = sqlite3_open(path_.c_str(), &handle);
  handle_.reset(handle);
  is_exclusive_ = is_exclusive;
  BIFROST_TRY(check_status(status));
  if (is_exclusive) BIFROST_TRY(execute("PRAGMA locking_mode = EXCLUSIVE"));
  return execute(kConnectionSettings);
}

Result<> SqliteDatabase::check_status(int status, int expected_status) const {
  if (status == expected_status) return {};
  const bool is_corrupt = status == SQLITE_CORRUPT || status == SQLITE_NOTADB;
  return make_error(is_corrupt ? ErrorCode::kCorrupt : ErrorCode::kIo, "{}: {}", path_.native(),
                    sqlite3_errmsg(handle_.get()));
}

bool SqliteDatabase::has_table(const char* name) {
  return sqlite3_table_column_metadata(handle_.get(), nullptr, name, nullptr, nullptr, nullptr,
                                       nullptr, nullptr, nullptr) == SQLITE_OK;
}

Result<> SqliteDatabase::execute(const char* sql) {
  return check_status(sqlite3_exec(handle_.get(), sql, nullptr, nullptr, nullptr));
}

Result<SqliteStatement> SqliteDatabase::prepare(const std::string& sql,
                                                const std::vector<uint64_t>& parameters) {
  sqlite3_stmt* handle = nullptr;
  BIFROST_TRY(check_status(sqlite3_prepare_v2(handle_.get(), sql.c_str(), -1, &handle, nullptr)));
  bind_integers(handle, parameters);
  return SqliteStatement(handle, sqlite3_finalize);
}

Result<> SqliteDatabase::execute(const std::string& sql, const std::vector<uint64_t>& parameters) {
  BIFROST_ASSIGN(const SqliteStatement statement, prepare(sql, parameters));
  return check_status(sqlite3_step(statement.get()), SQLITE_DONE);
}

Result<uint64_t> SqliteDatabase::read_integer(const std::string& sql) {
  BIFROST_ASSIGN(const SqliteStatement row, prepare(sql, {}));
  BIFROST_TRY(check_status(sqlite3_step(row.get()), SQLITE_ROW));
  return get_integer(row, 0);
}

// On a full disk the previous mode stays in use, and the next write tries again.
void SqliteDatabase::set_journal_mode() {
  if (has_journal_mode_) return;
  const bool is_shared = journal_mode_ == JournalMode::kSharedWal;
  if (is_shared && is_exclusive_) std::ignore = open_file();
  const Result<> result = execute("PRAGMA journal_mode = WAL; PRAGMA user_version");
  if (is_shared && !result) std::ignore = open_file();
  has_journal_mode_ = result && is_shared != is_exclusive_;
  if (is_shared && is_exclusive_) {
    record_warning("event_log_locked", fmt::format("a backup cannot read {0}, because {0}-shm "
                                                   "cannot be created",
                                                   path_.native()));
  } else if (is_shared) {
    clear_warning("event_log_locked");
  }
}

// Checksums cover the events but not the indexes, through which every scan finds them.
Result<> SqliteDatabase::repair_indexes() {
  const char* count_errors =
      "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check != 'ok'";
  if (read_integer(count_errors) == 0U) return {};
  spdlog::warn("{} fails the integrity check; rebuilding its indexes", path_.native());
  get_counter("store_index_repairs_total", "Starts that rebuilt the event log's indexes.")
      .Increment();
  BIFROST_TRY(execute("REINDEX"));
  BIFROST_ASSIGN(const uint64_t error_count, read_integer(count_errors));
  if (error_count == 0) return {};
  return make_error(ErrorCode::kCorrupt, "{} is corrupt: its integrity check finds {} errors",
                    path_.native(), error_count);
}

Result<> SqliteDatabase::end_transaction(Result<> result) {
  if (result) result = execute("COMMIT");
  if (sqlite3_get_autocommit(handle_.get()) == 0) BIFROST_TRY(execute("ROLLBACK"));
  return result;
}

uint32_t compute_checksum(const void* data, size_t size) {
  boost::crc_32_type checksum;
  checksum.process_bytes(data, size);
  return checksum.checksum();
}

void bind_integers(sqlite3_stmt* statement, const std::vector<uint64_t>& parameters) {
  for (int index = 0; const uint64_t parameter : parameters) {
    sqlite3_bind_int64(statement, ++index, static_cast<int64_t>(parameter));
  }
}

uint64_t get_integer(const SqliteStatement& row, int column) {
  return sqlite3_column_int64(row.get(), column);
}

std::optional<std::string_view> get_verified_bytes(const SqliteStatement& row) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(row.get(), 0));
  const size_t size = sqlite3_column_bytes(row.get(), 0);
  if (compute_checksum(bytes, size) != get_integer(row, 1)) return std::nullopt;
  return std::string_view(bytes, size);
}

bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace bifrost
