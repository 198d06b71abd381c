#include "store/sqlite_storage.h"

#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include <boost/crc.hpp>

#include "common/files.h"

namespace bifrost {
namespace {

constexpr int kFormatVersion = 1;

// In WAL mode only synchronous=FULL syncs at each commit. The exclusive lock keeps the WAL index in
// process memory, so the database and its WAL are the only files.
constexpr const char* kConnectionSettings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA synchronous = FULL;
)";

constexpr const char* kSchema = R"(
  PRAGMA journal_mode = WAL;
  BEGIN;
  CREATE TABLE events (
    writer_id INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    logical_time INTEGER NOT NULL,
    event BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    PRIMARY KEY (writer_id, sequence)
  ) STRICT;
  CREATE INDEX events_by_order ON events (logical_time, writer_id);
  PRAGMA user_version = 1;
  COMMIT;
)";

// Earlier releases ignore the table, and the trigger keeps it valid while they write.
constexpr const char* kCheckpointSchema = R"(
  BEGIN;
  CREATE TABLE IF NOT EXISTS checkpoint (
    logical_time INTEGER NOT NULL,
    checksum INTEGER NOT NULL,
    content BLOB NOT NULL
  ) STRICT;
  CREATE TRIGGER IF NOT EXISTS discard_checkpoint AFTER INSERT ON events BEGIN
    DELETE FROM checkpoint WHERE logical_time >= NEW.logical_time;
  END;
  DELETE FROM checkpoint;
)";

using Database = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;
using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

uint32_t compute_checksum(const void* data, size_t size) {
  boost::crc_32_type checksum;
  checksum.process_bytes(data, size);
  return checksum.checksum();
}

// Reads a row whose first columns are a serialized message and its checksum.
bool parse_row(sqlite3_stmt* statement, google::protobuf::MessageLite& message) {
  const void* bytes = sqlite3_column_blob(statement, 0);
  const int size = sqlite3_column_bytes(statement, 0);
  return compute_checksum(bytes, size) == sqlite3_column_int64(statement, 1) &&
         message.ParseFromArray(bytes, size);
}

class SqliteStorage final : public EventStorage {
 public:
  explicit SqliteStorage(std::filesystem::path path) : path_(std::move(path)) {}

  Result<> open() {
    sqlite3* handle = nullptr;
    const int status = sqlite3_open(path_.c_str(), &handle);
    database_.reset(handle);
    BIFROST_TRY(check_status(status));
    BIFROST_TRY(execute(kConnectionSettings));
    BIFROST_ASSIGN(const int version, read_format_version());
    if (version == 0) {
      BIFROST_TRY(execute(kSchema));
    } else if (version != kFormatVersion) {
      return make_error(ErrorCode::kCorrupt,
                        "{} has format version {}; this release reads version {}", path_.native(),
                        version, kFormatVersion);
    }
    // A process killed between a write and its sync leaves events that are readable but not
    // durable.
    BIFROST_TRY(execute("PRAGMA wal_checkpoint(FULL)"));
    return sync_directory(path_.parent_path());
  }

  Result<> write(std::span<const wire::Event> events) override {
    return end_transaction(insert_events(events));
  }

  Result<wire::LogCheckpoint> read_checkpoint() override {
    wire::LogCheckpoint checkpoint;
    if (sqlite3_table_column_metadata(database_.get(), nullptr, "checkpoint", nullptr, nullptr,
                                      nullptr, nullptr, nullptr, nullptr) != SQLITE_OK) {
      return checkpoint;
    }
    BIFROST_ASSIGN(const Statement row, prepare("SELECT content, checksum FROM checkpoint", {}));
    if (sqlite3_step(row.get()) == SQLITE_ROW && !parse_row(row.get(), checkpoint)) {
      spdlog::warn("{}: the checkpoint is corrupt; reading every event", path_.native());
      checkpoint.Clear();
    }
    return checkpoint;
  }

  Result<> write_checkpoint(const wire::LogCheckpoint& checkpoint) override {
    return end_transaction(insert_checkpoint(checkpoint));
  }

  Result<uint64_t> find_logical_time(size_t later_count) override {
    BIFROST_ASSIGN(const Statement row,
                   prepare("SELECT logical_time FROM events ORDER BY logical_time DESC LIMIT 1 "
                           "OFFSET ?",
                           {later_count}));
    const int status = sqlite3_step(row.get());
    if (status == SQLITE_ROW) return sqlite3_column_int64(row.get(), 0);
    BIFROST_TRY(check_status(status, SQLITE_DONE));
    return 0;
  }

  Result<> scan_after(uint64_t logical_time, const EventVisitor& visitor) override {
    return scan("WHERE logical_time > ? ORDER BY logical_time, writer_id", {logical_time}, visitor);
  }

