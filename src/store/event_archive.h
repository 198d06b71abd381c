// Old events leave the database for immutable compressed files, so that the database has a bounded
// size and every audit record is kept. Each file holds consecutive events of one writer.
#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "store/event_storage.h"

namespace bifrost {

struct ArchiveFile {
  uint64_t writer_id = 0;
  uint64_t first_sequence = 0;
  uint64_t last_sequence = 0;
  uint64_t first_logical_time = 0;
  uint64_t last_logical_time = 0;

  bool operator==(const ArchiveFile&) const = default;
};

class EventArchive {
 public:
  explicit EventArchive(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Durable on return. The name determines the content, so a repeated write is harmless.
  Result<> write_events(const ArchiveFile& file, const wire::ArchivedEvents& events);
  Result<std::shared_ptr<const wire::ArchivedEvents>> read_events(const ArchiveFile& file);

 private:
  std::filesystem::path get_path(const ArchiveFile& file) const;

  std::filesystem::path directory_;
  // Searches and catch-ups read one file in several steps. The newest entry is last.
  std::deque<std::pair<ArchiveFile, std::shared_ptr<const wire::ArchivedEvents>>> cache_;
};

enum class ScanDirection { kForward, kBackward };

inline bool is_before(ScanDirection direction, EventOrder left, EventOrder right) {
  return direction == ScanDirection::kForward ? left < right : right < left;
}

struct SerializedEvent {
  EventOrder order;
  uint64_t sequence = 0;
  std::string_view bytes;
};

// Merges the events of several files by EventOrder. It reads a file when the scan reaches it.
class ArchiveCursor {
 public:
  ArchiveCursor(EventArchive& archive, std::vector<ArchiveFile> files, ScanDirection direction);

  // Returns the next event, unless it comes after `end`. Its bytes are valid until the next call.
  Result<std::optional<SerializedEvent>> read_next(std::optional<EventOrder> end);

 private:
  struct OpenFile {
    ArchiveFile file;
    std::shared_ptr<const wire::ArchivedEvents> content;
    int read_count = 0;
  };

  EventOrder get_start(const ArchiveFile& file) const;
  SerializedEvent peek_event(const OpenFile& open_file) const;

  EventArchive& archive_;
  ScanDirection direction_;
  std::vector<ArchiveFile> unread_files_;  // The next one is last.
  std::vector<OpenFile> open_files_;
};

}  // namespace bifrost
