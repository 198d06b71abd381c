#include "store/sqlite_storage.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <unistd.h>

#include <boost/crc.hpp>

#include "common/files.h"
#include "common/metrics.h"
#include "common/recent_warnings.h"
#include "store/event_archive.h"

namespace bifrost {
namespace {

// A database has version 1 until it has an archive, which earlier releases would overlook.
constexpr int kFormatVersion = 2;
// A long log of an earlier release is archived in steps, so that no write waits for all of it.
constexpr size_t kMaxFullFilesPerWrite = 2;

// With a rollback journal the database file holds every commit, and between commits another process
// may read it for a backup. Releases up to 0.4.0 used a WAL, which needs no shared memory file
// under the exclusive lock.
constexpr const char* kConnectionSettings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA synchronous = FULL;
  PRAGMA busy_timeout = 5000;
)";
// The next read releases the exclusive lock.
constexpr const char* kJournalSettings = R"(
  PRAGMA journal_mode = TRUNCATE;
  PRAGMA locking_mode = NORMAL;
  PRAGMA user_version;
)";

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

// Earlier releases ignore the table.
constexpr const char* kRegisterSchema = R"(
  BEGIN;
  CREATE TABLE IF NOT EXISTS registers (
    key TEXT PRIMARY KEY,
    checksum INTEGER NOT NULL,
    content BLOB NOT NULL
  ) STRICT, WITHOUT ROWID;
)";

constexpr const char* kArchiveSchema = R"(
  BEGIN;
  CREATE TABLE IF NOT EXISTS archive_files (
    writer_id INTEGER NOT NULL,
    first_sequence INTEGER NOT NULL,
    last_sequence INTEGER NOT NULL,
    first_logical_time INTEGER NOT NULL,
    last_logical_time INTEGER NOT NULL
  ) STRICT;
  PRAGMA user_version = 2;
)";

using Database = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;
using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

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

uint64_t get_integer(const Statement& row, int column) {
  return sqlite3_column_int64(row.get(), column);
}

// Returns the first column, or nullopt unless the second is its checksum.
std::optional<std::string_view> get_verified_bytes(const Statement& row) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(row.get(), 0));
  const size_t size = sqlite3_column_bytes(row.get(), 0);
  if (compute_checksum(bytes, size) != get_integer(row, 1)) return std::nullopt;
  return std::string_view(bytes, size);
}

bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

// Returns false to end the scan.
using SerializedVisitor = std::function<Result<bool>(const SerializedEvent&)>;

// The events of a scan, selected in the database by `clauses` and in the archive by `contains`.
struct EventRange {
  std::string clauses;
  std::vector<uint64_t> parameters;
  std::function<bool(EventOrder, uint64_t sequence)> contains;
  ScanDirection direction = ScanDirection::kForward;

  bool overlaps(const ArchiveFile& file) const {
    const auto writer_id = static_cast<int64_t>(file.writer_id);
    return contains({file.first_logical_time, writer_id}, file.first_sequence) ||
           contains({file.last_logical_time, writer_id}, file.last_sequence);
  }
};

EventRange make_forward_range(uint64_t logical_time) {
  return {"WHERE logical_time > ? ORDER BY logical_time, writer_id",
          {logical_time},
          [=](EventOrder order, uint64_t) { return order.logical_time > logical_time; }};
}

EventRange make_backward_range(EventOrder end) {
  return {"WHERE (logical_time, writer_id) < (?, ?) ORDER BY logical_time DESC, writer_id DESC",
          {end.logical_time, static_cast<uint64_t>(end.writer_id)},
          [=](EventOrder order, uint64_t) { return order < end; },
          ScanDirection::kBackward};
}

EventRange make_writer_range(uint64_t writer_id, uint64_t after_sequence) {
  return {"WHERE writer_id = ? AND sequence > ? ORDER BY sequence",
          {writer_id, after_sequence},
          [=](EventOrder order, uint64_t sequence) {
            return order.writer_id == static_cast<int64_t>(writer_id) && sequence > after_sequence;
          }};
}

