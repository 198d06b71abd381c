#pragma once

#include <filesystem>
#include <memory>

#include "store/event_storage.h"

namespace bifrost {

struct ArchiveOptions {
  // Both count serialized events. Beyond the first, a write archives the oldest ones.
  size_t max_database_bytes = 8 << 20;
  size_t max_file_bytes = 1 << 20;
};

enum class JournalMode : uint8_t {
  // Another process may read the database for a backup. That needs a shared memory file, so the
  // mode is exclusive for as long as a full disk cannot create one.
  kSharedWal,
  kExclusiveWal,
};

// Opens or creates the database at `path`. Rebuilds corrupt indexes, and refuses a file that is
// otherwise corrupt or has a newer format.
// The archive is the directory of the same name with the extension `.archive`.
Result<std::unique_ptr<EventStorage>> open_sqlite_storage(
    const std::filesystem::path& path, const ArchiveOptions& options = {},
    JournalMode journal_mode = JournalMode::kSharedWal);

}  // namespace bifrost
