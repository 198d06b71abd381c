#include "capture/packet_ring_group.h"

#include "capture/sockets.h"

namespace bifrost {
namespace {

// Opening or closing a ring takes several RCU grace periods.
constexpr size_t kMaxQueueRingCount = 32;
constexpr size_t kMinQueueRingBytes = 1 << 20;

}  // namespace

PacketRingGroup::PacketRingGroup(const PacketRing::Options& options, size_t thread_count,
                                 size_t queue_count)
    : options_(options),
      thread_count_(thread_count),
      ring_count_(std::max(thread_count,
                           std::min({queue_count, kMaxQueueRingCount,
                                     thread_count * options.ring_bytes / kMinQueueRingBytes}))),
      // CPU numbers may collide modulo the ring count, but only they spread one queue under RPS. A
      // flow hash would send a flood of identical packets to one thread.
      mode_(queue_count >= ring_count_ ? FanoutMode::kByQueue : FanoutMode::kByCpu) {
  options_.ring_bytes = thread_count * options.ring_bytes / ring_count_;
}

Result<> PacketRingGroup::open_rings(size_t thread_index, CaptureInterface& interface,
                                     const FileDescriptor& poll_set) {
  for (size_t index = thread_index; index < ring_count_; index += thread_count_) {
    BIFROST_ASSIGN(auto ring, PacketRing::open(interface, options_));
    if (ring_count_ > 1) {
      const std::lock_guard lock(mutex_);
      BIFROST_ASSIGN(group_id_, ring->join_fanout_group(mode_, group_id_));
    }
    BIFROST_TRY(add_to_poll_set(poll_set, ring->get_socket()));
    interface.add_ring(std::move(ring));
  }
  return {};
}

}  // namespace bifrost
