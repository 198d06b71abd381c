// The AF_PACKET rings of one input. Each receive queue gets its own, because the CPUs that fill one
// ring contend for its lock. The capture threads divide the rings among themselves.
#pragma once

#include <mutex>

#include "capture/packet_ring.h"

namespace bifrost {

class PacketRingGroup {
 public:
  // `options.ring_bytes` is the total of one thread's rings.
  PacketRingGroup(const PacketRing::Options& options, size_t thread_count, size_t queue_count);

  // Adds one thread's rings to `interface`, and their sockets to `poll_set`. Thread-safe.
  Result<> open_rings(size_t thread_index, CaptureInterface& interface,
                      const FileDescriptor& poll_set);
  size_t get_ring_count() const { return ring_count_; }

 private:
  PacketRing::Options options_;  // For one ring.
  const size_t thread_count_;
  const size_t ring_count_;
  const FanoutMode mode_;
  std::mutex mutex_;
  std::optional<uint16_t> group_id_;
};

}  // namespace bifrost
