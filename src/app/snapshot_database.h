// Holds the snapshot files of many links in one SQLite database. With real files, each link would
// need syncs of its own. A commit here needs none: it survives a crash of the process, and a power
// loss returns to a consistent state that includes the commits before the last sync_commits().
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "common/identifiers.h"
#include "digest/file_system.h"
#include "store/sqlite_database.h"

namespace bifrost {

class SnapshotDatabase : public std::enable_shared_from_this<SnapshotDatabase> {
 public:
  // Replaces a corrupt database with an empty one.
  static Result<std::shared_ptr<SnapshotDatabase>> open(const std::filesystem::path& path);

  // Its files can be written once. The results for different links may be used on different
  // threads.
  std::shared_ptr<FileSystem> open_file_system(const LinkId& link);
  // Makes all links' commits durable with a constant number of syncs, or none if there is no new
  // commit. Blocks.
  Result<> sync_commits();

 private:
  class LinkFileSystem;

  explicit SnapshotDatabase(const std::filesystem::path& path)
      : database_(path, JournalMode::kExclusiveWal) {}
  Result<> prepare_database();

  std::mutex mutex_;
  SqliteDatabase database_;
};

}  // namespace bifrost
