// An enforcer's file, which is a hexadecimal CRC-32 followed by a serialized message.
#pragma once

#include <google/protobuf/message_lite.h>

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "common/result.h"

namespace bifrost {

std::string format_checksummed_message(const google::protobuf::MessageLite& message);
// Returns false if `content` is corrupt.
bool parse_checksummed_message(std::string_view content, google::protobuf::MessageLite& message);

// Replaces a file on a thread of its own, so that a stalled disk delays no rule change. The
// destructor waits for the last write.
class BackgroundFileWriter {
 public:
  using ContentFunction = std::function<std::string(uint64_t file_id)>;
  using Callback = std::function<void(const Result<>& result)>;

  explicit BackgroundFileWriter(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& get_path() const { return path_; }
  // Both functions run on that thread, unless a later call replaces them first.
  void write_content(ContentFunction format_content, Callback on_done);

 private:
  void run_writer(const std::stop_token& stop_token);

  const std::filesystem::path path_;
  std::mutex mutex_;
  std::condition_variable_any content_changed_;
  ContentFunction format_content_;  // Null unless a write is waiting.
  Callback on_written_;
  std::jthread writer_;  // Started by the first write.
};

}  // namespace bifrost
