#include "store/sqlite_storage.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "common/files.h"
#include "store/event_table.h"
#include "store/register_rows.h"

namespace bifrost {
namespace {

// A database has version 1 until it has an archive, which earlier releases would overlook.
constexpr int kFormatVersion = 2;

constexpr const char* kSchema = R"(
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
  CREATE TABLE verified_file (file_id INTEGER NOT NULL) STRICT;
  PRAGMA user_version = 1;
  COMMIT;
)";

// Earlier releases ignore the table, and their databases lack it.
constexpr const char* kVerifiedFileReset = R"(
  BEGIN;
  CREATE TABLE IF NOT EXISTS verified_file (file_id INTEGER NOT NULL) STRICT;
  DELETE FROM verified_file;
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

class SqliteStorage final : public EventStorage {
 public:
  SqliteStorage(std::filesystem::path path, const ArchiveOptions& options, JournalMode journal_mode)
      : database_(std::move(path), journal_mode), events_(database_, options) {}

  Result<> open() {
    BIFROST_TRY(database_.open_file());
    BIFROST_ASSIGN(const uint64_t version, database_.read_integer("PRAGMA user_version"));
    if (version > kFormatVersion) {
      return make_error(ErrorCode::kCorrupt,
                        "{} has format version {}; this release reads up to version {}",
                        database_.get_path().native(), version, kFormatVersion);
    }
    database_.set_journal_mode();
    if (version == 0) BIFROST_TRY(database_.execute(kSchema));
    BIFROST_TRY(database_.repair_indexes());
    BIFROST_TRY(events_.open_table(version == kFormatVersion));
    // A process killed between a write and its sync leaves events that are readable but not
    // durable.
    const std::string journal_path = database_.get_journal_path();
    const FileDescriptor journal(::open(journal_path.c_str(), O_RDONLY | O_CLOEXEC));
    if (journal && fsync(journal.get()) != 0) return make_system_error("sync", journal_path);
    return sync_directory(database_.get_path().parent_path());
  }

  Result<> commit_changes(std::span<const wire::Event> events,
                          const RegisterUpdate& registers) override {
    return events_.write_events(events, [&] { return update_register_rows(database_, registers); });
  }

  Result<std::vector<wire::Register>> read_registers() override {
    return read_register_rows(database_);
  }

  Result<wire::LogCheckpoint> read_checkpoint() override {
    wire::LogCheckpoint checkpoint;
    if (!database_.has_table("checkpoint")) return checkpoint;
    BIFROST_ASSIGN(const SqliteStatement row,
                   database_.prepare("SELECT content, checksum FROM checkpoint", {}));
    if (sqlite3_step(row.get()) != SQLITE_ROW) return checkpoint;
    if (const auto bytes = get_verified_bytes(row); !bytes || !parse_message(*bytes, checkpoint)) {
      spdlog::warn("{}: the checkpoint is corrupt; reading every event",
                   database_.get_path().native());
      checkpoint.Clear();
    }
    return checkpoint;
  }

  Result<> write_checkpoint(const wire::LogCheckpoint& checkpoint) override {
    return database_.end_transaction(insert_checkpoint(checkpoint));
  }

  bool is_verified() override { return !database_.has_table("verified_file") || has_own_file_id(); }

  Result<> mark_verified() override {
    if (has_own_file_id()) return {};
    BIFROST_ASSIGN(const uint64_t file_id, get_file_id(database_.get_path()));
    return database_.end_transaction(database_.execute(kVerifiedFileReset).and_then([&](auto&&...) {
      return database_.execute("INSERT INTO verified_file VALUES (?)", {file_id});
    }));
  }

  Result<uint64_t> find_logical_time(size_t later_count) override {
    return events_.find_logical_time(later_count);
  }

  Result<std::optional<uint64_t>> bound_logical_time(int64_t unix_ms) override {
    return events_.bound_logical_time(unix_ms);
  }

  Result<> scan_after(uint64_t logical_time, const EventVisitor& visitor) override {
    return events_.scan_after(logical_time, visitor);
  }

  Result<> scan_backward(EventOrder end, const EventVisitor& visitor) override {
    return events_.scan_backward(end, visitor);
  }

  Result<> scan_writer(uint64_t writer_id, uint64_t after_sequence,
                       const EventVisitor& visitor) override {
    return events_.scan_writer(writer_id, after_sequence, visitor);
  }

 private:
  bool has_own_file_id() {
    const Result<uint64_t> stored_id = database_.read_integer("SELECT file_id FROM verified_file");
    return stored_id && get_file_id(database_.get_path()) == *stored_id;
  }

  Result<> insert_checkpoint(const wire::LogCheckpoint& checkpoint) {
    BIFROST_TRY(database_.execute(kCheckpointSchema));
    const std::string bytes = checkpoint.SerializeAsString();
    BIFROST_ASSIGN(const SqliteStatement statement,
                   database_.prepare(
                       "INSERT INTO checkpoint VALUES (?, ?, ?)",
                       {checkpoint.logical_time(), compute_checksum(bytes.data(), bytes.size())}));
    sqlite3_bind_blob64(statement.get(), 3, bytes.data(), bytes.size(), SQLITE_STATIC);
    return database_.check_status(sqlite3_step(statement.get()), SQLITE_DONE);
  }

  SqliteDatabase database_;
  EventTable events_;
};

}  // namespace

Result<std::unique_ptr<EventStorage>> open_sqlite_storage(const std::filesystem::path& path,
                                                          const ArchiveOptions& options,
                                                          JournalMode journal_mode) {
  auto storage =
      std::make_unique<SqliteStorage>(std::filesystem::absolute(path), options, journal_mode);
  BIFROST_TRY(storage->open());
  return storage;
}

}  // namespace bifrost