class SqliteStorage final : public EventStorage {
 public:
  SqliteStorage(std::filesystem::path path, const ArchiveOptions& options)
      : path_(std::move(path)),
        options_(options),
        archive_(std::filesystem::path(path_).replace_extension(".archive")) {}

  Result<> open() {
    sqlite3* handle = nullptr;
    const int status = sqlite3_open(path_.c_str(), &handle);
    database_.reset(handle);
    BIFROST_TRY(check_status(status));
    BIFROST_TRY(execute(kConnectionSettings));
    BIFROST_ASSIGN(const uint64_t version, read_integer("PRAGMA user_version"));
    if (version > kFormatVersion) {
      return make_error(ErrorCode::kCorrupt,
                        "{} has format version {}; this release reads up to version {}",
                        path_.native(), version, kFormatVersion);
    }
    enable_rollback_journal();
    if (version == 0) BIFROST_TRY(execute(kSchema));
    BIFROST_TRY(repair_indexes());
    if (version == kFormatVersion) BIFROST_TRY(read_archive_files());
    BIFROST_ASSIGN(event_byte_count_, read_integer("SELECT sum(length(event)) FROM events"));
    report_archive_error(release_free_pages());
    // A process killed between a write and its sync leaves events that are readable but not
    // durable.
    const std::string journal_path = path_.native() + "-journal";
    const FileDescriptor journal(::open(journal_path.c_str(), O_RDONLY | O_CLOEXEC));
    if (journal && fsync(journal.get()) != 0) return make_system_error("sync", journal_path);
    return sync_directory(path_.parent_path());
  }

  Result<> write(std::span<const wire::Event> events) override {
    if (!has_rollback_journal_) enable_rollback_journal();
    if (Result<> result = end_transaction(insert_events(events)); !result) {
      for (const wire::Event& event : events)
        failed_ids_.emplace(event.writer_id(), event.sequence());
      return result;
    }
    failed_ids_.clear();
    for (const wire::Event& event : events) event_byte_count_ += event.ByteSizeLong();
    report_archive_error(archive_excess_events());
    return {};
  }

  Result<std::vector<wire::Register>> read_registers() override {
    std::vector<wire::Register> entries;
    if (!has_table("registers")) return entries;
    BIFROST_ASSIGN(const Statement row, prepare("SELECT content, checksum FROM registers", {}));
    int status = SQLITE_DONE;
    while ((status = sqlite3_step(row.get())) == SQLITE_ROW) {
      const std::optional<std::string_view> bytes = get_verified_bytes(row);
      if (!bytes || !parse_message(*bytes, entries.emplace_back())) {
        return make_error(ErrorCode::kCorrupt, "{}: a register is corrupt", path_.native());
      }
    }
    BIFROST_TRY(check_status(status, SQLITE_DONE));
    return entries;
  }

  Result<> write_registers(const RegisterUpdate& update) override {
    if (!has_rollback_journal_) enable_rollback_journal();
    return end_transaction(update_registers(update));
  }

  Result<wire::LogCheckpoint> read_checkpoint() override {
    wire::LogCheckpoint checkpoint;
    if (!has_table("checkpoint")) return checkpoint;
    BIFROST_ASSIGN(const Statement row, prepare("SELECT content, checksum FROM checkpoint", {}));
    if (sqlite3_step(row.get()) != SQLITE_ROW) return checkpoint;
    if (const auto bytes = get_verified_bytes(row); !bytes || !parse_message(*bytes, checkpoint)) {
      spdlog::warn("{}: the checkpoint is corrupt; reading every event", path_.native());
      checkpoint.Clear();
    }
    return checkpoint;
  }

  Result<> write_checkpoint(const wire::LogCheckpoint& checkpoint) override {
    return end_transaction(insert_checkpoint(checkpoint));
  }

  bool is_verified() override { return !has_table("verified_file") || has_own_file_id(); }

  Result<> mark_verified() override {
    if (has_own_file_id()) return {};
    BIFROST_ASSIGN(const uint64_t file_id, get_file_id(path_));
    return end_transaction(execute(kVerifiedFileReset).and_then([&](auto&&...) {
      return execute("INSERT INTO verified_file VALUES (?)", {file_id});
    }));
  }