  Result<> scan_backward(EventOrder end, const EventVisitor& visitor) override {
    return scan(
        "WHERE (logical_time, writer_id) < (?, ?) ORDER BY logical_time DESC, writer_id DESC",
        {end.logical_time, static_cast<uint64_t>(end.writer_id)}, visitor);
  }

  Result<> scan_writer(uint64_t writer_id, uint64_t after_sequence,
                       const EventVisitor& visitor) override {
    return scan("WHERE writer_id = ? AND sequence > ? ORDER BY sequence",
                {writer_id, after_sequence}, visitor);
  }

 private:
  Result<> check_status(int status, int expected_status = SQLITE_OK) const {
    if (status == expected_status) return {};
    const bool is_corrupt = status == SQLITE_CORRUPT || status == SQLITE_NOTADB;
    return make_error(is_corrupt ? ErrorCode::kCorrupt : ErrorCode::kIo, "{}: {}", path_.native(),
                      sqlite3_errmsg(database_.get()));
  }

  Result<> execute(const char* sql) {
    return check_status(sqlite3_exec(database_.get(), sql, nullptr, nullptr, nullptr));
  }

  // Binds `parameters` to the first placeholders.
  Result<Statement> prepare(const std::string& sql, std::initializer_list<uint64_t> parameters) {
    sqlite3_stmt* handle = nullptr;
    BIFROST_TRY(
        check_status(sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &handle, nullptr)));
    int index = 0;
    for (const uint64_t parameter : parameters) {
      sqlite3_bind_int64(handle, ++index, static_cast<int64_t>(parameter));
    }
    return Statement(handle, sqlite3_finalize);
  }

  Result<int> read_format_version() {
    BIFROST_ASSIGN(const Statement statement, prepare("PRAGMA user_version", {}));
    BIFROST_TRY(check_status(sqlite3_step(statement.get()), SQLITE_ROW));
    return sqlite3_column_int(statement.get(), 0);
  }

  Result<> end_transaction(Result<> result) {
    if (result) result = execute("COMMIT");
    if (sqlite3_get_autocommit(database_.get()) == 0) BIFROST_TRY(execute("ROLLBACK"));
    return result;
  }

  Result<> insert_checkpoint(const wire::LogCheckpoint& checkpoint) {
    BIFROST_TRY(execute(kCheckpointSchema));
    const std::string bytes = checkpoint.SerializeAsString();
    BIFROST_ASSIGN(
        const Statement statement,
        prepare("INSERT INTO checkpoint VALUES (?, ?, ?)",
                {checkpoint.logical_time(), compute_checksum(bytes.data(), bytes.size())}));
    sqlite3_bind_blob64(statement.get(), 3, bytes.data(), bytes.size(), SQLITE_STATIC);
    return check_status(sqlite3_step(statement.get()), SQLITE_DONE);
  }

  Result<> insert_events(std::span<const wire::Event> events) {
    BIFROST_TRY(execute("BEGIN"));
    for (const wire::Event& event : events) {
      const std::string bytes = event.SerializeAsString();
      BIFROST_ASSIGN(const Statement statement,
                     prepare("REPLACE INTO events (writer_id, sequence, logical_time, checksum, "
                             "event) VALUES (?, ?, ?, ?, ?)",
                             {event.writer_id(), event.sequence(), event.logical_time(),
                              compute_checksum(bytes.data(), bytes.size())}));
      sqlite3_bind_blob64(statement.get(), 5, bytes.data(), bytes.size(), SQLITE_STATIC);
      BIFROST_TRY(check_status(sqlite3_step(statement.get()), SQLITE_DONE));
    }
    return {};
  }

  Result<> scan(const std::string& clauses, std::initializer_list<uint64_t> parameters,
                const EventVisitor& visitor) {
    BIFROST_ASSIGN(
        const Statement statement,
        prepare("SELECT event, checksum, logical_time FROM events " + clauses, parameters));
    int status = SQLITE_DONE;
    while ((status = sqlite3_step(statement.get())) == SQLITE_ROW) {
      wire::Event event;
      if (!parse_row(statement.get(), event)) {
        return make_error(ErrorCode::kCorrupt, "{}: the event at logical_time {} is corrupt",
                          path_.native(), sqlite3_column_int64(statement.get(), 2));
      }
      if (!visitor(event)) return {};
    }
    return check_status(status, SQLITE_DONE);
  }

  std::filesystem::path path_;
  Database database_{nullptr, sqlite3_close};
};

}  // namespace

Result<std::unique_ptr<EventStorage>> open_sqlite_storage(const std::filesystem::path& path) {
  auto storage = std::make_unique<SqliteStorage>(std::filesystem::absolute(path));
  BIFROST_TRY(storage->open());
  return storage;
}

}  // namespace bifrost
