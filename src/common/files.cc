#include "common/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cerrno>
#include <system_error>

namespace bifrost {

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

tl::unexpected<Error> make_system_error(std::string_view operation, std::string_view subject) {
  const int error_number = errno;
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIo,
                    "cannot {} {}: {}", operation, subject,
                    std::generic_category().message(error_number));
}

Result<std::string> read_file(const std::filesystem::path& path, size_t max_size_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error("open", path.native());
  std::string content;
  std::array<char, 16384> buffer;
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()));
    if (size < 0) return make_system_error("read", path.native());
    if (size == 0) return content;
    content.append(buffer.data(), size);
    if (content.size() > max_size_bytes) {
      return make_error(ErrorCode::kTooLarge, "{} exceeds the size limit of {} bytes",
                        path.native(), max_size_bytes);
    }
  }
}

Result<> write_all(const FileDescriptor& file, std::string_view content, std::string_view path) {
  while (!content.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(file.get(), content.data(), content.size()));
    if (size < 0) return make_system_error("write", path);
    content.remove_prefix(size);
  }
  return {};
}

Result<> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                               mode_t mode) {
  return write_file_atomically(
      path, [&](uint64_t /*file_id*/) { return std::string(content); }, mode);
}

Result<uint64_t> get_file_id(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    return make_system_error("inspect", path.native());
  }
  const uint64_t birth_ns = status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
  return birth_ns ^ std::rotl<uint64_t>(status.stx_ino, 32);
}

Result<> write_file_atomically(const std::filesystem::path& path,
                               const std::function<std::string(uint64_t file_id)>& build_content,
                               mode_t mode) {
  StagedFile file(path);
  BIFROST_TRY(file.write_content(build_content, mode));
  return file.replace_target();
}

StagedFile::StagedFile(std::filesystem::path target)
    : target_(std::move(target)), path_(target_.native() + ".tmp") {
  unlink(path_.c_str());
}

StagedFile::~StagedFile() {
  if (!path_.empty()) unlink(path_.c_str());
}

Result<> StagedFile::write_content(
    const std::function<std::string(uint64_t file_id)>& build_content, mode_t mode) const {
  const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) return make_system_error("create", path_);
  BIFROST_ASSIGN(const uint64_t file_id, get_file_id(path_));
  BIFROST_TRY(write_all(file, build_content(file_id), path_));
  if (fsync(file.get()) != 0) return make_system_error("sync", path_);
  return {};
}

Result<> StagedFile::replace_target() {
  if (rename(path_.c_str(), target_.c_str()) != 0) {
    return make_system_error("replace", target_.native());
  }
  path_.clear();
  return sync_directory(target_.has_parent_path() ? target_.parent_path() : ".");
}

Result<> sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || fsync(file.get()) != 0) return make_system_error("sync", directory.native());
  return {};
}

Result<> create_private_directories(const std::filesystem::path& directory) {
  if (std::error_code error; directory.empty() || std::filesystem::exists(directory, error)) {
    return {};
  }
  BIFROST_TRY(create_private_directories(directory.parent_path()));
  // Another daemon may be creating the same parent.
  if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_system_error("create", directory.native());
  }
  return sync_directory(directory / "..");
}

Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory) {
  BIFROST_TRY(create_private_directories(directory));
  FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file) return make_system_error("open", directory.native());
  // A killed predecessor holds the lock until the kernel has finished ending it.
  constexpr int kAttemptCount = 100;
  constexpr useconds_t kRetryIntervalUs = 20'000;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return file;
    usleep(kRetryIntervalUs);
  }
  return make_error(ErrorCode::kUnavailable, "data_directory {} is in use by another process",
                    directory.native());
}

}  // namespace bifrost
