#include "xdp/bpf_objects.h"

#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "common/text.h"

namespace bifrost {
namespace {

// libbpf also warns about expected failures, and every real one becomes an Error.
int log_libbpf_message(libbpf_print_level level, const char* format, va_list arguments) {
  if (level != LIBBPF_WARN) return 0;
  std::string message(1 << 16, '\0');
  const int size = vsnprintf(message.data(), message.size(), format, arguments);
  spdlog::debug("{}", message.c_str());
  return size;
}

}  // namespace

Result<std::shared_ptr<bpf_object>> open_bpf_object(std::string_view image) {
  libbpf_set_print(log_libbpf_message);
  // The copy is aligned, as libelf requires, and libbpf reads it until the object is loaded.
  const auto copy = std::make_shared<std::string>(image);
  bpf_object* object = bpf_object__open_mem(copy->data(), copy->size(), nullptr);
  if (object == nullptr) return make_system_error("open", "the embedded BPF object");
  return std::shared_ptr<bpf_object>(object,
                                     [copy](bpf_object* opened) { bpf_object__close(opened); });
}

Result<> create_pin_directory(const std::filesystem::path& directory) {
  std::error_code error;
  const bool exists = std::filesystem::exists(directory, error);
  struct statfs file_system{};
  if (statfs((exists ? directory : directory.parent_path()).c_str(), &file_system) != 0 ||
      static_cast<uint32_t>(file_system.f_type) != BPF_FS_MAGIC) {
    return make_input_error("pin_directory {} is not in a mounted BPF file system",
                            directory.native());
  }
  if (exists || mkdir(directory.c_str(), 0700) == 0 || errno == EEXIST) return {};
  return make_system_error("create", directory.native());
}

Result<FileDescriptor> lock_pin_directory(const std::filesystem::path& directory) {
  BIFROST_TRY(create_pin_directory(directory));
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return make_system_error("open", directory.native());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  return make_error(ErrorCode::kBusy, "another enforcer uses pin_directory {}", directory.native());
}

Result<> replace_pin(int descriptor, const std::filesystem::path& path) {
  const std::filesystem::path temporary_path = path.native() + "_temporary";
  unlink(temporary_path.c_str());
  if (bpf_obj_pin(descriptor, temporary_path.c_str()) == 0 &&
      chmod(temporary_path.c_str(), 0660) == 0 &&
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