  Result<uint64_t> find_logical_time(size_t later_count) override {
    uint64_t logical_time = 0;
    BIFROST_TRY(scan_serialized(make_backward_range({}), [&](const SerializedEvent& event) {
      if (later_count == 0) logical_time = event.order.logical_time;
      return later_count-- > 0;
    }));
    return logical_time;
  }

  Result<> scan_after(uint64_t logical_time, const EventVisitor& visitor) override {
    return scan_events(make_forward_range(logical_time), visitor);
  }

  Result<> scan_backward(EventOrder end, const EventVisitor& visitor) override {
    return scan_events(make_backward_range(end), visitor);
  }

  Result<> scan_writer(uint64_t writer_id, uint64_t after_sequence,
                       const EventVisitor& visitor) override {
    return scan_events(make_writer_range(writer_id, after_sequence), visitor);
  }

 private:
  Result<> check_status(int status, int expected_status = SQLITE_OK) const {
    if (status == expected_status) return {};
    const bool is_corrupt = status == SQLITE_CORRUPT || status == SQLITE_NOTADB;
    return make_error(is_corrupt ? ErrorCode::kCorrupt : ErrorCode::kIo, "{}: {}", path_.native(),
                      sqlite3_errmsg(database_.get()));
  }

  bool has_table(const char* name) {
    return sqlite3_table_column_metadata(database_.get(), nullptr, name, nullptr, nullptr, nullptr,
                                         nullptr, nullptr, nullptr) == SQLITE_OK;
  }

  bool has_own_file_id() {
    const Result<uint64_t> stored_id = read_integer("SELECT file_id FROM verified_file");
    return stored_id && get_file_id(path_) == *stored_id;
  }

  Result<> execute(const char* sql) {
    return check_status(sqlite3_exec(database_.get(), sql, nullptr, nullptr, nullptr));
  }

