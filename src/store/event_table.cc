#include "store/event_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "common/metrics.h"
#include "common/record_time.h"

namespace bifrost {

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

namespace {

// A long log of an earlier release is archived in steps, so that no write waits for all of it.
constexpr size_t kMaxFullFilesPerWrite = 2;

constexpr const char* kArchiveSchema = R"(
  BEGIN;
  CREATE TABLE IF NOT EXISTS archive_files (
    writer_id INTEGER NOT NULL,
    first_sequence INTEGER NOT NULL,
    last_sequence INTEGER NOT NULL,
    first_logical_time INTEGER NOT NULL,
    last_logical_time INTEGER NOT NULL
  ) STRICT;
  CREATE TABLE IF NOT EXISTS archive_times (
    writer_id INTEGER NOT NULL,
    first_sequence INTEGER NOT NULL,
    min_unix_ms INTEGER NOT NULL
  ) STRICT;
  PRAGMA user_version = 2;
)";

// An earlier release has stored the name in a sign-out even if it was not UTF-8. That is the last
// field of its event, so the parser has read all others.
bool parse_event(std::string_view bytes, wire::Event& event) {
  if (parse_message(bytes, event)) return true;
  if (event.configuration().action() != "sessions_ended" || event.configuration().changes().empty())
    return false;
  event.mutable_configuration()->mutable_changes(0)->set_old_value("(a name that is not UTF-8)");
  return true;
}

// A malformed event has the lowest time, so that no search skips it without an error.
int64_t read_record_unix_ms(std::string_view bytes) {
  wire::Event event;
  return parse_event(bytes, event) ? get_record_unix_ms(event) : INT64_MIN;
}

int64_t find_min_unix_ms(const wire::ArchivedEvents& content) {
  int64_t unix_ms = INT64_MAX;
  for (const std::string& bytes : content.events())
    unix_ms = std::min(unix_ms, read_record_unix_ms(bytes));
  return unix_ms;
}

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

}  // namespace

EventTable::EventTable(SqliteDatabase& database, const ArchiveOptions& options)
    : database_(database),
      options_(options),
      archive_(std::filesystem::path(database.get_path()).replace_extension(".archive")) {}

Result<> EventTable::open_table(bool has_archive) {
  if (has_archive) BIFROST_TRY(read_archive_files());
  BIFROST_ASSIGN(event_byte_count_,
                 database_.read_integer("SELECT sum(length(event)) FROM events"));
  report_archive_error(release_free_pages());
  return {};
}

Result<> EventTable::write_events(std::span<const wire::Event> events,
                                  const std::function<Result<>()>& update_other_tables) {
  database_.set_journal_mode();
  for (const wire::Event& event : events) {
    if (min_database_unix_ms_ > get_record_unix_ms(event))
      min_database_unix_ms_ = get_record_unix_ms(event);
  }
  if (Result<> result =
          database_.end_transaction(insert_events(events).and_then(update_other_tables));
      !result) {
    for (const wire::Event& event : events)
      failed_ids_.emplace(event.writer_id(), event.sequence());
    return result;
  }
  failed_ids_.clear();
  for (const wire::Event& event : events) event_byte_count_ += event.ByteSizeLong();
  report_archive_error(archive_excess_events());
  return {};
}

Result<uint64_t> EventTable::find_logical_time(size_t later_count) {
  uint64_t logical_time = 0;
  BIFROST_TRY(scan_serialized(make_backward_range({}), [&](const SerializedEvent& event) {
    if (later_count == 0) logical_time = event.order.logical_time;
    return later_count-- > 0;
  }));
  return logical_time;
}

Result<std::optional<uint64_t>> EventTable::bound_logical_time(int64_t unix_ms) {
  if (!min_database_unix_ms_) BIFROST_TRY(index_database());
  if (min_database_unix_ms_ <= unix_ms) return std::optional<uint64_t>(INT64_MAX);
  uint64_t logical_time = 0;
  for (const ArchiveFile& file : archive_files_ | std::views::reverse) {
    if (file.last_logical_time <= logical_time) continue;
    const auto min_unix_ms = min_file_unix_ms_.find({file.writer_id, file.first_sequence});
    // The search reports an unreadable file if it needs it.
    if (min_unix_ms == min_file_unix_ms_.end() && index_file(file)) return std::nullopt;
    if (min_unix_ms == min_file_unix_ms_.end() || min_unix_ms->second <= unix_ms)
      logical_time = file.last_logical_time;
  }
  return logical_time;
}

