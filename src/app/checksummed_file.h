// An enforcer's file, which is a hexadecimal CRC-32 followed by a serialized message. A second
// file, NAME.changes, can hold messages to merge into it. That starts with the first file's
// checksum, so it ceases to apply when that file is replaced. Each message then has its size as 8
// hexadecimal digits, and a checksum.
#pragma once

#include <google/protobuf/message_lite.h>

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "common/files.h"
#include "common/result.h"

namespace bifrost {

std::string format_checksummed_message(const google::protobuf::MessageLite& message);
// Returns false if `content` is corrupt.
bool parse_checksummed_message(std::string_view content, google::protobuf::MessageLite& message);

// Merges the messages of `changes`, which is the content of NAME.changes, into `message`, which was
// parsed from `content`. Stops at the first incomplete one, which a power loss can leave.
void merge_appended_messages(std::string_view content, std::string_view changes,
                             google::protobuf::MessageLite& message);
// The same for the changes of the file at `path`, if it has any.
void read_appended_messages(const std::filesystem::path& path, std::string_view content,
                            google::protobuf::MessageLite& message);

// Writes a file on a thread of its own, so that a stalled disk delays no rule change. The
// destructor waits for the last write.
class BackgroundFileWriter {
 public:
  using ContentFunction = std::function<std::string(uint64_t file_id)>;
  using Callback = std::function<void(const Result<>& result)>;

  explicit BackgroundFileWriter(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& get_path() const { return path_; }
  // Both functions run on that thread, unless a later call replaces them first.
  void write_content(ContentFunction format_content, Callback on_done);
  // See WriteMode::kAppend. The previous write must have ended.
  void append_message(const google::protobuf::MessageLite& message, Callback on_done);

 private:
  void start_write(std::function<Result<>()> write, Callback on_done);
  Result<> append_record(const std::string& record);
  void run_writer(const std::stop_token& stop_token);

  const std::filesystem::path path_;
  std::mutex mutex_;
  std::condition_variable_any content_changed_;
  std::function<Result<>()> write_;  // Null unless a write is waiting.
  Callback on_written_;
  // Only the writing thread uses these two.
  std::string checksum_;  // Of the file. Empty unless every write since its replacement succeeded.
  FileDescriptor changes_file_;
  std::jthread writer_;  // Started by the first write.
};

}  // namespace bifrost
