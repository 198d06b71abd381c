// The daemons have no test switches and the lab has no privileges, so clock offsets, network delay,
// partitions, full disks and power loss come from a library in LD_PRELOAD. The lab controls it
// through a file that holds one ControlBlock and that both sides map.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>

namespace bifrost::lab {

inline constexpr const char* kControlFileVariable = "BIFROST_LAB_CONTROL";

// Each node has kPortsPerNode consecutive ports. The first is its mutual TLS listener.
inline constexpr int kPortsPerNode = 4;
inline constexpr int kFirstHostPort = 12000;      // Listeners that other hosts dial.
inline constexpr int kFirstLoopbackPort = 20000;  // Listeners on a network's loopback address.
inline constexpr int kPortLimit = 32768;          // Linux's first ephemeral port.

constexpr bool is_tls_port(int port) {
  return port >= kFirstHostPort && port < kPortLimit && port % kPortsPerNode == 0;
}

// What the daemon has done since the lab's start. Sends include its API's responses.
struct IoCounters {
  std::atomic<int64_t> send_count;
  std::atomic<int64_t> sent_bytes;
  std::atomic<int64_t> send_cpu_ns;
  std::atomic<int64_t> sync_count;
  std::atomic<int64_t> sync_ns;
};

// All-zero bytes are a valid block that changes nothing.
struct ControlBlock {
  std::atomic<int64_t> wall_clock_offset_ns;
  // TLS traffic in that direction is held while the count of active partitions is positive.
  std::atomic<int32_t> inbound_partition_count;
  std::atomic<int32_t> outbound_partition_count;
  int64_t send_delay_ns;  // For TLS connections to other networks.
  // The network's loopback addresses, in network order. Dialing from the second keeps ephemeral
  // ports away from the listeners, whatever the machine's ephemeral range is.
  uint32_t listen_address;
  uint32_t source_address;
  // Writes to files in `data_directory`, a canonical path, fail while this count is positive.
  std::atomic<int32_t> full_disk_count;
  std::atomic<int64_t> sync_delay_ns;  // Added to each fsync and fdatasync.
  std::array<char, PATH_MAX> data_directory;
  std::array<char, PATH_MAX> image_directory;  // See durable_image.h. Empty: no image is kept.
  mutable IoCounters io;
};

// Creates the file if it is missing. Returns null on failure. The mapping is never removed.
inline ControlBlock* map_control_block(const char* path) {
  // Direct system calls, because the library runs this before a sanitizer's runtime is ready.
  const long descriptor = syscall(SYS_openat, AT_FDCWD, path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return nullptr;
  const long address = syscall(SYS_ftruncate, descriptor, sizeof(ControlBlock)) != 0
                           ? -1
                           : syscall(SYS_mmap, nullptr, sizeof(ControlBlock),
                                     PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0L);
  syscall(SYS_close, descriptor);
  return address == -1 ? nullptr : reinterpret_cast<ControlBlock*>(address);
}

}  // namespace bifrost::lab
