#include "dataplane/bpf_objects.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "common/text.h"

namespace bifrost {

Result<FileDescriptor> lock_pin_directory(const std::filesystem::path& directory) {
  std::error_code error;
  const bool exists = std::filesystem::exists(directory, error);
  struct statfs file_system{};
  if (statfs((exists ? directory : directory.parent_path()).c_str(), &file_system) != 0 ||
      static_cast<uint32_t>(file_system.f_type) != BPF_FS_MAGIC) {
    return make_input_error("pin_directory {} is not in a mounted BPF file system",
                            directory.native());
  }
  if (!exists && mkdir(directory.c_str(), 0700) != 0) {
    return make_system_error("create", directory.native());
  }
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return make_system_error("open", directory.native());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  return make_error(ErrorCode::kBusy, "another enforcer uses pin_directory {}", directory.native());
}

Result<> replace_pin(int descriptor, const std::filesystem::path& path) {
  const std::filesystem::path temporary_path = path.parent_path() / "temporary";
  unlink(temporary_path.c_str());
  if (bpf_obj_pin(descriptor, temporary_path.c_str()) == 0 &&
      rename(temporary_path.c_str(), path.c_str()) == 0) {
    return {};
  }
  return make_system_error("pin", path.native());
}

std::vector<uint32_t> list_pin_numbers(const std::filesystem::path& directory,
                                       std::string_view prefix) {
  std::vector<uint32_t> numbers;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(prefix)) continue;
    if (const auto number = parse_unsigned(name.substr(prefix.size()), UINT32_MAX)) {
      numbers.push_back(*number);
    }
  }
  return numbers;
}

}  // namespace bifrost
