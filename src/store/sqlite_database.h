// A connection to the manager's SQLite file, with errors as values and checksummed blobs.
#pragma once

#include <google/protobuf/message_lite.h>
#include <sqlite3.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "store/sqlite_storage.h"

namespace bifrost {

using SqliteStatement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

class SqliteDatabase {
 public:
  SqliteDatabase(std::filesystem::path path, JournalMode journal_mode)
      : path_(std::move(path)), journal_mode_(journal_mode) {}

  // Creates a missing file.
  Result<> open_file();
  // Call before each write. Has no effect after its first success.
  void set_journal_mode();
  Result<> repair_indexes();

  Result<> execute(const char* sql);
  Result<> execute(const std::string& sql, const std::vector<uint64_t>& parameters);
  // Binds `parameters` to the first placeholders.
  Result<SqliteStatement> prepare(const std::string& sql, const std::vector<uint64_t>& parameters);
  Result<uint64_t> read_integer(const std::string& sql);
  // Commits the open transaction if `result` is a success, and otherwise rolls it back.
  Result<> end_transaction(Result<> result);

  Result<> check_status(int status, int expected_status = SQLITE_OK) const;
  bool has_table(const char* name);
  const std::filesystem::path& get_path() const { return path_; }
  std::string get_journal_path() const { return path_.native() + "-wal"; }

 private:
  Result<> open_connection(bool is_exclusive);

  std::filesystem::path path_;
  JournalMode journal_mode_;
  bool has_journal_mode_ = false;
  bool is_exclusive_ = false;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> handle_{nullptr, sqlite3_close};
};

uint32_t compute_checksum(const void* data, size_t size);
void bind_integers(sqlite3_stmt* statement, const std::vector<uint64_t>& parameters);
uint64_t get_integer(const SqliteStatement& row, int column);
// Returns the first column, or nullopt unless the second is its checksum.
std::optional<std::string_view> get_verified_bytes(const SqliteStatement& row);
bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message);

}  // namespace bifrost
