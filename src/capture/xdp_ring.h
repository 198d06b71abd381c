// The per-CPU rings that bpf/capture.c fills.
#pragma once

#include <atomic>

#include "capture/bpf/ring_layout.h"
#include "capture/frame_ring.h"
#include "common/files.h"

namespace bifrost {

// The rings of all CPUs. They outlast the programs that write to them. Thread-safe.
class XdpRingSet : public std::enable_shared_from_this<XdpRingSet> {
 public:
  // `ring_bytes` is for all CPUs together.
  static Result<std::shared_ptr<XdpRingSet>> create(size_t ring_bytes, size_t reader_count);

  int get_states_descriptor() const { return states_map_.get(); }
  int get_blocks_descriptor() const { return blocks_map_.get(); }
  int get_pool_descriptor() const { return pool_map_.get(); }

  // Returns a view of each CPU's ring. Few CPUs receive frames, and their numbers follow no
  // pattern, so a ring is assigned to the next reader at its first frame. For the other readers it
  // stays empty. A reader may hold one view of a ring at a time.
  std::vector<std::unique_ptr<FrameRing>> create_views(size_t reader_index);

 private:
  class View;

  static constexpr size_t kNoReader = SIZE_MAX;

  // Only the ring's reader uses the members after `reader_index`.
  struct alignas(kXdpLineSize) ReadState {
    std::atomic<size_t> reader_index = kNoReader;
    uint64_t position = 0;  // These two as in XdpRingState.
    uint32_t block_index = 0;
    uint64_t frame_count = 0;  // Read or skipped.
    FrameRing::Statistics reported_totals;
  };

  void release_block(uint32_t index);

  FileDescriptor pool_map_;
  FileDescriptor states_map_;
  FileDescriptor blocks_map_;
  std::shared_ptr<XdpRingState> states_;  // These two are indexed by CPU.
  std::vector<ReadState> read_states_;
  std::shared_ptr<XdpBlock> blocks_;
  std::shared_ptr<XdpBlockPool> pool_;
  std::atomic<uint32_t> last_free_index_ = 0;
  size_t reader_count_ = 0;
  std::mutex assignment_mutex_;
  size_t assigned_count_ = 0;
};

}  // namespace bifrost