Result<> EventTable::index_database() {
  int64_t unix_ms = INT64_MAX;
  BIFROST_TRY(scan_database(make_backward_range({}), [&](const SerializedEvent& event) {
    unix_ms = std::min(unix_ms, read_record_unix_ms(event.bytes));
    return true;
  }));
  min_database_unix_ms_ = unix_ms;
  return {};
}

Result<> EventTable::index_file(const ArchiveFile& file) {
  BIFROST_ASSIGN(const auto content, archive_.read_events(file));
  min_file_unix_ms_[{file.writer_id, file.first_sequence}] = find_min_unix_ms(*content);
  return {};
}

Result<> EventTable::scan_after(uint64_t logical_time, const EventVisitor& visitor) {
  return scan_events(make_forward_range(logical_time), visitor);
}

Result<> EventTable::scan_backward(EventOrder end, const EventVisitor& visitor) {
  return scan_events(make_backward_range(end), visitor);
}

Result<> EventTable::scan_writer(uint64_t writer_id, uint64_t after_sequence,
                                 const EventVisitor& visitor) {
  return scan_events(make_writer_range(writer_id, after_sequence), visitor);
}

Result<> EventTable::insert_events(std::span<const wire::Event> events) {
  BIFROST_TRY(database_.execute("BEGIN"));
  for (const auto& [writer_id, sequence] : failed_ids_) {
    BIFROST_TRY(database_.execute("DELETE FROM events WHERE writer_id = ? AND sequence = ?",
                                  {writer_id, sequence}));
  }
  BIFROST_ASSIGN(
      const SqliteStatement statement,
      database_.prepare("REPLACE INTO events (writer_id, sequence, logical_time, checksum, "
                        "event) VALUES (?, ?, ?, ?, ?)",
                        {}));
  for (const wire::Event& event : events) {
    const std::string bytes = event.SerializeAsString();
    bind_integers(statement.get(), {event.writer_id(), event.sequence(), event.logical_time(),
                                    compute_checksum(bytes.data(), bytes.size())});
    sqlite3_bind_blob64(statement.get(), 5, bytes.data(), bytes.size(), SQLITE_STATIC);
    BIFROST_TRY(database_.check_status(sqlite3_step(statement.get()), SQLITE_DONE));
    sqlite3_reset(statement.get());
  }
  return {};
}

tl::unexpected<Error> EventTable::make_corruption_error(EventOrder order) const {
  return make_error(ErrorCode::kCorrupt, "{}: the event at logical_time {} is corrupt",
                    database_.get_path().native(), order.logical_time);
}

Result<> EventTable::scan_database(const EventRange& range, const SerializedVisitor& visitor) {
  BIFROST_ASSIGN(
      const SqliteStatement row,
      database_.prepare(
          "SELECT event, checksum, logical_time, writer_id, sequence FROM events " + range.clauses,
          range.parameters));
  int status = SQLITE_DONE;
  while ((status = sqlite3_step(row.get())) == SQLITE_ROW) {
    const EventOrder order{get_integer(row, 2), static_cast<int64_t>(get_integer(row, 3))};
    const std::optional<std::string_view> bytes = get_verified_bytes(row);
    if (!bytes) return make_corruption_error(order);
    BIFROST_ASSIGN(const bool continues, visitor({order, get_integer(row, 4), *bytes}));
    if (!continues) return {};
  }
  return database_.check_status(status, SQLITE_DONE);
}