  // Binds `parameters` to the first placeholders.
  Result<Statement> prepare(const std::string& sql, const std::vector<uint64_t>& parameters) {
    sqlite3_stmt* handle = nullptr;
    BIFROST_TRY(
        check_status(sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &handle, nullptr)));
    bind_integers(handle, parameters);
    return Statement(handle, sqlite3_finalize);
  }

  Result<> execute(const std::string& sql, const std::vector<uint64_t>& parameters) {
    BIFROST_ASSIGN(const Statement statement, prepare(sql, parameters));
    return check_status(sqlite3_step(statement.get()), SQLITE_DONE);
  }

  Result<uint64_t> read_integer(const std::string& sql) {
    BIFROST_ASSIGN(const Statement row, prepare(sql, {}));
    BIFROST_TRY(check_status(sqlite3_step(row.get()), SQLITE_ROW));
    return get_integer(row, 0);
  }

  // On a full disk the WAL stays in use, and the next write tries again.
  void enable_rollback_journal() {
    const Result<> result = execute(kJournalSettings);
    has_rollback_journal_ = result.has_value();
    if (result) return;
    record_warning("event_log_wal", fmt::format("the latest changes are only in {}-wal: {}",
                                                path_.native(), result.error().message));
  }

  // Checksums cover the events but not the indexes, through which every scan finds them.
  Result<> repair_indexes() {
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
    for (const auto& [writer_id, sequence] : failed_ids_) {
      BIFROST_TRY(execute("DELETE FROM events WHERE writer_id = ? AND sequence = ?",
                          {writer_id, sequence}));
    }
    BIFROST_ASSIGN(const Statement statement,
                   prepare("REPLACE INTO events (writer_id, sequence, logical_time, checksum, "
                           "event) VALUES (?, ?, ?, ?, ?)",
                           {}));
    for (const wire::Event& event : events) {
      const std::string bytes = event.SerializeAsString();
      bind_integers(statement.get(), {event.writer_id(), event.sequence(), event.logical_time(),
                                      compute_checksum(bytes.data(), bytes.size())});
      sqlite3_bind_blob64(statement.get(), 5, bytes.data(), bytes.size(), SQLITE_STATIC);
      BIFROST_TRY(check_status(sqlite3_step(statement.get()), SQLITE_DONE));
      sqlite3_reset(statement.get());
    }
    return {};
  }

  Result<> update_registers(const RegisterUpdate& update) {
    BIFROST_TRY(execute(kRegisterSchema));
    const auto execute_for_key = [&](const Statement& statement, const std::string& key) {
      sqlite3_bind_text64(statement.get(), 1, key.data(), key.size(), SQLITE_STATIC, SQLITE_UTF8);
      Result<> result = check_status(sqlite3_step(statement.get()), SQLITE_DONE);
      sqlite3_reset(statement.get());
      return result;
    };
    BIFROST_ASSIGN(const Statement deletion, prepare("DELETE FROM registers WHERE key = ?", {}));
    for (const std::string& key : update.erased_keys) BIFROST_TRY(execute_for_key(deletion, key));
    BIFROST_ASSIGN(const Statement insertion,
                   prepare("REPLACE INTO registers VALUES (?, ?, ?)", {}));
    for (const wire::Register& entry : update.entries) {
      const std::string bytes = entry.SerializeAsString();
      sqlite3_bind_int64(insertion.get(), 2, compute_checksum(bytes.data(), bytes.size()));
      sqlite3_bind_blob64(insertion.get(), 3, bytes.data(), bytes.size(), SQLITE_STATIC);
      BIFROST_TRY(execute_for_key(insertion, entry.key()));
    }
    return {};
  }

  tl::unexpected<Error> make_corruption_error(EventOrder order) const {
    return make_error(ErrorCode::kCorrupt, "{}: the event at logical_time {} is corrupt",
                      path_.native(), order.logical_time);
  }

  Result<> scan_database(const EventRange& range, const SerializedVisitor& visitor) {
    BIFROST_ASSIGN(
        const Statement row,
        prepare("SELECT event, checksum, logical_time, writer_id, sequence FROM events " +
                    range.clauses,
                range.parameters));
    int status = SQLITE_DONE;
    while ((status = sqlite3_step(row.get())) == SQLITE_ROW) {
      const EventOrder order{get_integer(row, 2), static_cast<int64_t>(get_integer(row, 3))};
      const std::optional<std::string_view> bytes = get_verified_bytes(row);
      if (!bytes) return make_corruption_error(order);
      BIFROST_ASSIGN(const bool continues, visitor({order, get_integer(row, 4), *bytes}));
      if (!continues) return {};
    }
    return check_status(status, SQLITE_DONE);
  }

  // Merges the database and the archive. After a partition, either may have the older event.
  Result<> scan_serialized(const EventRange& range, const SerializedVisitor& visitor) {
    std::vector<ArchiveFile> files;
    std::ranges::copy_if(archive_files_, std::back_inserter(files),
                         [&](const ArchiveFile& file) { return range.overlaps(file); });
    ArchiveCursor cursor(archive_, std::move(files), range.direction);
    bool continues = true;
    const auto scan_archive = [&](std::optional<EventOrder> end) -> Result<> {
      while (continues) {
        BIFROST_ASSIGN(const std::optional<SerializedEvent> event, cursor.read_next(end));
        if (!event) break;
        if (!range.contains(event->order, event->sequence)) continue;
        BIFROST_ASSIGN(continues, visitor(*event));
      }
      return {};
    };
    BIFROST_TRY(scan_database(range, [&](const SerializedEvent& event) -> Result<bool> {
      BIFROST_TRY(scan_archive(event.order));
      if (!continues) return false;
      BIFROST_ASSIGN(continues, visitor(event));
      return continues;
    }));
    return scan_archive(std::nullopt);
  }

  Result<> scan_events(const EventRange& range, const EventVisitor& visitor) {
    return scan_serialized(range, [&](const SerializedEvent& serialized) -> Result<bool> {
      wire::Event event;
      if (!parse_message(serialized.bytes, event) || get_event_order(event) != serialized.order ||
          event.sequence() != serialized.sequence) {
        return make_corruption_error(serialized.order);
      }
      return visitor(event);
    });
  }

  Result<> read_archive_files() {
    BIFROST_ASSIGN(const Statement row, prepare("SELECT * FROM archive_files", {}));
    int status = SQLITE_DONE;
    while ((status = sqlite3_step(row.get())) == SQLITE_ROW) {
      archive_files_.push_back({get_integer(row, 0), get_integer(row, 1), get_integer(row, 2),
                                get_integer(row, 3), get_integer(row, 4)});
    }
    return check_status(status, SQLITE_DONE);
  }

  // The events stay in the database, and the next write tries again.
  void report_archive_error(const Result<>& result) {
    const bool had_failed = std::exchange(has_archiving_failed_, !result);
    if (result) return;
    if (!had_failed) spdlog::warn("cannot reduce {}: {}", path_.native(), result.error().message);
    get_counter("store_archive_errors_total", "Failed attempts to archive old events.").Increment();
  }

  Result<> archive_excess_events() {
    const uint64_t initial_byte_count = event_byte_count_;
    while (event_byte_count_ > options_.max_database_bytes &&
           initial_byte_count - event_byte_count_ <
               kMaxFullFilesPerWrite * options_.max_file_bytes) {
      BIFROST_ASSIGN(const uint64_t writer_id,
                     read_integer("SELECT writer_id FROM events ORDER BY logical_time LIMIT 1"));
      BIFROST_TRY(archive_oldest_events(writer_id));
    }
    return {};
  }

  // The file is durable before the transaction that lists it and deletes its rows.
  Result<> archive_oldest_events(uint64_t writer_id) {
    ArchiveFile file{writer_id};
    wire::ArchivedEvents content;
    size_t byte_count = 0;
    BIFROST_TRY(scan_database(make_writer_range(writer_id, 0), [&](const SerializedEvent& event) {
      if (content.events().empty()) {
        file.first_sequence = event.sequence;
        file.first_logical_time = event.order.logical_time;
      } else if (event.sequence != file.last_sequence + 1) {
        return false;
      }
      file.last_sequence = event.sequence;
      file.last_logical_time = event.order.logical_time;
      content.add_events(event.bytes.data(), event.bytes.size());
      content.add_logical_times(event.order.logical_time);
      byte_count += event.bytes.size();
      return byte_count < options_.max_file_bytes;
    }));
    BIFROST_TRY(archive_.write_events(file, content));
    BIFROST_TRY(end_transaction(replace_rows(file)));
    archive_files_.push_back(file);
    event_byte_count_ -= byte_count;
    return {};
  }

  Result<> replace_rows(const ArchiveFile& file) {
    BIFROST_TRY(execute(kArchiveSchema));
    BIFROST_TRY(execute("INSERT INTO archive_files VALUES (?, ?, ?, ?, ?)",
                        {file.writer_id, file.first_sequence, file.last_sequence,
                         file.first_logical_time, file.last_logical_time}));
    return execute("DELETE FROM events WHERE writer_id = ? AND sequence BETWEEN ? AND ?",
                   {file.writer_id, file.first_sequence, file.last_sequence});
  }

  // SQLite reuses free pages, so only a database that was once over its bound has many.
  Result<> release_free_pages() {
    BIFROST_ASSIGN(
        const uint64_t free_byte_count,
        read_integer(
            "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"));
    if (free_byte_count <= options_.max_database_bytes ||
        event_byte_count_ > options_.max_database_bytes) {
      return {};
    }
    return execute("PRAGMA temp_store = MEMORY; VACUUM");
  }

  std::filesystem::path path_;
  ArchiveOptions options_;
  EventArchive archive_;
  std::vector<ArchiveFile> archive_files_;
  uint64_t event_byte_count_ = 0;  // In the database.
  // The writer and sequence of each event since the last successful write. A commit whose last sync
  // fails leaves its rows, and the caller reuses their sequences.
  std::set<std::pair<uint64_t, uint64_t>> failed_ids_;
  bool has_archiving_failed_ = false;
  bool has_rollback_journal_ = false;
  Database database_{nullptr, sqlite3_close};
};

}  // namespace

Result<std::unique_ptr<EventStorage>> open_sqlite_storage(const std::filesystem::path& path,
                                                          const ArchiveOptions& options) {
  auto storage = std::make_unique<SqliteStorage>(std::filesystem::absolute(path), options);
  BIFROST_TRY(storage->open());
  return storage;
}

}  // namespace bifrost
