#include "digest/file_system.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/files.h"

namespace bifrost {
namespace {

class PosixFile final : public AppendableFile {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<> append(ByteSpan bytes) override {
    return write_all(descriptor_, to_string_view(bytes), path_);
  }

  Result<> sync() override {
    if (fdatasync(descriptor_.get()) != 0) return make_system_error("sync", path_);
    return {};
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
};

// Holds no descriptor between calls, so a file that was deleted or replaced causes an error instead
// of an acknowledgment for data that no restart would find.
class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<> create_directory() { return create_private_directories(directory_); }

  Result<std::vector<FileEntry>> list_files() override {
    std::vector<FileEntry> entries;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; !error && entry != end;
         entry.increment(error)) {
      std::error_code size_error;
      const uint64_t size = entry->file_size(size_error);
      if (!size_error) entries.push_back({entry->path().filename(), size});
    }
    if (error) {
      return make_error(ErrorCode::kIo, "cannot list {}: {}", directory_.string(), error.message());
    }
    return entries;
  }

  Result<std::unique_ptr<AppendableFile>> open_for_append(const std::string& name,
                                                          uint64_t expected_size) override {
    if (expected_size == 0) BIFROST_TRY(create_directory());
    const std::string path = directory_ / name;
    const int flags = O_WRONLY | O_CLOEXEC | (expected_size == 0 ? O_CREAT : 0);
    FileDescriptor file(open(path.c_str(), flags, 0600));
    if (!file) return make_system_error("open", path);
    const off_t size = lseek(file.get(), 0, SEEK_END);
    if (std::cmp_not_equal(size, expected_size)) {
      return make_error(ErrorCode::kIo, "{} has size {}, expected {}", path, size, expected_size);
    }
    return std::make_unique<PosixFile>(std::move(file), path);
  }

  Result<> read_range(const std::string& name, uint64_t offset,
                      std::span<uint8_t> output) override {
    const std::string path = directory_ / name;
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return make_system_error("open", path);
    while (!output.empty()) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(pread(file.get(), output.data(), output.size(), offset));
      if (size < 0) return make_system_error("read", path);
      if (size == 0) return make_error(ErrorCode::kCorrupt, "{} ends at offset {}", path, offset);
      output = output.subspan(size);
      offset += size;
    }
    return {};
  }

  Result<> remove_file(const std::string& name) override {
    const std::string path = directory_ / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return make_system_error("remove", path);
    return {};
  }

  Result<> sync_directory() override { return bifrost::sync_directory(directory_); }

 private:
  std::filesystem::path directory_;
};

}  // namespace

Result<std::shared_ptr<FileSystem>> open_file_system(const std::filesystem::path& directory) {
  auto file_system = std::make_shared<PosixFileSystem>(directory);
  BIFROST_TRY(file_system->create_directory());
  return file_system;
}

Result<std::string> read_boot_id() {
  BIFROST_ASSIGN(const std::string boot_id, read_file("/proc/sys/kernel/random/boot_id"));
  // A time namespace shifts the monotonic clock. The file is absent if the kernel has none.
  return boot_id + read_file("/proc/self/timens_offsets").value_or("");
}

}  // namespace bifrost
