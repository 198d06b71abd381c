// Whole-file reads and durable replacement.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "common/result.h"

namespace bifrost {

// Closes the descriptor on destruction.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }
  int release() { return std::exchange(descriptor_, -1); }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

// Formats errno as "cannot <operation> <subject>: <cause>".
tl::unexpected<Error> make_system_error(std::string_view operation, std::string_view subject);

Result<std::string> read_file(const std::filesystem::path& path, size_t max_size_bytes = 64 << 20);

// `path` is for the error message.
Result<> write_all(const FileDescriptor& file, std::string_view content, std::string_view path);

// Replaces `path` so that a power loss leaves either the old or the new content.
Result<> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                               mode_t mode = 0644);
// `build_content` receives what get_file_id() will return for `path`.
Result<> write_file_atomically(const std::filesystem::path& path,
                               const std::function<std::string(uint64_t file_id)>& build_content,
                               mode_t mode);

// The two steps of write_file_atomically(). Destruction removes content that was not installed.
class StagedFile {
 public:
  explicit StagedFile(std::filesystem::path target);
  StagedFile(StagedFile&&) = delete;
  ~StagedFile();

  Result<> write_content(const std::function<std::string(uint64_t file_id)>& build_content,
                         mode_t mode) const;
  Result<> replace_target();
  const std::string& get_path() const { return path_; }

 private:
  std::filesystem::path target_;
  std::string path_;  // Empty once it has replaced `target_`.
};

// Derived from the inode and its creation time, so a rename keeps it and a copy has another.
Result<uint64_t> get_file_id(const std::filesystem::path& path);

Result<> sync_directory(const std::filesystem::path& directory);

// Durably creates `directory` and its missing parents, with access only for their owner.
Result<> create_private_directories(const std::filesystem::path& directory);

// Creates a daemon's data directory durably and locks it for as long as the result lives.
Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory);

}  // namespace bifrost
