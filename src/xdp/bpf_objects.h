// Opens and queries BPF objects, and pins them in a BPF file system so that they outlive the
// process.
#pragma once

#include <bpf/bpf.h>
#include <sys/mman.h>

#include <cstring>
#include <memory>
#include <vector>

#include "common/files.h"

struct bpf_object;

namespace bifrost {

// One of libbpf's option structures. Its padding must be zero, which a copy would not preserve.
template <typename Options>
struct BpfOptions : Options {
  BpfOptions() {
    std::memset(static_cast<void*>(this), 0, sizeof(Options));
    this->sz = sizeof(Options);
  }
  BpfOptions(const BpfOptions&) = delete;
};

// `Info` is bpf_map_info or bpf_prog_info.
template <typename Info>
Result<Info> query_bpf_object(int descriptor) {
  Info info;
  std::memset(&info, 0, sizeof(info));
  uint32_t size = sizeof(info);
  if (bpf_obj_get_info_by_fd(descriptor, &info, &size) == 0) return info;
  return make_system_error("query", "a BPF object");
}

// `image` is an ELF file. The caller configures and loads the result.
Result<std::shared_ptr<bpf_object>> open_bpf_object(std::string_view image);

// Maps the first `count` elements of an array with BPF_F_MMAPABLE.
template <typename Element>
Result<std::shared_ptr<Element>> map_array(int descriptor, size_t count) {
  const size_t size = count * sizeof(Element);
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_system_error("map", "a BPF array");
  return std::shared_ptr<Element>(static_cast<Element*>(address),
                                  [size](Element* start) { munmap(start, size); });
}

// Creates `directory` if it is absent. Fails unless it is in a BPF file system.
Result<> create_pin_directory(const std::filesystem::path& directory);

// Creates `directory` if it is absent, and locks it for as long as the result lives.
Result<FileDescriptor> lock_pin_directory(const std::filesystem::path& directory);

// Pins `descriptor` at `path`, and atomically replaces what was there. The pin is open to the
// directory's group, through which an enforcer and a probe share an interface.
Result<> replace_pin(int descriptor, const std::filesystem::path& path);

// Returns N for each entry of `directory` that has the name `prefix` + N.
std::vector<uint32_t> list_pin_numbers(const std::filesystem::path& directory,
                                       std::string_view prefix);

}  // namespace bifrost
