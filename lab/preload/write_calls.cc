// Fails writes to the data directory with ENOSPC. As on a copy-on-write file system, overwriting
// needs space too.
#include <sys/uio.h>

#include <cerrno>
#include <string>
#include <string_view>

#include "lab/preload/interpose.h"

namespace {

// Sets errno if it returns true.
bool is_on_full_disk(int descriptor) {
  using bifrost::lab::control_block;
  if (control_block->full_disk_count == 0) return false;
  std::array<char, PATH_MAX> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  if (readlink(link.c_str(), path.data(), path.size() - 1) < 0 ||
      !std::string_view(path.data()).starts_with(control_block->data_directory.data())) {
    return false;
  }
  errno = ENOSPC;
  return true;
}

}  // namespace

BIFROST_INTERPOSE ssize_t write(int descriptor, const void* bytes, size_t size) {
  return is_on_full_disk(descriptor) ? -1 : BIFROST_NEXT(write)(descriptor, bytes, size);
}

BIFROST_INTERPOSE ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  return is_on_full_disk(descriptor) ? -1 : BIFROST_NEXT(writev)(descriptor, parts, part_count);
}

BIFROST_INTERPOSE ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return is_on_full_disk(descriptor) ? -1 : BIFROST_NEXT(pwrite)(descriptor, bytes, size, offset);
}

BIFROST_INTERPOSE ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off64_t offset) {
  return is_on_full_disk(descriptor) ? -1 : BIFROST_NEXT(pwrite64)(descriptor, bytes, size, offset);
}
