// Keeps the latest version of one message on disk. Each version is a new file, NUMBER.EXTENSION,
// and the previous one remains, so a torn write or a damaged file costs only the newest version.
#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <string>
#include <vector>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "digest/file_system.h"

namespace bifrost {

struct SnapshotFormat {
  std::string_view extension;
  std::string_view magic;  // The last character is the format version.
};

// A file holds the magic, the payload's checksum and the payload.
std::string encode_snapshot(const SnapshotFormat& format, const std::string& payload);
// Returns the files of `format`, oldest first.
std::vector<FileEntry> list_snapshots(FileSystem& file_system, const SnapshotFormat& format);
Result<> read_snapshot(FileSystem& file_system, const SnapshotFormat& format, const FileEntry& file,
                       google::protobuf::MessageLite& message);

class SnapshotFile {
 public:
  // With a null `file_system`, nothing is stored.
  SnapshotFile(EventLoop& loop, std::shared_ptr<FileSystem> file_system, SnapshotFormat format)
      : loop_(loop), file_system_(std::move(file_system)), format_(format) {}

  // Parses each version into `message`, newest first, until `restore` accepts one. Call once,
  // before any write. Blocks.
  void read_latest(google::protobuf::MessageLite& message,
                   const std::function<Result<>()>& restore);

  bool is_writable() const { return file_system_ && !is_writing_; }
  bool has_failed_write() const { return has_failed_write_; }
  // Requires is_writable(). `obsolete_names` are removed once `message` is durable.
  void start_write(const google::protobuf::MessageLite& message,
                   std::vector<std::string> obsolete_names = {});

 private:
  EventLoop& loop_;
  std::shared_ptr<FileSystem> file_system_;
  SnapshotFormat format_;
  uint64_t next_number_ = 0;
  std::string valid_name_;                // The newest version that is known to be intact.
  std::vector<std::string> older_names_;  // Removed before the next write.
  bool is_writing_ = false;
  bool has_failed_write_ = false;
  CallbackGuard guard_;
};

}  // namespace bifrost
