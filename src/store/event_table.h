// The stored events: the latest ones in the database, and the others in its archive. See
// EventStorage for the contracts of the public methods.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "store/event_archive.h"
#include "store/sqlite_database.h"
#include "store/sqlite_storage.h"

namespace bifrost {

struct EventRange;

class EventTable {
 public:
  using EventVisitor = EventStorage::EventVisitor;

  EventTable(SqliteDatabase& database, const ArchiveOptions& options);

  // Call once, after the database is open.
  Result<> open_table(bool has_archive);

  // `update_other_tables` runs within the transaction.
  Result<> write_events(std::span<const wire::Event> events,
                        const std::function<Result<>()>& update_other_tables);
  Result<uint64_t> find_logical_time(size_t later_count);
  Result<std::optional<uint64_t>> bound_logical_time(int64_t unix_ms);
  Result<> scan_after(uint64_t logical_time, const EventVisitor& visitor);
  Result<> scan_backward(EventOrder end, const EventVisitor& visitor);
  Result<> scan_writer(uint64_t writer_id, uint64_t after_sequence, const EventVisitor& visitor);

 private:
  // Returns false to end the scan.
  using SerializedVisitor = std::function<Result<bool>(const SerializedEvent&)>;

  Result<> insert_events(std::span<const wire::Event> events);
  tl::unexpected<Error> make_corruption_error(EventOrder order) const;
  Result<> scan_database(const EventRange& range, const SerializedVisitor& visitor);
  Result<> scan_serialized(const EventRange& range, const SerializedVisitor& visitor);
  Result<> scan_events(const EventRange& range, const EventVisitor& visitor);
  Result<> read_archive_files();
  Result<> index_database();
  Result<> index_file(const ArchiveFile& file);
  void report_archive_error(const Result<>& result);
  Result<> archive_excess_events();
  Result<> archive_oldest_events(uint64_t writer_id);
  Result<> replace_rows(const ArchiveFile& file, int64_t min_unix_ms);
  Result<> release_free_pages();

  SqliteDatabase& database_;
  ArchiveOptions options_;
  EventArchive archive_;
  std::vector<ArchiveFile> archive_files_;
  // The earliest time of record in each file, by its writer and first sequence. Lacks the files of
  // earlier releases until a search reaches them.
  std::map<std::pair<uint64_t, uint64_t>, int64_t> min_file_unix_ms_;
  std::optional<int64_t> min_database_unix_ms_;  // Filled on first use.
  uint64_t event_byte_count_ = 0;                // In the database.
  // The writer and sequence of each event since the last successful write. A commit whose last sync
  // fails leaves its rows, and the caller reuses their sequences.
  std::set<std::pair<uint64_t, uint64_t>> failed_ids_;
  bool has_archiving_failed_ = false;
};

}  // namespace bifrost