// Merges the database and the archive. After a partition, either may have the older event.
Result<> EventTable::scan_serialized(const EventRange& range, const SerializedVisitor& visitor) {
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

Result<> EventTable::scan_events(const EventRange& range, const EventVisitor& visitor) {
  return scan_serialized(range, [&](const SerializedEvent& serialized) -> Result<bool> {
    wire::Event event;
    if (!parse_event(serialized.bytes, event) || get_event_order(event) != serialized.order ||
        event.sequence() != serialized.sequence) {
      return make_corruption_error(serialized.order);
    }
    return visitor(event);
  });
}

Result<> EventTable::read_archive_files() {
  BIFROST_ASSIGN(const SqliteStatement row, database_.prepare("SELECT * FROM archive_files", {}));
  int status = SQLITE_DONE;
  while ((status = sqlite3_step(row.get())) == SQLITE_ROW) {
    archive_files_.push_back({get_integer(row, 0), get_integer(row, 1), get_integer(row, 2),
                              get_integer(row, 3), get_integer(row, 4)});
  }
  BIFROST_TRY(database_.check_status(status, SQLITE_DONE));
  if (!database_.has_table("archive_times")) return {};
  BIFROST_ASSIGN(const SqliteStatement times, database_.prepare("SELECT * FROM archive_times", {}));
  while ((status = sqlite3_step(times.get())) == SQLITE_ROW) {
    min_file_unix_ms_[{get_integer(times, 0), get_integer(times, 1)}] =
        static_cast<int64_t>(get_integer(times, 2));
  }
  return database_.check_status(status, SQLITE_DONE);
}

// The events stay in the database, and the next write tries again.
void EventTable::report_archive_error(const Result<>& result) {
  const bool had_failed = std::exchange(has_archiving_failed_, !result);
  if (result) return;
  if (!had_failed)
    spdlog::warn("cannot reduce {}: {}", database_.get_path().native(), result.error().message);
  get_counter("store_archive_errors_total", "Failed attempts to archive old events.").Increment();
}

Result<> EventTable::archive_excess_events() {
  const uint64_t initial_byte_count = event_byte_count_;
  while (event_byte_count_ > options_.max_database_bytes &&
         initial_byte_count - event_byte_count_ < kMaxFullFilesPerWrite * options_.max_file_bytes) {
    BIFROST_ASSIGN(
        const uint64_t writer_id,
        database_.read_integer("SELECT writer_id FROM events ORDER BY logical_time LIMIT 1"));
    BIFROST_TRY(archive_oldest_events(writer_id));
  }
  return {};
}

// The file is durable before the transaction that lists it and deletes its rows.
Result<> EventTable::archive_oldest_events(uint64_t writer_id) {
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
  const int64_t min_unix_ms = find_min_unix_ms(content);
  BIFROST_TRY(database_.end_transaction(replace_rows(file, min_unix_ms)));
  min_file_unix_ms_[{file.writer_id, file.first_sequence}] = min_unix_ms;
  min_database_unix_ms_.reset();
  archive_files_.push_back(file);
  event_byte_count_ -= byte_count;
  return {};
}

Result<> EventTable::replace_rows(const ArchiveFile& file, int64_t min_unix_ms) {
  BIFROST_TRY(database_.execute(kArchiveSchema));
  BIFROST_TRY(
      database_.execute("INSERT INTO archive_times VALUES (?, ?, ?)",
                        {file.writer_id, file.first_sequence, static_cast<uint64_t>(min_unix_ms)}));
  BIFROST_TRY(database_.execute("INSERT INTO archive_files VALUES (?, ?, ?, ?, ?)",
                                {file.writer_id, file.first_sequence, file.last_sequence,
                                 file.first_logical_time, file.last_logical_time}));
  return database_.execute("DELETE FROM events WHERE writer_id = ? AND sequence BETWEEN ? AND ?",
                           {file.writer_id, file.first_sequence, file.last_sequence});
}

// SQLite reuses free pages, so only a database that was once over its bound has many.
Result<> EventTable::release_free_pages() {
  BIFROST_ASSIGN(
      const uint64_t free_byte_count,
      database_.read_integer(
          "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"));
  if (free_byte_count <= options_.max_database_bytes ||
      event_byte_count_ > options_.max_database_bytes) {
    return {};
  }
  return database_.execute("PRAGMA temp_store = MEMORY; VACUUM; PRAGMA wal_checkpoint(TRUNCATE)");
}

}  // namespace bifrost
